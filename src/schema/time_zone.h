#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string_view>

namespace fenceline {

/// Finds a zone of the system's time zone database, such as "Europe/Berlin", in any letter case.
/// A name never reaches a file outside that database.
std::optional<absl::TimeZone> find_time_zone(std::string_view name);

/// Finds the fixed offset of an unambiguous abbreviation, such as "CET".
std::optional<absl::TimeZone> find_time_zone_abbreviation(std::string_view name);

}  // namespace fenceline
