#include "sql/query/session_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <functional>

#include "sql/query/lexer.h"
#include "sql/query/setting_values.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxValueLength = 8192;
constexpr std::string_view kReportedNames =
    "application_name client_encoding DateStyle default_transaction_read_only in_hot_standby "
    "integer_datetimes IntervalStyle is_superuser scram_iterations search_path server_encoding "
    "server_version session_authorization standard_conforming_strings TimeZone";

/// Reads and writes one parameter. The message of an error from `write` is its reason.
struct Accessor {
  std::function<std::string(const SessionSettings&)> read;
  /// Null for a parameter that cannot be changed.
  std::function<Status(SessionSettings&, std::string_view)> write;
};

struct SettingDefinition {
  std::string_view name;
  std::string_view description;
  Accessor accessor;
};

/// Validates a value and returns its canonical text.
using Normalizer = std::function<Result<std::string>(std::string_view)>;

template <typename T>
Result<T> require_value(std::optional<T> value, std::string_view expected) {
  if (!value) return make_error(ErrorCode::kInvalidParameterValue, "Expected {}.", expected);
  return *std::move(value);
}

Result<bool> parse_flag(std::string_view text) {
  return require_value(parse_boolean_setting(text), "on or off");
}

std::string format_flag(bool flag) { return flag ? "on" : "off"; }

std::string format_as_of(const SessionSettings& settings) {
  if (!settings.as_of) return "";
  if (const Lsn* lsn = std::get_if<Lsn>(&*settings.as_of)) return fmt::to_string(*lsn);
  return format_text({TypeId::kTimestampTz},
                     absl::ToUnixMicros(std::get<absl::Time>(*settings.as_of)),
                     settings.format_options);
}

Status assign_as_of(SessionSettings& settings, std::string_view text) {
  if (Lsn lsn; absl::SimpleAtoi(text, &lsn.value)) {
    settings.as_of = lsn;
  } else if (text.empty()) {
    settings.as_of.reset();
  } else if (const auto time = parse_text({TypeId::kTimestampTz}, text, settings.format_options)) {
    settings.as_of = absl::FromUnixMicros(std::get<std::int64_t>(*time));
  } else {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "Expected a timestamp, a log position, or the empty string.");
  }
  return {};
}

Result<IsolationLevel> parse_isolation_level(std::string_view text) {
  const std::string level = absl::AsciiStrToLower(text);
  if (level == "read committed" || level == "read uncommitted")
    return IsolationLevel::kReadCommitted;
  if (level == "repeatable read") return IsolationLevel::kRepeatableRead;
  return make_error(
      level == "serializable" ? ErrorCode::kFeatureNotSupported : ErrorCode::kInvalidParameterValue,
      "The supported levels are read committed and repeatable read.");
}

std::string format_isolation_level(IsolationLevel level) {
  return level == IsolationLevel::kReadCommitted ? "read committed" : "repeatable read";
}

Result<ReadConsistency> parse_read_consistency(std::string_view text) {
  if (absl::EqualsIgnoreCase(text, "local")) return ReadConsistency::kLocal;
  if (absl::EqualsIgnoreCase(text, "latest")) return ReadConsistency::kLatest;
  return make_error(ErrorCode::kInvalidParameterValue, "Expected local or latest.");
}

std::string format_read_consistency(ReadConsistency consistency) {
  return consistency == ReadConsistency::kLocal ? "local" : "latest";
}

Result<Lsn> parse_lsn(std::string_view text) {
  if (Lsn lsn; absl::SimpleAtoi(text, &lsn.value)) return lsn;
  return make_error(ErrorCode::kInvalidParameterValue, "Expected a non-negative integer.");
}

/// Returns the `CST` of `CST-8` and the `+08` of `<+08>-08`, or nothing for a zone of the database.
std::string get_posix_abbreviation(const NamedTimeZone& time_zone) {
  const std::string& name = time_zone.name;
  if (name == time_zone.zone.name()) return "";
  const std::string abbreviation = name.starts_with('<')
                                       ? name.substr(1, name.find('>') - 1)
                                       : name.substr(0, name.find_first_of("+-0123456789"));
  // A bare offset names itself.
  return abbreviation.empty() ? name : abbreviation;
}

