#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <optional>
#include <string_view>

#include "schema/format_options.h"

namespace fenceline {

/// Reads the system's time zone database. A server calls it at start-up, because a failed read, as
/// without a free file descriptor, is never repeated.
void load_time_zones();

/// Finds a zone of the system's time zone database, such as "Europe/Berlin", in any letter case.
/// A name never reaches a file outside that database.
std::optional<absl::TimeZone> find_time_zone(std::string_view name);

struct ZoneInstant {
  std::int64_t microseconds = 0;
  /// Whether it is a wall clock time of the zone in question, and not UTC.
  bool is_local = false;
};

/// Finds the fixed offset of an abbreviation such as "CET". As in PostgreSQL, those that the
/// session's zone has ever used take precedence. One whose offset has changed has the meaning that
/// it had at `instant`, or without that denotes its whole zone.
std::optional<absl::TimeZone> find_time_zone_abbreviation(
    std::string_view name, const FormatOptions& options,
    std::optional<ZoneInstant> instant = std::nullopt);

}  // namespace fenceline
