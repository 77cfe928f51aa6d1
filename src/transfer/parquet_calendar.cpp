#include "transfer/parquet_calendar.h"

#include <absl/time/civil_time.h>
#include <parquet/schema.h>

#include <cstring>

#include "schema/datetime_text.h"
#include "transfer/parquet_metadata.h"

namespace fenceline::transfer {
namespace {

constexpr absl::CivilDay kEpoch(1970, 1, 1);
constexpr std::int64_t kFirstGregorianDay = absl::CivilDay(1582, 10, 15) - kEpoch;
/// From this day on, `java.util.TimeZone` has the offsets of the time zone database.
constexpr std::int64_t kFirstStandardOffsetDay = absl::CivilDay(1900, 1, 1) - kEpoch;

std::optional<Calendar> find_calendar(const parquet::FileMetaData& file, TypeId type,
                                      bool is_int96) {
  if (find_metadata_value(
          file, is_int96 ? "org.apache.spark.legacyINT96" : "org.apache.spark.legacyDateTime"))
    return Calendar::kHybrid;
  if (const auto version = find_metadata_value(file, "org.apache.spark.version")) {
    return strverscmp(version->c_str(), is_int96 ? "3.1" : "3.0") < 0 ? Calendar::kHybrid
                                                                      : Calendar::kGregorian;
  }
  // Hive's flag does not apply to its timestamps.
  const auto hive_flag = find_metadata_value(file, "writer.date.proleptic");
  if (hive_flag && type == TypeId::kDate)
    return hive_flag == "true" ? Calendar::kGregorian : Calendar::kHybrid;
  // Older versions record no calendar, and Gregorian writers imitate their metadata.
  const std::string& schema_name = file.schema()->name();
  if (schema_name == "hive_schema" || schema_name == "spark_schema" || hive_flag ||
      find_metadata_value(file, kHiveTimeZoneKey) ||
      find_metadata_value(file, "org.apache.spark.sql.parquet.row.metadata") ||
      (is_int96 && file.created_by().starts_with("parquet-mr")))
    return std::nullopt;
  return Calendar::kGregorian;
}

/// Returns the number of the Gregorian date with the Julian year, month and day of `day_number`.
Result<std::int64_t> convert_julian_day(std::int64_t day_number) {
  // The Julian calendar repeats every four years, which have the months of 2000 to 2003.
  constexpr absl::CivilDay kCycleStart(2000, 1, 1);
  constexpr std::int64_t kCycleDayCount = 4 * 365 + 1;
  // The Julian January 1 of this leap year precedes kMinimumDate.
  constexpr std::int64_t kFirstYear = -4716;
  constexpr std::int64_t kFirstDay = kMinimumDate - kCycleDayCount;
  if (day_number < kFirstDay)
    return make_error(ErrorCode::kDatetimeFieldOverflow, "day {} is out of range", day_number);
  const absl::CivilDay cycle_date = kCycleStart + (day_number - kFirstDay) % kCycleDayCount;
  const std::int64_t year = kFirstYear + (day_number - kFirstDay) / kCycleDayCount * 4 +
                            cycle_date.year() - kCycleStart.year();
  const absl::CivilDay date(year, cycle_date.month(), cycle_date.day());
  if (date.day() == cycle_date.day()) return date - kEpoch;
  return make_error(ErrorCode::kDatetimeFieldOverflow,
                    "the Julian date {:04}-02-29 does not exist in the Gregorian calendar", year);
}

}  // namespace

WriterCalendar find_writer_calendar(const parquet::FileMetaData& file, TypeId type, bool is_int96) {
  // Both Spark and Hive write a 64-bit timestamp without a time zone as Gregorian.
  if (type != TypeId::kDate && type != TypeId::kTimestampTz && !is_int96) return {};
  const auto time_zone = find_metadata_value(file, "org.apache.spark.timeZone").or_else([&] {
    return find_metadata_value(file, kHiveTimeZoneKey);
  });
  return {find_calendar(file, type, is_int96), time_zone && !has_utc_offset(*time_zone)};
}

Result<std::int64_t> convert_to_gregorian(TypeId type, std::int64_t value,
                                          const WriterCalendar& writer) {
  const bool has_known_offset = type == TypeId::kDate || writer.is_utc;
  const std::int64_t units_per_day = type == TypeId::kDate ? 1 : kMicrosecondsPerDay;
  if (writer.calendar == Calendar::kGregorian ||
      value >= (has_known_offset ? kFirstGregorianDay : kFirstStandardOffsetDay) * units_per_day)
    return value;
  if (!writer.calendar) {
    return make_error(
        ErrorCode::kDataException,
        "a value before {} depends on the writer's calendar, which the file does not "
        "record; pass --calendar hybrid for Spark 2 or Hive 2, or --calendar gregorian",
        has_known_offset ? "1582-10-15" : "1900");
  }
  if (!has_known_offset) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "a timestamp before 1900 in the hybrid Julian calendar depends on the "
                      "writer's UTC offsets; rewrite the file with Spark's "
                      "datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED");
  }
  const std::int64_t day_number = value / units_per_day - (value % units_per_day < 0 ? 1 : 0);
  ASSIGN_OR_RETURN(const std::int64_t gregorian_day_number, convert_julian_day(day_number));
  return value + (gregorian_day_number - day_number) * units_per_day;
}

}  // namespace fenceline::transfer