Status write_time_zone(SessionSettings& settings, std::string_view text) {
  ASSIGN_OR_RETURN(NamedTimeZone time_zone, require_value(parse_time_zone_setting(text),
                                                          "a time zone such as Europe/Berlin"));
  settings.format_options.posix_abbreviation = get_posix_abbreviation(time_zone);
  settings.time_zone_name = std::move(time_zone.name);
  settings.format_options.time_zone = time_zone.zone;
  return {};
}

/// Indexed by `DateFieldOrder`.
constexpr std::array<std::string_view, 3> kDateOrderNames = {"MDY", "DMY", "YMD"};

std::string read_date_style(const SessionSettings& settings) {
  return fmt::format("ISO, {}",
                     kDateOrderNames[std::to_underlying(settings.format_options.date_order)]);
}

/// A value without a field order keeps the current one.
Status write_date_style(SessionSettings& settings, std::string_view text) {
  const std::string words = absl::AsciiStrToUpper(text);
  if (std::ranges::count_if(kDateOrderNames, [&](auto name) { return words.contains(name); }) > 1)
    return make_error(ErrorCode::kInvalidParameterValue, "Expected at most one field order.");
  for (const std::string_view word :
       absl::StrSplit(words, absl::ByAnyChar(", '"), absl::SkipEmpty())) {
    if (word == "ISO") continue;
    const auto* name = std::ranges::find(kDateOrderNames, word);
    if (name == kDateOrderNames.end()) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        "The supported style is ISO, with MDY, DMY or YMD.");
    }
    settings.format_options.date_order =
        static_cast<DateFieldOrder>(name - kDateOrderNames.begin());
  }
  return {};
}

/// Indexed by `IntervalStyle`.
constexpr std::array<std::string_view, 2> kIntervalStyleNames = {"postgres", "iso_8601"};

std::string read_interval_style(const SessionSettings& settings) {
  return std::string(
      kIntervalStyleNames[std::to_underlying(settings.format_options.interval_style)]);
}

Status write_interval_style(SessionSettings& settings, std::string_view text) {
  const auto* name = std::ranges::find(kIntervalStyleNames, absl::AsciiStrToLower(text));
  if (name == kIntervalStyleNames.end()) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "The supported styles are postgres and iso_8601.");
  }
  settings.format_options.interval_style =
      static_cast<IntervalStyle>(name - kIntervalStyleNames.begin());
  return {};
}

/// `source` is the field, or the member function that gives its effective value.
Accessor access_field(auto field, auto source, auto parse, auto format) {
  return {[=](const SessionSettings& settings) { return format(std::invoke(source, settings)); },
          [=](SessionSettings& settings, std::string_view text) -> Status {
            ASSIGN_OR_RETURN(settings.*field, parse(text));
            return {};
          }};
}

Accessor access_field(auto field, auto parse, auto format) {
  return access_field(field, field, parse, format);
}

Accessor access_duration(std::chrono::milliseconds SessionSettings::* field) {
  const auto parse = [](std::string_view text) {
    return require_value(parse_duration_setting(text), "a duration such as 500ms or 2min");
  };
  return access_field(field, parse, format_duration_setting);
}

std::string read_logged_duration(const SessionSettings& settings) {
  return settings.min_logged_duration.transform(format_duration_setting).value_or("-1");
}

Status write_logged_duration(SessionSettings& settings, std::string_view text) {
  if (!settings.is_superuser) {
    return make_error(ErrorCode::kInsufficientPrivilege,
                      "permission denied to set parameter \"log_min_duration_statement\"");
  }
  const auto duration = parse_duration_setting(text);
  if (text != "-1") RETURN_IF_ERROR(require_value(duration, "a duration such as 500ms, or -1"));
  settings.min_logged_duration = duration;
  return {};
}

