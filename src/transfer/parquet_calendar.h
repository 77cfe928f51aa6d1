#pragma once

#include <parquet/metadata.h>

#include "transfer/import_options.h"

/// Parquet counts days and microseconds from 1970. Columns use the proleptic Gregorian calendar,
/// but Spark 2, Spark's legacy mode and Hive count in a hybrid one, which is Julian before
/// 1582-10-15. Their 0001-01-01 has the number of the Gregorian 0000-12-30. Before 1900, they also
/// use other UTC offsets than the time zone database.
namespace fenceline::transfer {

struct WriterCalendar {
  /// Unset if the writer may have used either.
  std::optional<Calendar> calendar = Calendar::kGregorian;
  /// Whether the writer recorded UTC as its time zone.
  bool is_utc = false;
};

/// Returns the calendar of a column of `file` that has `type`.
WriterCalendar find_writer_calendar(const parquet::FileMetaData& file, TypeId type, bool is_int96);

/// Returns the Gregorian value with the date and time that the writer had. `type` is kDate,
/// kTimestamp or kTimestampTz.
/// Errors: the result depends on an unknown calendar or UTC offset, or the date does not exist.
Result<std::int64_t> convert_to_gregorian(TypeId type, std::int64_t value,
                                          const WriterCalendar& writer);

}  // namespace fenceline::transfer
