// Roots, powers and logarithms of numerics. Each result is rounded to the scale that PostgreSQL
// derives from an estimate of its magnitude.

#include <algorithm>
#include <boost/multiprecision/cpp_bin_float.hpp>
#include <cmath>
#include <numbers>

#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/functions/numeric_traits.h"
#include "sql/dialect/functions/range_checks.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

using Number = const Numeric&;

/// Irrational results are computed with twice the digits that arguments and results may have.
constexpr int kMaxDigits = 150;
using Real =
    boost::multiprecision::number<boost::multiprecision::cpp_bin_float<2 * kMaxDigits + 20>,
                                  boost::multiprecision::et_off>;

/// The bound on the bits of an integer power that is computed exactly.
constexpr double kMaxExactPowerBits = 1 << 19;

void check_digit_count(double digit_count) {
  if (digit_count <= kMaxDigits) return;
  throw_unsupported(fmt::format("an inexact numeric function of more than {} digits", kMaxDigits));
}

Real to_real(Number value) {
  check_digit_count(value.get_exponent() + value.get_scale());
  return Real(value.get_unscaled()) / Real(Numeric::get_power_of_ten(value.get_scale()));
}

int choose_scale(int result_exponent, int argument_scale) {
  return std::min(std::max(Numeric::kMinSignificantDigits - result_exponent, argument_scale),
                  Numeric::kMaxInexactScale);
}

Numeric round_real(const Real& value, int scale) {
  const Real unscaled = value * Real(Numeric::get_power_of_ten(scale));
  if (unscaled != 0) check_digit_count(ilogb(unscaled) * std::numbers::ln2 * std::numbers::log10e);
  // The nudge, far below the last digit, rounds an exact half that binary cannot hold upward.
  return Numeric(Numeric::Integer(round(unscaled + ldexp(unscaled, -6 * kMaxDigits))), scale);
}

Real get_logarithm(Number value) {
  check_logarithm_argument(value.get_sign());
  return log(to_real(value));
}

/// Estimates the power of ten of the natural logarithm of the positive `value`.
int estimate_logarithm_exponent(Number value) {
  if (value >= Numeric(9, 1) && value <= Numeric(11, 1)) return (value - Numeric(1)).get_exponent();
  // PostgreSQL looks at the two leading digits in base 10,000.
  const Numeric leading = value.rescale(4 - 4 * value.get_weight(), RoundingMode::kTowardZero);
  return static_cast<int>(
      std::log10(std::abs(log(to_real(leading.trim_scale())).convert_to<double>())));
}

Numeric get_square_root(Number value) {
  check_square_root_argument(value.get_sign());
  return value.get_square_root(choose_scale(value.get_weight() * 2 + 1, value.get_scale()));
}

/// The scale of the result derives from `exponent_estimate`.
Numeric get_exponential(const Real& exponent, const Real& exponent_estimate, int argument_scale) {
  constexpr double kMaxExponent = 6000;
  if (exponent >= kMaxExponent) throw_numeric_overflow();
  if (exponent <= -kMaxExponent) return Numeric(0, Numeric::kMaxInexactScale);
  // PostgreSQL rounds log10(e) to 15 digits, which decides the scale of a power of ten.
  constexpr double kRoundedLog10E = 0.434294481903252;  // NOLINT(modernize-use-std-numbers)
  const auto result_exponent =
      static_cast<int>(exponent_estimate.convert_to<double>() * kRoundedLog10E);
  return round_real(exp(exponent), choose_scale(result_exponent, argument_scale));
}

Numeric get_natural_logarithm(Number value) {
  const Real logarithm = get_logarithm(value);
  return round_real(logarithm, choose_scale(estimate_logarithm_exponent(value), value.get_scale()));
}

Numeric get_logarithm_to_base(Number base, Number value) {
  const Real divisor = get_logarithm(base);
  const Real dividend = get_logarithm(value);
  check_divisor(divisor);
  const int exponent = estimate_logarithm_exponent(value) - estimate_logarithm_exponent(base);
  return round_real(dividend / divisor,
                    choose_scale(exponent, std::max(base.get_scale(), value.get_scale())));
}

Numeric raise_to_integer_power(Number base, std::int32_t exponent, int argument_scale) {
  const Numeric factor = base.trim_scale();
  const Real magnitude = abs(to_real(factor));
  // Through double, so that a power of ten has an exact logarithm.
  const double result_exponent =
      magnitude == 0 ? 0 : exponent * log10(magnitude).convert_to<double>();
  if (result_exponent > Numeric::kMaxIntegerDigits) throw_numeric_overflow();
  if (result_exponent + 1 < -Numeric::kMaxInexactScale)
    return Numeric(0, Numeric::kMaxInexactScale);
  const int scale = choose_scale(static_cast<int>(result_exponent), argument_scale);

  const double count = std::abs(static_cast<double>(exponent));
  const auto factor_bits = static_cast<double>(msb(abs(factor.get_unscaled()) + 1));
  if (count * (factor_bits + factor.get_scale()) > kMaxExactPowerBits) {
    return round_real(pow(to_real(factor), exponent), scale);
  }
  const Numeric power(pow(factor.get_unscaled(), static_cast<unsigned>(count)),
                      factor.get_scale() * static_cast<int>(count));
  if (exponent >= 0) return power.rescale(scale);
  return get_or_throw(divide_to_scale(Numeric(1), power, scale, RoundingMode::kHalfAwayFromZero));
}

Numeric raise_to_power(Number base, Number exponent) {
  const Numeric integer = exponent.rescale(0);
  check_power_arguments(base.get_sign(), exponent.get_sign(), integer == exponent);
  const int argument_scale = std::max(base.get_scale(), exponent.get_scale());
  if (integer == exponent && abs(integer.get_unscaled() * 2 + 1) < Int128{1} << 32) {
    return raise_to_integer_power(base, integer.get_unscaled().convert_to<std::int32_t>(),
                                  argument_scale);
  }
  if (base.get_sign() == 0) return Numeric(0, Numeric::kMinSignificantDigits);
  const Numeric magnitude = base.get_sign() < 0 ? -base : base;
  const Real logarithm = get_logarithm(magnitude);
  // PostgreSQL estimates the result from about 8 significant digits of the logarithm.
  const int estimate_scale = std::max(8 - estimate_logarithm_exponent(magnitude), 0);
  const Numeric estimate =
      (round_real(logarithm, estimate_scale) * exponent).rescale(estimate_scale);
  const Numeric power =
      get_exponential(logarithm * to_real(exponent), to_real(estimate), argument_scale);
  return base.get_sign() < 0 && integer.get_unscaled() % 2 != 0 ? -power : power;
}

}  // namespace

void add_numeric_power_functions(FunctionRegistry& registry) {
  registry.add("sqrt", get_square_root);
  registry.add("exp", [](Number value) {
    const Real exponent = to_real(value);
    return get_exponential(exponent, exponent, value.get_scale());
  });
  registry.add("ln", get_natural_logarithm);
  registry.add("log", get_logarithm_to_base);
  for (const std::string_view name : {"log", "log10"}) {
    registry.add(name, [](Number value) { return get_logarithm_to_base(Numeric(10), value); });
  }
  for (const std::string_view name : {"^", "pow", "power"}) registry.add(name, raise_to_power);
}

}  // namespace fenceline::dialect