SettingDefinition define_text(std::string_view name, std::string_view description,
                              std::string_view default_value, const Normalizer& normalize = {}) {
  const std::string key = absl::AsciiStrToLower(name);
  Accessor accessor{[=](const SessionSettings& settings) {
    const auto entry = settings.text_values.find(key);
    return entry == settings.text_values.end() ? std::string(default_value) : entry->second;
  }};
  if (normalize) {
    accessor.write = [=](SessionSettings& settings, std::string_view text) -> Status {
      ASSIGN_OR_RETURN(std::string value, normalize(text));
      settings.text_values[key] = std::move(value);
      return {};
    };
  }
  return {name, description, std::move(accessor)};
}

/// Accepts the `|`-separated `choices`, ignoring letter case, spaces and dashes. The first is the
/// default. `alias=value` gives another spelling.
SettingDefinition define_choice(std::string_view name, std::string_view description,
                                std::string_view choices) {
  const auto simplify = [](std::string_view text) {
    return absl::AsciiStrToLower(absl::StrReplaceAll(text, {{" ", ""}, {"-", ""}, {"'", ""}}));
  };
  const auto normalize = [=](std::string_view text) -> Result<std::string> {
    for (const std::string_view choice : absl::StrSplit(choices, '|')) {
      const std::size_t separator = choice.find('=');
      if (simplify(choice.substr(0, separator)) == simplify(text) && !text.starts_with('-')) {
        return std::string(choice.substr(separator + 1));
      }
    }
    return make_error(ErrorCode::kFeatureNotSupported, "The supported values are {}.", choices);
  };
  return define_text(name, description, choices.substr(0, choices.find('|')), normalize);
}

Result<std::string> normalize_flag(std::string_view text) {
  return parse_flag(text).transform(format_flag);
}

Result<std::string> keep_text(std::string_view text) { return std::string(text); }

Result<std::string> normalize_application_name(std::string_view text) {
  std::string name(text.substr(0, kMaxNameSize));
  std::ranges::replace_if(name, std::not_fn(absl::ascii_isprint), '?');
  return name;
}

