#include <rapidcheck.h>

#include "common/byte_order.h"
#include "schema/binary_format.h"
#include "schema/datetime_text.h"
#include "schema/key_encoding.h"
#include "schema/text_format.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

using enum TypeId;

constexpr DataType kAmount{.id = kNumeric, .precision = 18, .scale = 4};
constexpr DataType kWideAmount{.id = kNumeric, .precision = 38, .scale = 2};
constexpr DataType kShortText{.id = kVarchar, .max_length = 2};
constexpr DataType kTextArray{.id = kText, .is_array = true};

Value round_trip_binary(const DataType& type, const Value& value) {
  ColumnVector column(type.get_physical_type());
  column.append_value(value);
  std::string bytes;
  append_binary(bytes, type, column, 0);
  return expect_ok(parse_binary(type, bytes));
}

TEST(ValueFormat, normalizes_text_and_round_trips_binary) {
  const std::vector<std::tuple<DataType, std::string, std::string>> cases = {
      {{kBoolean}, " YE ", "t"},
      {{kInteger}, " +1_000 ", "1000"},
      {{kBigint}, "-0x8000000000000000", "-9223372036854775808"},
      {{kDouble}, "1e15", "1e+15"},
      {{kDouble}, "0.0001", "0.0001"},
      {{kReal}, "1234567", "1.234567e+06"},
      {{kReal}, "-inf", "-Infinity"},
      {kAmount, "-.00005", "-0.0001"},
      {kAmount, "-0.00004", "0.0000"},
      {kAmount, "12e3", "12000.0000"},
      {kWideAmount, "123456789012345678901234567890.125", "123456789012345678901234567890.13"},
      {{kNumeric}, "001.50e-3", "0.00150"},
      {{kNumeric}, "1e8", "100000000"},
      {{kDate}, "8 Jan 1999", "1999-01-08"},
      {{kDate}, "1/18/1999", "1999-01-18"},
      {{kDate}, "4714-11-24 BC", "4714-11-24 BC"},
      {{kDate}, "5874897-12-31", "5874897-12-31"},
      {{kDate}, "-infinity", "-infinity"},
      {{kTimestamp}, "1969-12-31T11:59:59.50 PM", "1969-12-31 23:59:59.5"},
      {{kTimestampTz}, "2026-01-01 00:00+05:30", "2025-12-31 18:30:00+00"},
      {{kTimestampTz}, "2026-07-01 12:00 CEST", "2026-07-01 10:00:00+00"},
      {{kInterval}, "1.5 years -3 days 04:05", "1 year 6 mons -3 days +04:05:00"},
      {{kInterval}, "P1.5MT90S", "1 mon 15 days 00:01:30"},
      {{kBytea}, "a\\000\\\\", "\\x61005c"},
      {{kUuid}, "{A0EEBC999C0B4EF8-BB6D6BB9BD380A11}", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"},
      {kShortText, "äö  ", "äö"},
      {{kChar}, "", ""},
      {{kChar}, "abc", "a"},
      {kTextArray, R"({ a b ,"\"",null,"null"})", R"({"a b","\"",NULL,"null"})"},
  };
  for (const auto& [type, input, expected] : cases) {
    const Value value = expect_ok(parse_text(type, input, {}));
    EXPECT_EQ(format_text(type, value, {}), expected);
    EXPECT_TRUE(round_trip_binary(type, value) == value) << input;
  }
}

TEST(ValueFormat, writes_array_elements_in_the_session_time_zone) {
  const DataType type{.id = kTimestampTz, .is_array = true};
  const Value value = expect_ok(parse_text(type, "{epoch}", {}));
  EXPECT_EQ(format_text(type, value, {absl::FixedTimeZone(3600)}), R"({"1970-01-01 01:00:00+01"})");
}

