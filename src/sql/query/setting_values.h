#pragma once

#include <absl/time/time.h>

#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

/// The text of the values of run-time parameters. A parse function returns nothing for bad text.
namespace fenceline {

std::optional<bool> parse_boolean_setting(std::string_view text);

/// Reads a number with one of the units us, ms, s, min, h and d. The default unit is ms.
std::optional<std::chrono::milliseconds> parse_duration_setting(std::string_view text);
std::string format_duration_setting(std::chrono::milliseconds duration);

/// Reads comma-separated identifiers.
std::optional<std::vector<std::string>> parse_name_list(std::string_view text);
std::string format_name_list(const std::vector<std::string>& names);

/// Returns the value of the parameter `name` for the comma-separated items of a SET.
std::string join_setting_values(std::string_view name, const std::vector<std::string>& values);
/// Whether the parameter `name` ends with its transaction.
bool is_transaction_mode(std::string_view name);

/// Reads `[name][+-]hours[:minutes]`, and returns the minutes west of UTC.
std::optional<int> parse_posix_offset(std::string_view text);

struct NamedTimeZone {
  std::string name;
  absl::TimeZone zone;
};

/// Reads a zone name, a number of hours east of UTC, or a POSIX offset such as `GMT-03:00`, which
/// counts westwards.
std::optional<NamedTimeZone> parse_time_zone_setting(std::string_view text);

}  // namespace fenceline