std::vector<SettingDefinition> define_settings() {
  using Settings = SessionSettings;
  constexpr std::string_view kIgnored = "Accepted for compatibility; no value has an effect.";
  const auto parse_search_path = [](std::string_view text) {
    return require_value(parse_name_list(text), "a comma-separated list of schema names");
  };
  return {
      define_text("application_name", "The client's name.", "", normalize_application_name),
      define_choice("bytea_output", "The text format of bytea.", "hex"),
      define_text("check_function_bodies", kIgnored, "on", normalize_flag),
      define_choice("client_encoding", "The client's character set.",
                    "UTF8|UNICODE=UTF8|SQL_ASCII"),
      define_choice(
          "client_min_messages", "The least severity of the messages to the client.",
          "notice|warning|error|log|info|debug=debug2|debug1|debug2|debug3|debug4|debug5"),
      {"DateStyle", "The text format of dates.", {read_date_style, write_date_style}},
      // pg_dump selects PostgreSQL's default method by its name.
      define_choice("default_table_access_method", "The storage format of tables.",
                    "heap|parquet=heap"),
      define_text("default_transaction_deferrable", kIgnored, "off", normalize_flag),
      {"default_transaction_isolation", "The isolation level of each new transaction.",
       access_field(&Settings::default_isolation_level, parse_isolation_level,
                    format_isolation_level)},
      {"default_transaction_read_only", "Whether each new transaction is read-only.",
       access_field(&Settings::is_read_only_by_default, parse_flag, format_flag)},
      define_choice("default_tablespace", "The tablespace of new tables.", ""),
      define_choice("default_with_oids", "Whether the rows of new tables have OIDs.",
                    "off|false=off"),
      define_text("escape_string_warning", kIgnored, "on", normalize_flag),
      define_choice("extra_float_digits", "Each value selects the shortest exact text.", "1|2|3"),
      {"fenceline.as_of",
       "The time or log position at which statements read tables.",
       {format_as_of, assign_as_of}},
      {"fenceline.enable_lookups", "Whether key-driven queries run without the general engine.",
       access_field(&Settings::enables_lookups, parse_flag, format_flag)},
      {"fenceline.keep_snapshot",
       "Whether LOCK TABLE keeps the definitions of a read-only transaction's snapshot.",
       access_field(&Settings::keeps_snapshot, parse_flag, format_flag)},
      {"fenceline.min_lsn", "The log position that each statement waits for.",
       access_field(&Settings::min_lsn, parse_lsn, [](Lsn lsn) { return fmt::to_string(lsn); })},
      {"fenceline.read_consistency", "Whether statements see every acknowledged change.",
       access_field(&Settings::read_consistency, parse_read_consistency, format_read_consistency)},
      {"fenceline.replay_timeout", "The longest wait of a statement for a log position.",
       access_duration(&Settings::replay_timeout)},
      {"idle_in_transaction_session_timeout", "The longest idle time within a transaction.",
       access_duration(&Settings::idle_in_transaction_timeout)},
      define_choice("idle_session_timeout", "The longest idle time outside a transaction.", "0"),
      {"in_hot_standby",
       "Whether the server is a replica or a standby.",
       {[](const Settings& settings) { return format_flag(settings.is_hot_standby); }}},
      define_text("integer_datetimes", "Whether timestamps are integers.", "on"),
      {"IntervalStyle",
       "The text format of intervals.",
       {read_interval_style, write_interval_style}},
      {"is_superuser", "Whether the user is a superuser.", {[](const Settings& settings) {
         return format_flag(settings.is_superuser);
       }}},
      define_text("jit", kIgnored, "off", normalize_flag),
      define_choice("lc_messages", "The language of messages.", "C|C.UTF-8|en_US.UTF-8"),
      {"lock_timeout", "The longest wait for a table lock.",
       access_duration(&Settings::lock_timeout)},
      {"log_min_duration_statement",
       "The duration from which a statement is logged, or -1.",
       {read_logged_duration, write_logged_duration}},
      define_text("maintenance_work_mem", kIgnored, "64MB", keep_text),
      define_text("max_identifier_length", "The longest name, in bytes.", "63"),
      define_text("max_index_keys", "The most columns of an index.", "32"),
      define_text("max_parallel_workers_per_gather", kIgnored, "2", keep_text),
      define_choice("password_encryption", "The stored form of passwords.", "scram-sha-256"),
      define_choice("plan_cache_mode", kIgnored, "auto|force_generic_plan|force_custom_plan"),
      {"role", "The current role, or none for the user.",
       access_field(
           &Settings::role,
           [](std::string_view name) { return keep_text(name == "none" ? "" : name); },
           [](const std::string& name) { return name.empty() ? "none" : name; })},
      define_text("row_security", kIgnored, "on", normalize_flag),
      define_text("scram_iterations", "The iteration count of new password verifiers.", "4096"),
      {"search_path", "The schemas in which unqualified names are resolved.",
       access_field(&Settings::search_path, parse_search_path, format_name_list)},
      define_text("server_encoding", "The character set of stored text.", "UTF8"),
      define_text("server_version", "The PostgreSQL version that the server follows.", "18.0"),
      define_text("server_version_num", "server_version as an integer.", "180000"),
      define_text("session_authorization", "The user's name.", ""),
      define_choice("standard_conforming_strings", "Whether backslashes in '...' are literal.",
                    "on|true=on"),
      {"statement_timeout", "The longest duration of a statement.",
       access_duration(&Settings::statement_timeout)},
      define_text("synchronize_seqscans", kIgnored, "on", normalize_flag),
      define_choice("synchronous_commit", kIgnored, "on|off|local|remote_write|true=on|false=off"),
      {"TimeZone",
       "The zone in which timestamptz values are read and shown.",
       {[](const Settings& settings) { return settings.time_zone_name; }, write_time_zone}},
      define_text("transaction_deferrable", kIgnored, "off", normalize_flag),
      {"transaction_isolation", "The isolation level of the current transaction.",
       access_field(&Settings::isolation_level, &Settings::get_isolation_level,
                    parse_isolation_level, format_isolation_level)},
      {"transaction_read_only", "Whether the current transaction is read-only.",
       access_field(&Settings::is_read_only, &Settings::is_transaction_read_only, parse_flag,
                    format_flag)},
      {"transaction_timeout", "The longest duration of a transaction.",
       access_duration(&Settings::transaction_timeout)},
      define_text("work_mem", kIgnored, "4MB", keep_text),
      define_choice("xmloption", kIgnored, "content|document"),
  };
}

