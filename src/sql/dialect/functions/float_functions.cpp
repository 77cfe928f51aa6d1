#include <cmath>
#include <numbers>

#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/functions/range_checks.h"

namespace fenceline::dialect {
namespace {

/// Throws if `result` is infinite or zero although the arguments do not explain that.
template <typename T>
T check_range(T result, bool allows_infinity, bool allows_zero) {
  const bool overflows = std::isinf(result) && !allows_infinity;
  if (overflows || (result == 0 && !allows_zero)) {
    throw_error(ErrorCode::kNumericValueOutOfRange, "value out of range: {}",
                overflows ? "overflow" : "underflow");
  }
  return result;
}

template <typename Left, typename Right>
void add_arithmetic(FunctionRegistry& registry) {
  registry.add("+", [](Left left, Right right) {
    return check_range(left + right, std::isinf(left) || std::isinf(right), true);
  });
  registry.add("-", [](Left left, Right right) {
    return check_range(left - right, std::isinf(left) || std::isinf(right), true);
  });
  registry.add("*", [](Left left, Right right) {
    return check_range(left * right, std::isinf(left) || std::isinf(right),
                       left == 0 || right == 0);
  });
  registry.add("/", [](Left left, Right right) {
    if (!std::isnan(left)) check_divisor(right);
    return check_range(left / right, std::isinf(left), left == 0 || std::isinf(right));
  });
}

template <typename T>
void add_overloads(FunctionRegistry& registry) {
  add_arithmetic<T, float>(registry);
  add_arithmetic<T, double>(registry);
  registry.add("+", [](T value) { return value; });
  registry.add("-", [](T value) { return -value; });
  registry.add("abs", [](T value) { return std::abs(value); });
  registry.add("@", [](T value) { return std::abs(value); });
  registry.add("cast", [](T value) { return narrow_integer<std::int16_t>(std::rint(value)); });
  registry.add("cast", [](T value) { return narrow_integer<std::int32_t>(std::rint(value)); });
  registry.add("cast", [](T value) { return narrow_integer<std::int64_t>(std::rint(value)); });
}

double raise_to_power(double base, double exponent) {
  if (std::isnan(base) || std::isnan(exponent)) return std::pow(base, exponent);
  check_power_arguments(base, exponent, std::floor(exponent) == exponent);
  const bool has_infinity = std::isinf(base) || std::isinf(exponent);
  return check_range(std::pow(base, exponent), has_infinity, has_infinity || base == 0);
}

std::int32_t find_bucket(double value, double low, double high, std::int32_t bucket_count) {
  if (bucket_count <= 0 || std::isnan(value) || !std::isfinite(low) || !std::isfinite(high) ||
      low == high) {
    throw_error(ErrorCode::kInvalidArgumentForWidthBucket,
                "count must be greater than zero, the operand must not be NaN, and the bounds must "
                "be finite and differ");
  }
  if (low > high) return find_bucket(-value, -low, -high, bucket_count);
  if (value < low) return 0;
  if (value >= high) return narrow_integer<std::int32_t>(std::int64_t{bucket_count} + 1);
  // Halving keeps a range that would overflow finite.
  const double divisor = std::isinf(high - low) ? 2 : 1;
  const double fraction = (value / divisor - low / divisor) / (high / divisor - low / divisor);
  return std::min(static_cast<std::int32_t>(bucket_count * fraction), bucket_count - 1) + 1;
}

double get_square_root(double value) {
  check_square_root_argument(value);
  return std::sqrt(value);
}

double get_decimal_logarithm(double value) {
  check_logarithm_argument(value);
  return std::log10(value);
}

double check_trigonometric_argument(double value, double limit) {
  if (std::abs(value) > limit) {
    throw_error(ErrorCode::kNumericValueOutOfRange, "input is out of range");
  }
  return value;
}

void add_trigonometry(FunctionRegistry& registry) {
  static constexpr double kMaximum = std::numeric_limits<double>::max();
  static constexpr double kRadiansPerDegree = std::numbers::pi / 180;
  registry.add("pi", [] { return std::numbers::pi; });
  registry.add("sin", [](double x) { return std::sin(check_trigonometric_argument(x, kMaximum)); });
  registry.add("cos", [](double x) { return std::cos(check_trigonometric_argument(x, kMaximum)); });
  registry.add("tan", [](double x) { return std::tan(check_trigonometric_argument(x, kMaximum)); });
  registry.add("asin", [](double x) { return std::asin(check_trigonometric_argument(x, 1)); });
  registry.add("acos", [](double x) { return std::acos(check_trigonometric_argument(x, 1)); });
  registry.add("atan", [](double x) { return std::atan(x); });
  registry.add("atan2", [](double y, double x) { return std::atan2(y, x); });
  registry.add("radians", [](double degrees) { return degrees * kRadiansPerDegree; });
  registry.add("degrees", [](double radians) {
    return check_range(radians / kRadiansPerDegree, std::isinf(radians), true);
  });
}

}  // namespace

void add_float_functions(FunctionRegistry& registry) {
  add_overloads<float>(registry);
  add_overloads<double>(registry);
  add_trigonometry(registry);
  registry.add("cast", [](double value) {
    return check_range(static_cast<float>(value), std::isinf(value), value == 0);
  });
  registry.add("round", [](double value) { return std::rint(value); });
  registry.add("trunc", [](double value) { return std::trunc(value); });
  registry.add("floor", [](double value) { return std::floor(value); });
  registry.add("ceil", [](double value) { return std::ceil(value); });
  registry.add("ceiling", [](double value) { return std::ceil(value); });
  registry.add("sign", [](double value) -> double { return (value > 0) - (value < 0); });
  for (const std::string_view name : {"^", "pow", "power"}) registry.add(name, raise_to_power);
  registry.add("width_bucket", find_bucket);
  registry.add("sqrt", get_square_root);
  registry.add("|/", get_square_root);
  registry.add("cbrt", [](double value) { return std::cbrt(value); });
  registry.add("exp", [](double value) {
    return check_range(std::exp(value), std::isinf(value), std::isinf(value));
  });
  registry.add("ln", [](double value) {
    check_logarithm_argument(value);
    return std::log(value);
  });
  registry.add("log", get_decimal_logarithm);
  registry.add("log10", get_decimal_logarithm);
  registry.add_sql("random() float8", "random()");
}

}  // namespace fenceline::dialect
