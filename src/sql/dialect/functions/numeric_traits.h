#pragma once

#include "sql/dialect/functions/sql_values.h"
#include "sql/dialect/numeric.h"

namespace fenceline::dialect {

[[noreturn]] inline void throw_numeric_overflow() {
  throw_error(ErrorCode::kNumericValueOutOfRange, "value overflows numeric format");
}

template <>
struct SqlTraits<Numeric> : StringTraits<TypeId::kNumeric> {
  static Numeric load(const InputColumn& input, std::size_t index) {
    return Numeric::from_text(StringTraits::load(input, index));
  }
  static void store(const Numeric& value, OutputColumn& output, std::size_t row) {
    const std::string text = value.to_text();
    if (text.size() > Numeric::kMaxIntegerDigits &&
        value.get_exponent() >= Numeric::kMaxIntegerDigits) {
      throw_numeric_overflow();
    }
    StringTraits::store(text, output, row);
  }
};

}  // namespace fenceline::dialect
