// Files that only Arrow's writer produces: INT96, extension types and the metadata of pandas.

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

#include "support/result_matchers.h"
#include "support/temporary_directory.h"
#include "transfer/arrow_status.h"
#include "transfer/row_source.h"

namespace fenceline::transfer {
namespace {

using enum TypeId;
using arrow::TimeUnit;
using testing::HasSubstr;

/// 2026-02-01 00:00 UTC.
constexpr std::int64_t kNanoseconds = 1'769'904'000'000'000'000;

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
      R"({"index_columns": [{"kind": "range", "name": "id", "start": 10, "step": 5}]})");
  write_value(arrow::int64(), 7);
  EXPECT_EQ(read_last_row(kBigint), "7|15");
  set_pandas_metadata(R"({"index_columns": [{"kind": "range", "name": "id"}]})");
  write_value(arrow::int64(), 7);
  EXPECT_THAT(read_last_row(kBigint), HasSubstr("the metadata of pandas is malformed"));
}

}  // namespace
}  // namespace fenceline::transfer
