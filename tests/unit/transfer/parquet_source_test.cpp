// Files that only Arrow's writer produces: INT96, extension types and other writers' metadata.

#include <arrow/array.h>
#include <arrow/builder.h>
#include <arrow/extension/bool8.h>
#include <arrow/io/file.h>
#include <arrow/json/from_string.h>
#include <arrow/table.h>
#include <arrow/util/key_value_metadata.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <parquet/arrow/writer.h>

#include <random>

#include "schema/datetime_text.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"
#include "transfer/arrow_status.h"
#include "transfer/parquet_calendar.h"
#include "transfer/row_source.h"

namespace fenceline::transfer {
namespace {

using enum TypeId;
using arrow::TimeUnit;
using testing::HasSubstr;

/// 2026-02-01 00:00 UTC.
constexpr std::int64_t kNanoseconds = 1'769'904'000'000'000'000;

/// The Julian 0001-01-01, and the Gregorian 1899-12-31.
constexpr int kFirstJulianDay = -719'164;
constexpr int kLastDayOf1899 = -25'568;
constexpr const char* kSparkVersion = "org.apache.spark.version";

using Metadata = std::unordered_map<std::string, std::string>;

class ParquetSource : public testing::Test {
 protected:
  ParquetSource() {
    options_.value_options.time_zone = absl::FixedTimeZone(3600);
    writer_properties_.store_schema();
  }

  void write_array(const std::shared_ptr<arrow::Array>& array) {
    const auto field = arrow::field("value", array->type(), true, field_metadata_);
    write_table(*arrow::Table::Make(arrow::schema({field}, schema_metadata_), {array}), 1);
  }

  void write_table(const arrow::Table& table, std::int64_t row_group_row_count) {
    const auto file = expect_ok(from_arrow(arrow::io::FileOutputStream::Open(path_)));
    expect_ok(from_arrow(parquet::arrow::WriteTable(
        table, arrow::default_memory_pool(), file, row_group_row_count,
        parquet::default_writer_properties(), writer_properties_.build())));
  }

  /// Writes NULL and `value`, each in its own row group. `type` is stored in 64 bits.
  void write_value(const std::shared_ptr<arrow::DataType>& type, std::int64_t value) {
    arrow::Int64Builder builder;
    expect_ok(from_arrow(builder.AppendNull()));
    expect_ok(from_arrow(builder.Append(value)));
    write_array(expect_ok(from_arrow(expect_ok(from_arrow(builder.Finish()))->View(type))));
  }

  /// Returns the text of the last row, or the error message.
  std::string read_last_row(TypeId type) {
    const std::vector<TableColumn> table = {{"value", {type}}, {"id", {kBigint}}};
    const auto source = open_parquet_source(path_, table, options_);
    if (!source) return source.error().message;
    std::vector<std::string> texts;
    while (true) {
      const auto rows = (*source)->read_rows();
      if (!rows) return rows.error().message;
      const std::size_t row_count = rows->front().size();
      if (row_count == 0) return fmt::to_string(fmt::join(texts, "|"));
      texts.clear();
      for (std::size_t index = 0; index < rows->size(); ++index) {
        const Value value = (*rows)[index].get_value(row_count - 1);
        texts.push_back(is_null(value) ? "NULL" : format_text(table[index].type, value, {}));
      }
    }
  }

  void set_pandas_metadata(const std::string& json) {
    schema_metadata_ = arrow::key_value_metadata({"pandas"}, {json});
  }

  /// Returns the result of `read_last_row` for a file with the date `day_number`.
  std::string read_date(const Metadata& metadata, int day_number) {
    schema_metadata_ = arrow::key_value_metadata(metadata);
    write_array(expect_ok(from_arrow(
        arrow::json::ArrayFromJSONString(arrow::date32(), fmt::format("[null, {}]", day_number)))));
    return read_last_row(kDate);
  }

