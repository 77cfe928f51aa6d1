#include "sql/session/session_transfer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>

#include "catalog/catalog.h"
#include "common/byte_order.h"
#include "common/checksum.h"
#include "sql/activity/advisory_locks.h"
#include "sql/query/lexer.h"
#include "sql/query/sequence_access.h"
#include "sql/session/session_state.h"
#include "sql/session/statement_binding.h"

namespace fenceline {
namespace {

constexpr std::string_view kSettingsKey = "s";
constexpr std::string_view kProgressKey = "t";
constexpr std::string_view kStatementKeyPrefix = "p";
constexpr std::size_t kMaxMovedStatementCount = 4096;
/// Of all named statements, and of the unnamed one.
constexpr std::size_t kMaxMovedStatementSize = 1 << 20;
constexpr std::size_t kMaxMovedSequenceCount = 4096;
constexpr Duration kImportReplayTimeout = std::chrono::seconds(1);

std::unexpected<Error> make_invalid_state_error(std::string_view part) {
  return make_error(ErrorCode::kProtocolViolation, "invalid {} in the state of a moved session",
                    part);
}

/// Returns the built-in parameters, except the modes of the transaction, and the custom ones.
std::map<std::string, std::string> list_movable_parameters(const SessionSettings& settings) {
  std::map<std::string, std::string> parameters;
  for (SettingValue& setting : list_settings(settings))
    parameters.emplace(std::move(setting.name), std::move(setting.value));
  parameters.erase("transaction_isolation");
  parameters.erase("transaction_read_only");
  for (const auto& [name, value] : settings.text_values) {
    if (name.contains('.')) parameters.emplace(name, value);
  }
  return parameters;
}

const std::map<std::string, std::string>& get_default_parameters() {
  static const auto parameters = list_movable_parameters(SessionSettings());
  return parameters;
}

std::string encode_settings(const SettingsState::Versions& versions) {
  const auto& defaults = get_default_parameters();
  proto::MovedSettings message;
  const SessionSettings* previous = nullptr;
  for (const SettingsState::Pointer& settings : versions) {
    proto::MovedSettings::Version& version = *message.add_versions();
    version.set_equals_previous(std::exchange(previous, settings.get()) == settings.get());
    if (version.equals_previous()) continue;
    for (const auto& [name, value] : list_movable_parameters(*settings)) {
      if (const auto entry = defaults.find(name); entry != defaults.end() && entry->second == value)
        continue;
      proto::MovedSettings::Parameter& parameter = *version.add_parameters();
      parameter.set_name(name);
      parameter.set_value(value);
    }
    if (settings->isolation_level)
      version.set_is_repeatable_read(settings->isolation_level == IsolationLevel::kRepeatableRead);
    if (settings->is_read_only) version.set_is_read_only(*settings->is_read_only);
  }
  return message.SerializeAsString();
}

/// `settings` are those of the login on this server.
Result<SettingsState::Pointer> decode_settings(const proto::MovedSettings::Version& version,
                                               SessionSettings settings) {
  std::map<std::string, std::string> parameters = get_default_parameters();
  for (const proto::MovedSettings::Parameter& parameter : version.parameters()) {
    RETURN_IF_ERROR(validate_text(parameter.name()));
    RETURN_IF_ERROR(validate_text(parameter.value()));
    parameters[parameter.name()] = parameter.value();
  }
  std::erase_if(settings.text_values, [](const auto& entry) { return entry.first.contains('.'); });
  for (const auto& [name, value] : parameters) {
    if (const auto current = get_setting(settings, name); current && current->value == value)
      continue;
    // A parameter that the user cannot set keeps the value of this server.
    const Status status = apply_setting(settings, name, value);
    if (!status && status.error().code != ErrorCode::kCannotChangeRuntimeParameter &&
        status.error().code != ErrorCode::kInsufficientPrivilege) {
      return std::unexpected(status.error());
    }
  }
  if (version.has_is_repeatable_read()) {
    settings.isolation_level = version.is_repeatable_read() ? IsolationLevel::kRepeatableRead
                                                            : IsolationLevel::kReadCommitted;
  }
  if (version.has_is_read_only()) settings.is_read_only = version.is_read_only();
  return std::make_shared<const SessionSettings>(std::move(settings));
}

Status import_settings(SessionState& session, std::string_view value) {
  session.update_server_values();
  proto::MovedSettings message;
  SettingsState::Versions versions;
  if (value.size() > 2 * versions.size() * SettingsState::kMaxTextSize ||
      !message.ParseFromString(value) ||
      std::cmp_not_equal(message.versions_size(), versions.size()) ||
      message.versions(0).equals_previous()) {
    return make_invalid_state_error("settings");
  }
  SettingsState::Pointer previous;
  for (auto [settings, version] : std::views::zip(versions, message.versions())) {
    if (!version.equals_previous()) {
      ASSIGN_OR_RETURN(previous, decode_settings(version, *session.settings.get_current()));
    }
    settings = previous;
  }
  RETURN_IF_ERROR(session.settings.replace_versions(versions));
  session.first_plan_settings = session.settings.get_current();
  return {};
}

std::string encode_progress(const SessionState& session,
                            const SessionTransaction::Progress& progress,
                            const std::map<TableId, std::int64_t>& sequence_values) {
  proto::MovedProgress message;
  message.set_is_in_block(progress.status != TransactionStatus::kIdle);
  message.set_is_failed(progress.status == TransactionStatus::kFailed);
  if (progress.start_time)
    message.set_transaction_start_time(absl::ToUnixNanos(*progress.start_time));
  message.set_has_taken_snapshot(progress.has_taken_snapshot);
  message.set_follows_commit(progress.follows_commit);
  message.set_last_commit_lsn(progress.last_commit_lsn.value);
  message.set_login_structure_lsn(session.login_structure_lsn.value);
  for (const auto& [sequence, value] : sequence_values) {
    message.add_sequence_ids(sequence.value);
    message.add_sequence_values(value);
  }
  message.set_last_sequence_id(session.sequences->get_last_sequence().value);
  return message.SerializeAsString();
}

Status import_progress(SessionState& session, std::string_view value) {
  proto::MovedProgress message;
  if (!message.ParseFromString(value) ||
      message.sequence_ids_size() != message.sequence_values_size() ||
      std::cmp_greater(session.sequences->list_values().size() + message.sequence_ids().size(),
                       kMaxMovedSequenceCount)) {
    return make_invalid_state_error("transaction");
  }
  SessionTransaction::Progress progress{.follows_commit = message.follows_commit(),
                                        .last_commit_lsn = Lsn{message.last_commit_lsn()}};
  if (message.is_in_block()) {
    progress.status =
        message.is_failed() ? TransactionStatus::kFailed : TransactionStatus::kInBlock;
    progress.has_taken_snapshot = message.has_taken_snapshot();
    if (message.has_transaction_start_time())
      progress.start_time = absl::FromUnixNanos(message.transaction_start_time());
  }
  session.transaction.restore_progress(progress);
  session.login_structure_lsn = Lsn{message.login_structure_lsn()};
  session.has_moved = true;
  for (const auto [id, number] : std::views::zip(message.sequence_ids(), message.sequence_values()))
    session.sequences->record_value(TableId{id}, number, id == message.last_sequence_id());
  return {};
}

/// An upper bound of the size of its entry.
std::size_t estimate_moved_size(std::string_view name, const PreparedStatement& statement) {
  constexpr std::size_t kFieldSize = 32;
  const std::size_t parameter_count = statement.moved_description
                                          ? statement.moved_description->parameter_oids.size()
                                          : statement.parameter_types.size();
  return name.size() + statement.sql.size() + kFieldSize * (1 + parameter_count);
}

/// Whether `sql` has a string literal that can be a date, a time or an interval.
bool may_have_datetime_literal(std::string_view sql) {
  Lexer lexer(sql);
  for (Token token = lexer.read_token();
       token.kind != TokenKind::kEnd && token.kind != TokenKind::kInvalid;
       token = lexer.read_token()) {
    if ((token.kind == TokenKind::kString || token.kind == TokenKind::kOtherLiteral) &&
        std::ranges::any_of(token.text, absl::ascii_isdigit)) {
      return true;
    }
  }
  return false;
}

/// Whether another server, which prepares the statements with the current settings, could give a
/// literal another value than it has here.
bool has_outdated_literals(const SessionState& session) {
  if (!session.first_plan_settings) return false;
  const FormatOptions& first_options = session.first_plan_settings->format_options;
  const FormatOptions& current_options = session.settings.get_current()->format_options;
  if (!session.has_other_plan_options && first_options == current_options) return false;
  const auto is_outdated = [&](const PreparedStatement& statement) {
    const PlannedQuery* query = find_query(statement.body.get());
    if (query == nullptr && !statement.awaits_preparation) return false;
    return (query ? query->get_format_options() : first_options) != current_options &&
           may_have_datetime_literal(statement.sql);
  };
  const auto& unnamed = session.statements.get_unnamed_object();
  bool is_found = unnamed && is_outdated(*unnamed);
  session.statements.visit_named_objects([&](const std::string&, const auto& statement) {
    is_found = is_found || is_outdated(*statement);
  });
  return is_found;
}

/// Gives the literals of `moved` the values that they had on the previous server.
Task<Result<std::shared_ptr<const PreparedStatement>>> prepare_with_moved_options(
    SessionState& session, const PreparedStatement& moved) {
  const SettingsState::Version version = session.settings.get_version();
  const SettingsState::Pointer moved_settings = session.first_plan_settings;
  // After a change of the search path, the previous server would have replaced the plan.
  const bool replaces_options = moved_settings &&
                                moved_settings->format_options != version.current->format_options &&
                                moved_settings->search_path == version.current->search_path;
  if (replaces_options) {
    auto settings = std::make_shared<SessionSettings>(*version.current);
    settings->format_options = moved_settings->format_options;
    session.settings.restore({std::move(settings), version.persistent});
  }
  const absl::Cleanup restore_settings = [&] {
    if (replaces_options) session.settings.restore(version);
  };
  co_return co_await prepare_statement(session, moved.sql, moved.declared_types);
}

StateChange encode_statement(std::string_view name, const PreparedStatement* statement) {
  StateChange change{fmt::format("{}{}", kStatementKeyPrefix, name)};
  if (statement == nullptr) return change;
  proto::MovedStatement message;
  message.set_sql(statement->sql);
  encode_types(statement->declared_types, *message.mutable_declared_types());
  if (const auto& description = statement->moved_description) {
    for (const std::uint32_t oid : description->parameter_oids) message.add_parameter_oids(oid);
    message.set_result_hash(description->result_hash);
  } else {
    for (const DataType& type : statement->parameter_types)
      message.add_parameter_oids(get_type_oid(type));
    message.set_result_hash(hash_result_columns(statement->result_columns, true));
  }
  change.value = message.SerializeAsString();
  return change;
}

Status import_statement(SessionState& session, std::string_view name, std::string_view value) {
  proto::MovedStatement message;
  if (!message.ParseFromString(value) || message.sql().contains('\0') ||
      !std::in_range<std::uint16_t>(message.declared_types_size())) {
    return make_invalid_state_error("statement");
  }
  RETURN_IF_ERROR(validate_text(message.sql()));
  auto statement = std::make_shared<PreparedStatement>();
  statement->sql = message.sql();
  ASSIGN_OR_RETURN(statement->declared_types, decode_types(message.declared_types()));
  statement->moved_description = MovedDescription{
      {message.parameter_oids().begin(), message.parameter_oids().end()}, message.result_hash()};
  statement->awaits_preparation = true;
  const std::size_t size = get_memory_size(*statement) + estimate_moved_size(name, *statement);
  return session.statements.add(name, std::move(statement), size);
}

}  // namespace

bool SessionExporter::export_changes(std::vector<StateChange>& changes) {
  const std::optional<SessionTransaction::Progress> progress =
      session_.transaction.find_movable_progress();
  const AdvisoryLocks* locks = session_.transaction.find_advisory_locks();
  if (!progress || session_.is_bound_to_server || (locks != nullptr && !locks->is_empty()) ||
      !can_move_statements() || has_outdated_literals(session_)) {
    return false;
  }
  const std::map<TableId, std::int64_t> sequence_values = session_.sequences->list_values();
  if (sequence_values.size() > kMaxMovedSequenceCount) return false;

  if (std::string value = encode_progress(session_, *progress, sequence_values);
      value != progress_) {
    progress_ = value;
    changes.push_back({std::string(kProgressKey), std::move(value)});
  }
  if (SettingsState::Versions versions = session_.settings.get_versions(); versions != settings_) {
    settings_ = std::move(versions);
    changes.push_back({std::string(kSettingsKey), encode_settings(settings_)});
  }
  export_statements(changes);
  return true;
}

bool SessionExporter::can_move_statements() {
  const auto& statements = session_.statements;
  if (std::exchange(checked_change_count_, statements.get_change_count()) !=
      statements.get_change_count()) {
    std::size_t size = 0;
    bool can_move = statements.get_named_count() <= kMaxMovedStatementCount;
    if (can_move) {
      statements.visit_named_objects([&](const std::string& name, const auto& statement) {
        size += estimate_moved_size(name, *statement);
        can_move &= can_encode_types(statement->declared_types);
      });
    }
    can_move_named_statements_ = can_move && size <= kMaxMovedStatementSize;
  }
  const auto& unnamed = statements.get_unnamed_object();
  return can_move_named_statements_ &&
         (!unnamed || (estimate_moved_size("", *unnamed) <= kMaxMovedStatementSize &&
                       can_encode_types(unnamed->declared_types)));
}

void SessionExporter::export_statements(std::vector<StateChange>& changes) {
  const auto& statements = session_.statements;
  const auto& unnamed = statements.get_unnamed_object();
  if (unnamed ? unnamed_statement_.lock() != unnamed : has_unnamed_statement_) {
    changes.push_back(encode_statement("", unnamed.get()));
    unnamed_statement_ = unnamed;
    has_unnamed_statement_ = unnamed != nullptr;
  }
  if (std::exchange(exported_change_count_, statements.get_change_count()) ==
      statements.get_change_count()) {
    return;
  }
  absl::erase_if(statements_, [&](const auto& entry) {
    const bool is_removed = !statements.find(entry.first);
    if (is_removed) changes.push_back(encode_statement(entry.first, nullptr));
    return is_removed;
  });
  statements.visit_named_objects([&](const std::string& name, const auto& statement) {
    if (std::exchange(statements_[name], statement).lock() != statement)
      changes.push_back(encode_statement(name, statement.get()));
  });
}

Status import_state_entry(Session& session, std::string_view key, std::string_view value) {
  SessionState& state = session.get_state();
  if (key == kSettingsKey) return import_settings(state, value);
  if (key == kProgressKey) return import_progress(state, value);
  if (!key.starts_with(kStatementKeyPrefix)) return make_invalid_state_error("key");
  return import_statement(state, key.substr(kStatementKeyPrefix.size()), value);
}

Task<Status> finish_import(Session& session, Lsn lsn) {
  SessionState& state = session.get_state();
  Catalog& catalog = state.services.catalog;
  const bool has_replayed = co_await catalog.wait_for_lsn(lsn, make_deadline(kImportReplayTimeout));
  if (!has_replayed) {
    co_return make_error(ErrorCode::kCannotConnectNow,
                         "the session requires lsn={}, but replay_lsn={}", lsn,
                         catalog.get_snapshot()->get_lsn());
  }
  // If the user has lost the role, each statement reports that, as it would have without the move.
  std::ignore = co_await state.update_role();
  co_return Status();
}

Task<Status> prepare_moved_statement(SessionState& session, std::string name) {
  // The statement can be an EXECUTE of another one, or of itself.
  constexpr int kMaxDepth = 2;
  const auto moved = session.statements.find(name);
  if (!moved || !(*moved)->awaits_preparation || session.moved_preparation_depth == kMaxDepth)
    co_return Status();
  ++session.moved_preparation_depth;
  auto current = co_await prepare_with_moved_options(session, **moved);
  --session.moved_preparation_depth;
  CO_ASSIGN_OR_RETURN(std::shared_ptr<const PreparedStatement> statement, std::move(current));

  const MovedDescription& description = (*moved)->moved_description.value();
  const bool has_same_columns =
      hash_result_columns(statement->result_columns, true) == description.result_hash;
  if (!has_same_columns ||
      !std::ranges::equal(statement->parameter_types, description.parameter_oids, {},
                          [](const DataType& type) { return get_type_oid(type); })) {
    auto outdated = std::make_shared<PreparedStatement>(*statement);
    outdated->moved_description = description;
    // No portal has such a column, so each execution notices that the result has changed.
    if (!has_same_columns) outdated->result_columns = {{"", DataType{TypeId::kText}}};
    statement = std::move(outdated);
  }
  const std::size_t size = get_memory_size(*statement);
  session.statements.remove(name);
  co_return session.statements.add(name, std::move(statement), size);
}

std::uint64_t hash_result_columns(std::span<const ResultColumn> columns, bool includes_modifiers) {
  std::string bytes;
  for (const ResultColumn& column : columns) {
    bytes.append(column.name).push_back('\0');
    append_big_endian(bytes, get_type_oid(column.type));
    if (includes_modifiers) append_big_endian(bytes, column.type_modifier);
  }
  return compute_checksum(bytes).value;
}

bool can_encode_types(std::span<const DataType> types) {
  return std::ranges::all_of(types, [](const DataType& type) {
    return type.id == TypeId::kUnknown ||
           (type.id != TypeId::kEnum && find_type_by_oid(get_type_oid(type)));
  });
}

void encode_types(std::span<const DataType> types, MovedTypes& encoded_types) {
  for (const DataType& type : types) {
    proto::MovedType& encoded = *encoded_types.Add();
    if (type.id != TypeId::kUnknown) encoded.set_oid(get_type_oid(type));
    encoded.set_precision(type.precision);
    encoded.set_scale(type.scale);
    encoded.set_max_length(type.max_length);
  }
}

Result<std::vector<DataType>> decode_types(const MovedTypes& encoded_types) {
  constexpr std::uint32_t kMaxLength = 10 << 20;
  std::vector<DataType> types;
  for (const proto::MovedType& encoded : encoded_types) {
    std::optional<DataType> type =
        encoded.oid() == 0 ? DataType() : find_type_by_oid(encoded.oid());
    if (!type || std::cmp_greater(encoded.precision(), kMaxNumericPrecision) ||
        encoded.scale() > encoded.precision() || encoded.max_length() > kMaxLength) {
      return make_invalid_state_error("type");
    }
    if (type->id == TypeId::kNumeric) {
      type->precision = static_cast<std::uint8_t>(encoded.precision());
      type->scale = static_cast<std::uint8_t>(encoded.scale());
    } else if (type->id == TypeId::kVarchar || type->id == TypeId::kBpchar) {
      type->max_length = encoded.max_length();
    }
    types.push_back(*std::move(type));
  }
  return types;
}

}  // namespace fenceline
