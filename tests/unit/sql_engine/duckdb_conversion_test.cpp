#include "sql/engine/duckdb_conversion.h"

#include <gtest/gtest.h>

#include "schema/text_format.h"
#include "sql/dialect/duckdb_type_names.h"

namespace fenceline {
namespace {

using enum TypeId;

const std::vector<std::pair<DataType, std::string_view>> kSamples = {
    {{kBoolean}, "t"},
    {{kSmallint}, "-32768"},
    {{kInteger}, "2147483647"},
    {{kBigint}, "-9223372036854775808"},
    {{kReal}, "0.1"},
    {{kDouble}, "-Infinity"},
    {{kNumeric, 4, 2}, "-99.99"},
    {{kNumeric, 9, 2}, "1234567.89"},
    {{kNumeric, 18, 4}, "12345678901234.5678"},
    {{kNumeric, 38, 1}, "-1234567890123456789012345678901234567.8"},
    {{kNumeric}, "1.500"},
    {{kText}, "longer than an inlined string"},
    {{kBytea}, "\\x00ff"},
    {{kUuid}, "f0e1d2c3-b4a5-9687-7869-5a4b3c2d1e0f"},
    {{kDate}, "-infinity"},
    {{kTimestampTz}, "2026-01-31 12:00:00.5+00"},
    {{kInterval}, "1 mon -2 days +03:00:00"},
    {{.id = kDate, .is_array = true}, "{2026-01-31,NULL}"},
};

TEST(DuckdbConversion, generated_sql_names_the_types_of_vectors) {
  for (const TypeDescription& description : get_type_descriptions()) {
    for (const DataType& type :
         {DataType{description.id}, DataType{.id = description.id, .is_array = true},
          DataType{kNumeric, 9, 2}}) {
      EXPECT_EQ(dialect::get_duckdb_type_name(type), to_duckdb_type(type).ToString());
    }
  }
}

TEST(DuckdbConversion, vectors_round_trip_with_nulls_and_offsets) {
  for (const auto& [type, text] : kSamples) {
    const Value value = parse_text(type, text, {}).value();
    auto column = std::make_shared<ColumnVector>(type.get_physical_type());
    for (const Value& row : {Value(), value, Value(), value}) column->append_value(row);
    duckdb::Vector vector(to_duckdb_type(type));
    fill_duckdb_vector(vector, type, column, 1, 3);
    column.reset();

    ColumnVector result(type.get_physical_type());
    result.append_value(value);
    append_duckdb_vector(result, type, vector, 3);
    ASSERT_EQ(result.size(), 4) << text;
    for (std::size_t row = 0; row < result.size(); ++row) {
      EXPECT_EQ(result.get_value(row), row == 2 ? Value() : value) << text;
    }
  }
}

TEST(DuckdbConversion, values_round_trip) {
  for (const auto& [type, text] : kSamples) {
    const Value value = parse_text(type, text, {}).value();
    EXPECT_EQ(from_duckdb_value(type, to_duckdb_value(type, value)), value) << text;
  }
}

TEST(DuckdbConversion, uuid_has_the_text_of_duckdb) {
  const std::string text = "f0e1d2c3-b4a5-9687-7869-5a4b3c2d1e0f";
  EXPECT_EQ(to_duckdb_value({kUuid}, parse_text({kUuid}, text, {}).value()).ToString(), text);
}

}  // namespace
}  // namespace fenceline
