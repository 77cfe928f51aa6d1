#include "schema/time_zone.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <array>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace fenceline {
namespace {

/// Maps the lower-case name of each file of the time zone database to its name.
absl::flat_hash_map<std::string, std::string> list_time_zone_names() {
  const char* configured_directory = std::getenv("TZDIR");
  const std::filesystem::path directory =
      configured_directory != nullptr ? configured_directory : "/usr/share/zoneinfo";
  absl::flat_hash_map<std::string, std::string> names = {{"utc", "UTC"}};
  std::error_code error;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory, error)) {
    const std::string name = entry.path().lexically_relative(directory);
    if (name != "localtime") names.emplace(absl::AsciiStrToLower(name), name);
  }
  return names;
}

}  // namespace

std::optional<absl::TimeZone> find_time_zone(std::string_view name) {
  static const auto kNames = list_time_zone_names();
  const auto entry = kNames.find(absl::AsciiStrToLower(name));
  absl::TimeZone time_zone;
  if (entry == kNames.end() || !absl::LoadTimeZone(entry->second, &time_zone)) return std::nullopt;
  return time_zone;
}

std::optional<absl::TimeZone> find_time_zone_abbreviation(std::string_view name) {
  constexpr auto kOffsetHours = std::to_array<std::pair<std::string_view, int>>({{"Z", 0},
                                                                                 {"UTC", 0},
                                                                                 {"GMT", 0},
                                                                                 {"WET", 0},
                                                                                 {"BST", 1},
                                                                                 {"CET", 1},
                                                                                 {"MET", 1},
                                                                                 {"CEST", 2},
                                                                                 {"EET", 2},
                                                                                 {"EEST", 3},
                                                                                 {"JST", 9},
                                                                                 {"EST", -5},
                                                                                 {"EDT", -4},
                                                                                 {"CST", -6},
                                                                                 {"CDT", -5},
                                                                                 {"MST", -7},
                                                                                 {"MDT", -6},
                                                                                 {"PST", -8},
                                                                                 {"PDT", -7}});
  for (const auto& [abbreviation, hours] : kOffsetHours) {
    if (absl::EqualsIgnoreCase(name, abbreviation)) return absl::FixedTimeZone(hours * 3600);
  }
  return std::nullopt;
}

}  // namespace fenceline
