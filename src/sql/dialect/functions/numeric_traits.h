#pragma once

#include "sql/dialect/functions/sql_values.h"
#include "sql/dialect/numeric.h"

namespace fenceline::dialect {

[[noreturn]] inline void throw_numeric_overflow() {
  throw_error(ErrorCode::kNumericValueOutOfRange, "value overflows numeric format");
}

template <>
struct SqlTraits<Numeric> : StringTraits<TypeId::kNumeric> {
  static Numeric load(const Storage& value) {
    return Numeric::from_text(StringTraits::load(value));
  }
  static Storage store(const Numeric& value, duckdb::Vector& output) {
    const std::string text = value.to_text();
    if (text.size() > Numeric::kMaxIntegerDigits &&
        value.get_exponent() >= Numeric::kMaxIntegerDigits) {
      throw_numeric_overflow();
    }
    return StringTraits::store(text, output);
  }
};

}  // namespace fenceline::dialect