TEST(ValueFormat, rejects_bad_text_with_postgres_code) {
  using enum ErrorCode;
  const std::vector<std::tuple<DataType, std::string, ErrorCode>> cases = {
      {{kSmallint}, "32768", kNumericValueOutOfRange},
      {{kInteger}, "1.0", kInvalidTextRepresentation},
      {{kReal}, "1e39", kNumericValueOutOfRange},
      {kAmount, "99999999999999.99995", kNumericValueOutOfRange},
      {kAmount, "1,5", kInvalidTextRepresentation},
      {{kDate}, "2026-02-29", kDatetimeFieldOverflow},
      {{kDate}, "01/02/2026", kInvalidDatetimeFormat},
      {{kTimestampTz}, "2026-01-01 00:00 ../../etc/passwd", kInvalidDatetimeFormat},
      {{kText}, "\xff", kCharacterNotInRepertoire},
      {{kChar}, "ä", kFeatureNotSupported},
      {kShortText, "abc", kStringDataRightTruncation},
  };
  for (const auto& [type, input, expected] : cases) {
    EXPECT_EQ(get_error_code(parse_text(type, input, {})), expected) << input;
  }
}

TEST(ValueFormat, round_trips_random_values) {
  EXPECT_TRUE(rc::check([](std::int64_t integer, double real) {
    const std::vector<std::pair<DataType, Value>> cases = {
        {{kBigint}, integer},
        {{kDouble}, real},
        {kAmount, integer % 1'000'000'000'000'000'000},
        {kWideAmount, Int128{integer} * 1'000'000'007},
        {{kDate}, integer % kMinimumDate},
        {{kTimestampTz}, integer % kMinimumTimestamp},
    };
    for (const auto& [type, value] : cases) {
      RC_ASSERT(bool{expect_ok(parse_text(type, format_text(type, value, {}), {})) == value});
      RC_ASSERT(bool{round_trip_binary(type, value) == value});
    }
  }));
}

TEST(ValueFormat, appends_the_binary_numeric_that_it_parses) {
  EXPECT_TRUE(rc::check([] {
    const auto draw = [](int low, int high) {
      return *rc::gen::resize(100, rc::gen::inRange(low, high + 1));
    };
    for (int iteration = 0; iteration < 200; ++iteration) {
      const auto precision = static_cast<std::uint8_t>(draw(1, kMaxNumericPrecision));
      const DataType type{kNumeric, precision, static_cast<std::uint8_t>(draw(0, precision))};
      const int group_count = draw(0, 10);
      std::string bytes;
      for (const int field : {group_count, draw(-4, 9), draw(0, 1) << 14, draw(0, type.scale + 1)})
        append_big_endian(bytes, static_cast<std::int16_t>(field));
      for (int index = 0; index < group_count; ++index)
        append_big_endian(bytes, static_cast<std::int16_t>(draw(0, 10'100)));
      ColumnVector column(type.get_physical_type());
      const Result<Value> expected = parse_binary(type, bytes);
      RC_ASSERT(append_parsed_binary(column, type, bytes).has_value() == expected.has_value());
      RC_ASSERT(bool{!expected || column.get_value(0) == *expected});
    }
  }));
}

void check_key_order(const Value& left, const Value& right) {
  const EncodedKey key = encode_key_value(left);
  RC_ASSERT(
      bool{(key + '\xff' <=> encode_key_value(right) + '\xff') == compare_values(left, right)});
  std::string_view rest = key;
  const auto decoded = consume_key_value(rest, static_cast<PhysicalType>(left.index()));
  RC_ASSERT(bool{decoded == left && rest.empty()});
}

TEST(KeyEncoding, preserves_order_and_value) {
  EXPECT_TRUE(rc::check([](std::int64_t left, std::int64_t right, double real, std::string text) {
    check_key_order(left, right);
    check_key_order(Int128{left} * right, Int128{right});
    check_key_order(real, -real / 3);
    check_key_order(text + '\0', text);
    check_key_order(text, std::string(text.rbegin(), text.rend()));
  }));
}

}  // namespace
}  // namespace fenceline