  /// The same for the instant 01:00 UTC of that day.
  std::string read_instant(const Metadata& metadata, int day_number) {
    schema_metadata_ = arrow::key_value_metadata(metadata);
    write_value(arrow::timestamp(TimeUnit::MICRO, "UTC"),
                day_number * kMicrosecondsPerDay + kMicrosecondsPerHour);
    return read_last_row(kTimestampTz);
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "input.parquet";
  ImportOptions options_;
  parquet::ArrowWriterProperties::Builder writer_properties_;
  std::shared_ptr<arrow::KeyValueMetadata> field_metadata_;
  std::shared_ptr<arrow::KeyValueMetadata> schema_metadata_;
};

TEST_F(ParquetSource, refuses_to_discard_a_time_zone) {
  for (const char* time_zone : {"Europe/Berlin", "+01:00"}) {
    write_value(arrow::timestamp(TimeUnit::NANO, time_zone), kNanoseconds);
    EXPECT_THAT(read_last_row(kTimestamp), HasSubstr("would discard its UTC offset"));
    EXPECT_THAT(read_last_row(kDate), HasSubstr("would discard its UTC offset"));
    EXPECT_EQ(read_last_row(kTimestampTz), "2026-02-01 00:00:00+00");
  }
  write_value(arrow::timestamp(TimeUnit::NANO, "UTC"), kNanoseconds);
  EXPECT_THAT(read_last_row(kTimestamp), HasSubstr("would discard the UTC offset"));
  options_.value_options.time_zone = absl::UTCTimeZone();
  EXPECT_EQ(read_last_row(kTimestamp), "2026-02-01 00:00:00");
}

TEST_F(ParquetSource, reads_int96_as_an_instant_without_losing_precision) {
  writer_properties_ = {};
  writer_properties_.enable_deprecated_int96_timestamps();
  write_value(arrow::timestamp(TimeUnit::NANO, "UTC"), kNanoseconds + 1000);
  EXPECT_EQ(read_last_row(kTimestampTz), "2026-02-01 00:00:00.000001+00");
  EXPECT_THAT(read_last_row(kTimestamp), HasSubstr("would discard the UTC offset"));
  options_.value_options.time_zone = absl::UTCTimeZone();
  EXPECT_EQ(read_last_row(kTimestamp), "2026-02-01 00:00:00.000001");
  // Beyond the range of 64-bit nanoseconds.
  write_value(arrow::timestamp(TimeUnit::SECOND, "UTC"), 253'402'300'799);
  EXPECT_EQ(read_last_row(kTimestampTz), "9999-12-31 23:59:59+00");
  write_value(arrow::timestamp(TimeUnit::NANO, "UTC"), kNanoseconds + 1);
  EXPECT_THAT(read_last_row(kTimestampTz), HasSubstr("fraction of a microsecond in row group 2"));
}

TEST_F(ParquetSource, reads_int96_in_the_time_zone_that_the_writer_recorded) {
  writer_properties_.enable_deprecated_int96_timestamps();
  write_value(arrow::timestamp(TimeUnit::NANO), kNanoseconds);
  EXPECT_EQ(read_last_row(kTimestampTz), "2026-01-31 23:00:00+00");
  write_value(arrow::timestamp(TimeUnit::NANO, "Europe/Berlin"), kNanoseconds);
  EXPECT_EQ(read_last_row(kTimestampTz), "2026-02-01 00:00:00+00");
  EXPECT_THAT(read_last_row(kTimestamp), HasSubstr("would discard its UTC offset"));
}

TEST_F(ParquetSource, refuses_the_storage_values_of_an_unknown_extension_type) {
  for (const std::string name : {"pandas.period", "example.cents"}) {
    field_metadata_ = arrow::key_value_metadata({"ARROW:extension:name"}, {name});
    write_value(arrow::int64(), 672);
    for (const TypeId type : {kText, kBigint})
      EXPECT_THAT(read_last_row(type), HasSubstr("unsupported type " + name));
  }
}

TEST_F(ParquetSource, reads_decimals_of_every_width) {
  for (const auto& type :
       {arrow::decimal32(9, 2), arrow::decimal64(18, 2), arrow::decimal256(30, 2)}) {
    write_array(expect_ok(from_arrow(arrow::json::ArrayFromJSONString(type, R"(["-12345.67"])"))));
    EXPECT_EQ(read_last_row(kText), "-12345.67");
  }
}

TEST_F(ParquetSource, refuses_a_column_without_a_name_unless_ignored) {
  const auto array = expect_ok(from_arrow(arrow::json::ArrayFromJSONString(arrow::int64(), "[7]")));
  write_table(*arrow::Table::Make(arrow::schema({{"value", array->type()}, {"", array->type()}}),
                                  {array, array}),
              1);
  EXPECT_THAT(read_last_row(kBigint), HasSubstr("column 2 has no name"));
  options_.ignored_columns = {""};
  EXPECT_EQ(read_last_row(kBigint), "7");
}

TEST_F(ParquetSource, bounds_the_bytes_of_a_batch) {
  constexpr int kRowCount = 64;
  constexpr std::size_t kValueSize = 512 << 10;
  arrow::BinaryDictionaryBuilder builder;
  for (int row = 0; row < kRowCount; ++row)
    expect_ok(from_arrow(builder.Append(std::string(kValueSize, 'x'))));
  const std::shared_ptr<arrow::Array> array = expect_ok(from_arrow(builder.Finish()));
  write_table(*arrow::Table::Make(arrow::schema({arrow::field("value", array->type())}), {array}),
              kRowCount);
  const std::vector<TableColumn> table = {{"value", {kBytea}}};
  const auto source = expect_ok(open_parquet_source(path_, table, options_));
  std::size_t total_size = 0;
  while (const std::size_t size = expect_ok(source->read_rows()).front().bytes.size()) {
    EXPECT_LE(size, kRowCount / 2 * kValueSize);
    total_size += size;
  }
  EXPECT_EQ(total_size, kRowCount * kValueSize);
}

TEST_F(ParquetSource, reads_bool8_as_boolean) {
  arrow::Int8Builder builder;
  expect_ok(from_arrow(builder.Append(5)));
  write_array(arrow::ExtensionType::WrapArray(arrow::extension::bool8(),
                                              expect_ok(from_arrow(builder.Finish()))));
  EXPECT_EQ(read_last_row(kBoolean), "t");
}

TEST_F(ParquetSource, computes_a_named_range_index_of_pandas) {
  set_pandas_metadata(
      R"({"index_columns": [{"kind": "range", "name": "id", "start": 10, "stop": 20, "step": 5}]})");
  write_value(arrow::int64(), 7);
  EXPECT_EQ(read_last_row(kBigint), "7|15");
  set_pandas_metadata(R"({"index_columns": [{"kind": "range", "name": "id"}]})");
  write_value(arrow::int64(), 7);
  EXPECT_THAT(read_last_row(kBigint), HasSubstr("the metadata of pandas is malformed"));
}

TEST_F(ParquetSource, converts_dates_from_the_calendar_that_the_writer_recorded) {
  for (const Metadata& metadata :
       {Metadata{{kSparkVersion, "2.4.8"}}, Metadata{{"writer.date.proleptic", "false"}},
        Metadata{{kSparkVersion, "3.5.1"}, {"org.apache.spark.legacyDateTime", ""}}}) {
    EXPECT_EQ(read_date(metadata, kFirstJulianDay), "0001-01-01");
    EXPECT_EQ(read_date(metadata, -141'428), "1582-10-04");
    EXPECT_EQ(read_date(metadata, -141'427), "1582-10-15");
    EXPECT_THAT(read_date(metadata, -171'596), HasSubstr("1500-02-29 does not exist"));
    EXPECT_THAT(read_date(metadata, -2'000'000'000), HasSubstr("out of range"));
  }
  options_.calendar = Calendar::kHybrid;
  for (const Metadata& metadata :
       {Metadata(), Metadata{{kSparkVersion, "3.0.0"}}, Metadata{{kSparkVersion, "10.0.0"}},
        Metadata{{"writer.date.proleptic", "true"}}})
    EXPECT_EQ(read_date(metadata, kFirstJulianDay + 2), "0001-01-01");
}

TEST_F(ParquetSource, requires_the_calendar_option_for_an_early_date_of_an_old_writer) {
  const Metadata metadata = {{"org.apache.spark.sql.parquet.row.metadata", "{}"}};
  EXPECT_EQ(read_date(metadata, kLastDayOf1899), "1899-12-31");
  EXPECT_THAT(read_date(metadata, kFirstJulianDay), HasSubstr("pass --calendar"));
  options_.calendar = Calendar::kHybrid;
  EXPECT_EQ(read_date(metadata, kFirstJulianDay), "0001-01-01");
  options_.calendar = Calendar::kGregorian;
  EXPECT_EQ(read_date(metadata, kFirstJulianDay), "0001-12-30 BC");
}

TEST_F(ParquetSource, converts_an_early_hybrid_timestamp_only_if_the_writer_used_utc) {
  for (const std::string suffix : {"DateTime", "INT96"}) {
    if (suffix == "INT96") writer_properties_.enable_deprecated_int96_timestamps();
    Metadata metadata = {{kSparkVersion, "3.5.1"}};
    EXPECT_EQ(read_instant(metadata, kFirstJulianDay + 2), "0001-01-01 01:00:00+00");
    metadata["org.apache.spark.legacy" + suffix] = "";
    EXPECT_THAT(read_instant(metadata, kLastDayOf1899), HasSubstr("timestamp before 1900"));
    metadata["org.apache.spark.timeZone"] = "Europe/Berlin";
    EXPECT_THAT(read_instant(metadata, kLastDayOf1899), HasSubstr("timestamp before 1900"));
    EXPECT_EQ(read_instant(metadata, kLastDayOf1899 + 1), "1900-01-01 01:00:00+00");
    metadata["org.apache.spark.timeZone"] = "UTC";
    EXPECT_EQ(read_instant(metadata, kLastDayOf1899), "1899-12-31 01:00:00+00");
    EXPECT_EQ(read_instant(metadata, kFirstJulianDay), "0001-01-01 01:00:00+00");
  }
  EXPECT_THAT(read_instant({{kSparkVersion, "3.0.3"}}, kFirstJulianDay),
              HasSubstr("timestamp before 1900"));
  EXPECT_THAT(read_instant({{"writer.date.proleptic", "true"}}, kFirstJulianDay),
              HasSubstr("pass --calendar"));
}

TEST_F(ParquetSource, refuses_to_discard_the_time_zone_of_hive) {
  const auto array = expect_ok(
      from_arrow(arrow::json::ArrayFromJSONString(arrow::timestamp(TimeUnit::NANO), "[0]")));
  const auto table = arrow::Table::Make(arrow::schema({{"value", array->type()}}), {array});
  // Without the Arrow schema, which has a time zone of its own.
  const auto writer = expect_ok(from_arrow(parquet::arrow::FileWriter::Open(
      *table->schema(), arrow::default_memory_pool(),
      expect_ok(from_arrow(arrow::io::FileOutputStream::Open(path_))),
      parquet::default_writer_properties(),
      parquet::ArrowWriterProperties::Builder().enable_deprecated_int96_timestamps()->build())));
  expect_ok(from_arrow(writer->WriteTable(*table)));
  expect_ok(from_arrow(writer->AddKeyValueMetadata(
      arrow::key_value_metadata({"writer.time.zone"}, {"Europe/Berlin"}))));
  expect_ok(from_arrow(writer->Close()));
  options_.value_options.time_zone = absl::UTCTimeZone();
  EXPECT_THAT(read_last_row(kTimestamp), HasSubstr("would discard its UTC offset"));
  EXPECT_EQ(read_last_row(kTimestampTz), "1970-01-01 00:00:00+00");
}

TEST(ParquetCalendar, keeps_the_year_month_day_and_time_of_random_julian_timestamps) {
  constexpr std::array kDaysBeforeMonth = {0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334};
  std::mt19937_64 random(1);
  const auto draw_index = [&](std::int64_t count) {
    return static_cast<std::int64_t>(random() % count);
  };
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    const absl::CivilDay date{1 + draw_index(1581), 1 + draw_index(12), 1 + draw_index(28)};
    const std::int64_t leap_day_count = (date.year() - (date.month() > 2 ? 0 : 1)) / 4;
    const std::int64_t day_number = kFirstJulianDay + (date.year() - 1) * 365 + leap_day_count +
                                    kDaysBeforeMonth[date.month() - 1] + date.day() - 1;
    const std::int64_t time = draw_index(kMicrosecondsPerDay);
    ASSERT_EQ(expect_ok(convert_to_gregorian(kTimestampTz, day_number * kMicrosecondsPerDay + time,
                                             {Calendar::kHybrid, /*is_utc=*/true})),
              (date - absl::CivilDay(1970)) * kMicrosecondsPerDay + time)
        << "day_number=" << day_number;
  }
}

}  // namespace
}  // namespace fenceline::transfer
