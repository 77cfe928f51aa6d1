#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"
#include "schema/data_type.h"
#include "schema/format_options.h"

/// The text of dates, times and timestamps.
namespace fenceline {

inline constexpr std::int64_t kMicrosecondsPerSecond = 1'000'000;
inline constexpr std::int64_t kMicrosecondsPerMinute = 60 * kMicrosecondsPerSecond;
inline constexpr std::int64_t kMicrosecondsPerHour = 60 * kMicrosecondsPerMinute;
inline constexpr std::int64_t kMicrosecondsPerDay = 24 * kMicrosecondsPerHour;

/// Finite values lie in [minimum, limit): from PostgreSQL's first day in 4714 BC to its last date,
/// and to the last year whose timestamps fit the representation.
inline constexpr std::int64_t kMinimumDate = -2'440'588;
inline constexpr std::int64_t kDateLimit = 2'145'042'906;
inline constexpr std::int64_t kMinimumTimestamp = kMinimumDate * kMicrosecondsPerDay;
inline constexpr std::int64_t kTimestampLimit = 106'751'982 * kMicrosecondsPerDay;

/// These need `kMaxWrittenSize` bytes at `target`, and return the end of the text.
char* write_date_text(char* target, std::int64_t days);
/// Writes HH:MM:SS and the significant fraction digits. The hours may exceed 24.
char* write_time_text(char* target, std::uint64_t microseconds);
/// `time_zone` is null for a timestamp without time zone.
char* write_timestamp_text(char* target, std::int64_t microseconds,
                           const absl::TimeZone* time_zone);

/// `type` is kDate, kTime, kTimestamp or kTimestampTz. `options.time_zone` applies to a
/// kTimestampTz whose text names none.
[[nodiscard]] Result<std::int64_t> parse_datetime(TypeId type, std::string_view text,
                                                  const FormatOptions& options);

/// Converts microseconds of wall clock time to UTC. A skipped or repeated time gives the later of
/// its two readings, as in PostgreSQL.
std::int64_t convert_local_to_utc(std::int64_t microseconds, const absl::TimeZone& time_zone);

}  // namespace fenceline
