#include "sql/dialect/numeric.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "schema/number_text.h"

namespace fenceline {
namespace {

std::string divide(std::string_view dividend, std::string_view divisor) {
  return divide_numerics(Numeric::from_text(dividend), Numeric::from_text(divisor))->to_text();
}

/// Covers values on both sides of 128 bits.
Numeric generate_numeric() {
  Numeric::Integer unscaled = *rc::gen::inRange(-20, 20);
  for (int count = *rc::gen::inRange(0, 4); count > 0; --count) {
    unscaled = unscaled * *rc::gen::arbitrary<std::int64_t>() + *rc::gen::inRange(0, 2);
  }
  return Numeric(unscaled, *rc::gen::inRange(0, 45));
}

TEST(Numeric, divides_to_the_scale_of_postgres) {
  EXPECT_EQ(divide("1", "3.0"), "0.33333333333333333333");
  EXPECT_EQ(divide("10", "3.0"), "3.3333333333333333");
  EXPECT_EQ(divide("100000", "3.0"), "33333.333333333333");
  EXPECT_EQ(divide("2", "-3.000000000000000000000000"), "-0.666666666666666666666667");
  EXPECT_EQ(divide("0", "7.0"), "0.00000000000000000000");
}

TEST(Numeric, rejects_division_by_zero) {
  EXPECT_EQ(divide_numerics(Numeric(1), Numeric(0, 2)).error().code, ErrorCode::kDivisionByZero);
}

TEST(Numeric, rounds_in_each_mode) {
  const Numeric value = Numeric::from_text("-12.50");
  EXPECT_EQ(value.rescale(0).to_text(), "-13");
  EXPECT_EQ(value.rescale(0, RoundingMode::kTowardZero).to_text(), "-12");
  EXPECT_EQ(value.rescale(0, RoundingMode::kCeiling).to_text(), "-12");
  EXPECT_EQ(value.rescale(-1, RoundingMode::kFloor).to_text(), "-20");
  EXPECT_EQ(value.rescale(-2).to_text(), "0");
}

RC_GTEST_PROP(Numeric, text_round_trips, ()) {
  const Numeric value = generate_numeric();
  const std::string text = value.to_text();
  RC_ASSERT(*normalize_numeric_text(text) == text);
  RC_ASSERT(Numeric::from_text(text) == value);
  RC_ASSERT(Numeric::from_text(text).get_scale() == value.get_scale());
}

RC_GTEST_PROP(Numeric, sort_keys_compare_as_values, ()) {
  const Numeric left = generate_numeric();
  const Numeric right = generate_numeric();
  RC_ASSERT((left.to_sort_key() < right.to_sort_key()) == (left < right));
  RC_ASSERT(left.rescale(50).to_sort_key() == left.to_sort_key());
}

}  // namespace
}  // namespace fenceline
