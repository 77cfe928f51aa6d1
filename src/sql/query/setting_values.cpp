#include "sql/query/setting_values.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <array>
#include <charconv>
#include <cmath>
#include <limits>

#include "schema/text_format.h"
#include "schema/time_zone.h"
#include "sql/query/lexer.h"

namespace fenceline {
namespace {

struct DurationUnit {
  std::string_view name;
  double milliseconds;
};

constexpr std::array<DurationUnit, 7> kDurationUnits{{{"d", 86'400'000},
                                                      {"h", 3'600'000},
                                                      {"min", 60'000},
                                                      {"s", 1000},
                                                      {"ms", 1},
                                                      {"", 1},
                                                      {"us", 0.001}}};
constexpr int kMaxOffsetHours = 15;

std::string format_offset(int minutes) {
  std::string text = fmt::format("{}{:02}", minutes < 0 ? '-' : '+', std::abs(minutes) / 60);
  if (minutes % 60 != 0) text += fmt::format(":{:02}", std::abs(minutes) % 60);
  return text;
}

}  // namespace

std::string join_setting_values(std::string_view name, const std::vector<std::string>& values) {
  return absl::EqualsIgnoreCase(name, "search_path") ? format_name_list(values)
                                                     : absl::StrJoin(values, ", ");
}

bool is_transaction_mode(std::string_view name) {
  return absl::StartsWithIgnoreCase(name, "transaction_") && !name.contains('.') &&
         !absl::EqualsIgnoreCase(name, "transaction_timeout");
}

std::optional<int> parse_posix_offset(std::string_view text) {
  const std::size_t start =
      text.starts_with('<') ? text.find('>') + 1 : text.find_first_of("+-0123456789");
  if (start >= text.size() || text.contains('/') || text.ends_with(':') ||
      text.find_first_not_of("0123456789:", start + 1) != text.npos) {
    return std::nullopt;
  }
  const std::pair<std::string_view, std::string_view> parts =
      absl::StrSplit(text.substr(start), absl::MaxSplits(':', 1));
  int hours = 0;
  int minutes = 0;
  if (!absl::SimpleAtoi(parts.first, &hours) || hours < -kMaxOffsetHours ||
      hours > kMaxOffsetHours ||
      (!parts.second.empty() && !absl::SimpleAtoi(parts.second, &minutes)) || minutes < 0 ||
      minutes > 59) {
    return std::nullopt;
  }
  return hours * 60 + (parts.first.starts_with('-') ? -minutes : minutes);
}

std::optional<bool> parse_boolean_setting(std::string_view text) {
  const Result<Value> value = parse_text({TypeId::kBoolean}, text, {});
  if (!value) return std::nullopt;
  return std::get<std::int64_t>(*value) != 0;
}

std::optional<std::chrono::milliseconds> parse_duration_setting(std::string_view text) {
  text = absl::StripAsciiWhitespace(text);
  double quantity = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), quantity);
  if (error != std::errc()) return std::nullopt;
  const std::string_view unit_name = absl::StripAsciiWhitespace({end, text.end()});
  for (const DurationUnit& unit : kDurationUnits) {
    const double count = quantity * unit.milliseconds;
    if (unit.name == unit_name && count >= 0 && count <= std::numeric_limits<int>::max()) {
      return std::chrono::milliseconds(std::llround(count));
    }
  }
  return std::nullopt;
}

std::string format_duration_setting(std::chrono::milliseconds duration) {
  if (duration.count() == 0) return "0";
  const auto unit = std::ranges::find_if(kDurationUnits, [&](const DurationUnit& candidate) {
    return std::fmod(duration.count(), candidate.milliseconds) == 0;
  });
  return fmt::format("{}{}", duration.count() / std::llround(unit->milliseconds), unit->name);
}

std::optional<std::vector<std::string>> parse_name_list(std::string_view text) {
  std::vector<std::string> names;
  Lexer lexer(text);
  for (Token token = lexer.read_token(); token.kind != TokenKind::kEnd;
       token = lexer.read_token()) {
    if (!names.empty()) {
      if (!token.is_symbol(",")) return std::nullopt;
      token = lexer.read_token();
    }
    if (token.is_symbol("$") && lexer.read_token().is_keyword("user")) {
      names.emplace_back("$user");
    } else if (token.kind == TokenKind::kWord || token.text.starts_with('"')) {
      if (token.kind == TokenKind::kInvalid && token.text != "\"\"") return std::nullopt;
      names.push_back(decode_identifier(token));
    } else {
      return std::nullopt;
    }
  }
  return names;
}

std::string format_name_list(const std::vector<std::string>& names) {
  return absl::StrJoin(names, ", ", [](std::string* output, const std::string& name) {
    output->append(quote_identifier(name));
  });
}

std::optional<NamedTimeZone> parse_time_zone_setting(std::string_view text) {
  if (double hours = 0; absl::SimpleAtod(text, &hours)) {
    if (!(std::abs(hours) <= kMaxOffsetHours)) return std::nullopt;
    const int minutes = static_cast<int>(std::lround(hours * 60));
    return NamedTimeZone{fmt::format("<{}>{}", format_offset(minutes),
                                     minutes == 0 ? "-00" : format_offset(-minutes)),
                         absl::FixedTimeZone(minutes * 60)};
  }
  if (const auto zone = find_time_zone(text)) return NamedTimeZone{zone->name(), *zone};
  if (const auto minutes = parse_posix_offset(text)) {
    return NamedTimeZone{absl::AsciiStrToUpper(text), absl::FixedTimeZone(-*minutes * 60)};
  }
  return std::nullopt;
}

}  // namespace fenceline
