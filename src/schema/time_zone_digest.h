#pragma once

#include <absl/time/time.h>

#include <string>

/// Lets servers compare the time zone rules that they have loaded. Thread-safe.
namespace fenceline {

/// Covers each offset, abbreviation and transition of `zone`, and not its name.
std::string get_time_zone_digest(const absl::TimeZone& zone);

/// Covers the name and the rules of each zone that `load_time_zones` reads.
const std::string& get_time_zone_database_digest();

}  // namespace fenceline
