#pragma once

#include <limits>

#include "sql/dialect/functions/sql_values.h"

/// The checks that functions on several number types share.
namespace fenceline::dialect {

/// `value` is an integer of any width or a rounded floating-point number.
template <typename T, typename Source>
T narrow_integer(const Source& value) {
  const auto minimum = static_cast<Source>(std::numeric_limits<T>::min());
  if (!(value >= minimum && value < -minimum)) {
    throw_error(ErrorCode::kNumericValueOutOfRange, "{} out of range", SqlTraits<T>::kType);
  }
  return static_cast<T>(value);
}

void check_divisor(auto divisor) {
  if (divisor == 0) throw_error(ErrorCode::kDivisionByZero, "division by zero");
}

void check_logarithm_argument(auto sign) {
  if (!(sign <= 0)) return;
  throw_error(ErrorCode::kInvalidArgumentForLogarithm, "cannot take logarithm of {}",
              sign == 0 ? "zero" : "a negative number");
}

void check_square_root_argument(auto sign) {
  if (!(sign < 0)) return;
  throw_error(ErrorCode::kInvalidArgumentForPower, "cannot take square root of a negative number");
}

void check_power_arguments(auto base_sign, auto exponent_sign, bool is_integer_exponent) {
  if (base_sign == 0 && exponent_sign < 0) {
    throw_error(ErrorCode::kInvalidArgumentForPower,
                "zero raised to a negative power is undefined");
  }
  if (base_sign < 0 && !is_integer_exponent) {
    throw_error(ErrorCode::kInvalidArgumentForPower,
                "a negative number raised to a non-integer power yields a complex result");
  }
}

inline void check_series_step(bool is_nonzero) {
  if (!is_nonzero) throw_error(ErrorCode::kInvalidParameterValue, "step size cannot equal zero");
}

/// Returns `start`, `get_next(start)`, ... up to or, for a negative `direction`, down to `stop`.
template <typename Element, typename T>
Array<Element> generate_series(T start, const T& stop, int direction, auto get_next) {
  check_series_step(direction != 0);
  Array<Element> series;
  for (; direction > 0 ? start <= stop : start >= stop; start = get_next(start)) {
    check_result_length((series.size() + 1) * sizeof(std::optional<Element>));
    series.emplace_back(static_cast<Element>(start));
  }
  return series;
}

}  // namespace fenceline::dialect