const std::vector<SettingDefinition>& get_definitions() {
  static const std::vector<SettingDefinition> definitions = define_settings();
  return definitions;
}

const SettingDefinition* find_definition(std::string_view name) {
  for (const SettingDefinition& definition : get_definitions()) {
    if (definition.name.size() == name.size() && absl::EqualsIgnoreCase(definition.name, name)) {
      return &definition;
    }
  }
  return nullptr;
}

SettingValue read_setting(const SessionSettings& settings, const SettingDefinition& definition) {
  return {std::string(definition.name), definition.accessor.read(settings), definition.description};
}

std::unexpected<Error> make_unknown_setting_error(std::string_view name) {
  return make_error(ErrorCode::kUndefinedObject, "unrecognized configuration parameter \"{}\"",
                    name);
}

Status apply_custom_setting(SessionSettings& settings, std::string_view name,
                            std::string_view value) {
  std::string key = absl::AsciiStrToLower(name);
  if (!key.contains('.') || key.starts_with("fenceline.")) return make_unknown_setting_error(name);
  settings.text_values[std::move(key)] = value;
  return {};
}

}  // namespace

Result<SettingValue> get_setting(const SessionSettings& settings, std::string_view name) {
  if (const SettingDefinition* definition = find_definition(name)) {
    return read_setting(settings, *definition);
  }
  const auto entry = settings.text_values.find(absl::AsciiStrToLower(name));
  if (entry == settings.text_values.end()) return make_unknown_setting_error(name);
  return SettingValue{entry->first, entry->second};
}

std::vector<SettingValue> list_settings(const SessionSettings& settings) {
  std::vector<SettingValue> values;
  for (const SettingDefinition& definition : get_definitions()) {
    values.push_back(read_setting(settings, definition));
  }
  return values;
}

std::vector<SettingValue> list_reported_changes(const SessionSettings* previous,
                                                const SessionSettings& settings) {
  const auto get_reported_fields = [](const SessionSettings& source) {
    return std::tie(source.is_hot_standby, source.is_superuser, source.is_read_only_by_default,
                    source.search_path, source.time_zone_name, source.format_options.date_order,
                    source.format_options.interval_style, source.text_values);
  };
  std::vector<SettingValue> changes;
  if (previous && get_reported_fields(*previous) == get_reported_fields(settings)) return changes;
  for (const std::string_view name : absl::StrSplit(kReportedNames, ' ')) {
    const SettingDefinition& definition = *find_definition(name);
    SettingValue current = read_setting(settings, definition);
    if (!previous || definition.accessor.read(*previous) != current.value) {
      changes.push_back(std::move(current));
    }
  }
  return changes;
}

Status apply_setting(SessionSettings& settings, std::string_view name, std::string_view value) {
  if (name.size() + value.size() > kMaxValueLength) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "a parameter's name and value cannot exceed {} bytes", kMaxValueLength);
  }
  const SettingDefinition* definition = find_definition(name);
  if (!definition) return apply_custom_setting(settings, name, value);
  if (!definition->accessor.write) {
    return make_error(ErrorCode::kCannotChangeRuntimeParameter,
                      "parameter \"{}\" cannot be changed", definition->name);
  }
  return definition->accessor.write(settings, value).transform_error([&](Error reason) {
    if (reason.code == ErrorCode::kInsufficientPrivilege) return reason;
    const bool is_unsupported = reason.code == ErrorCode::kFeatureNotSupported;
    return Error{reason.code,
                 fmt::format("{} value for parameter \"{}\": \"{}\"",
                             is_unsupported ? "unsupported" : "invalid", definition->name, value),
                 std::move(reason.message)};
  });
}

}  // namespace fenceline
