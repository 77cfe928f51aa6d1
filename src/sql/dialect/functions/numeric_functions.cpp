#include <algorithm>
#include <limits>

#include "schema/number_text.h"
#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/functions/numeric_traits.h"
#include "sql/dialect/functions/range_checks.h"

namespace fenceline::dialect {
namespace {

using enum RoundingMode;
using Number = const Numeric&;

Numeric divide_truncating(Number dividend, Number divisor) {
  return get_or_throw(divide_to_scale(dividend, divisor, 0, kTowardZero));
}

Numeric get_remainder(Number dividend, Number divisor) {
  return dividend - divide_truncating(dividend, divisor) * divisor;
}

Numeric get_absolute_value(Number value) { return value.get_sign() < 0 ? -value : value; }

template <RoundingMode Mode>
Numeric round_to_scale(Number value, std::int32_t scale) {
  return value.rescale(std::clamp(scale, -Numeric::kMaxIntegerDigits - 1, Numeric::kMaxScale),
                       Mode);
}

template <RoundingMode Mode>
Numeric round_to_integer(Number value) {
  return value.rescale(0, Mode);
}

template <typename T>
T convert_to_integer(Number value) {
  return narrow_integer<T>(value.rescale(0).get_unscaled());
}

template <typename Float>
Numeric convert_float(Float value) {
  const std::string text = fmt::format("{:.{}g}", value, std::numeric_limits<Float>::digits10);
  return Numeric::from_text(get_or_throw(normalize_numeric_text(text)));
}

std::int32_t find_bucket(Number value, Number low, Number high, std::int32_t bucket_count) {
  if (bucket_count <= 0 || low == high) {
    throw_error(ErrorCode::kInvalidArgumentForWidthBucket,
                "count must be greater than zero, and lower bound cannot equal upper bound");
  }
  const Numeric index =
      get_or_throw(divide_to_scale((value - low) * Numeric(bucket_count), high - low, 0, kFloor));
  return narrow_integer<std::int32_t>(
      std::clamp<Numeric::Integer>(index.get_unscaled(), -1, bucket_count) + 1);
}

Array<Numeric> generate_numerics(Number start, Number stop, Number step) {
  std::size_t byte_count = 0;
  return generate_series<Numeric>(start, stop, step.get_sign(), [&](Number value) {
    check_result_length(byte_count += value.get_unscaled().backend().size() * sizeof(Int128));
    return value + step;
  });
}

/// Removes fraction digits, which are all zero, from the text of a decimal.
std::string_view shorten_fraction(std::string_view text, std::int32_t scale) {
  const std::size_t point = text.find('.');
  if (point == text.npos) return text;
  std::size_t length = std::max(point + 1 + scale, text.find_last_not_of('0') + 1);
  return text.substr(0, length == point + 1 ? point : length);
}

}  // namespace

void add_numeric_functions(FunctionRegistry& registry) {
  registry.add("+", [](Number left, Number right) { return left + right; });
  registry.add("-", [](Number left, Number right) { return left - right; });
  registry.add("*", [](Number left, Number right) {
    const Numeric product = left * right;
    return product.get_scale() > Numeric::kMaxScale ? product.rescale(Numeric::kMaxScale) : product;
  });
  registry.add(
      "/", [](Number left, Number right) { return get_or_throw(divide_numerics(left, right)); });
  registry.add("%", get_remainder);
  registry.add("mod", get_remainder);
  registry.add("div", divide_truncating);
  registry.add_sql("+(numeric) numeric", "coalesce({0})");
  registry.add("-", [](Number value) { return -value; });
  registry.add("abs", get_absolute_value);
  registry.add("@", get_absolute_value);
  registry.add("sign", [](Number value) { return Numeric(value.get_sign()); });
  registry.add("round", round_to_scale<kHalfAwayFromZero>);
  registry.add("trunc", round_to_scale<kTowardZero>);
  registry.add("round", round_to_integer<kHalfAwayFromZero>);
  registry.add("trunc", round_to_integer<kTowardZero>);
  registry.add("floor", round_to_integer<kFloor>);
  registry.add("ceil", round_to_integer<kCeiling>);
  registry.add("ceiling", round_to_integer<kCeiling>);
  registry.add("scale", [](Number value) { return value.get_scale(); });
  registry.add("min_scale", [](Number value) { return value.trim_scale().get_scale(); });
  registry.add("trim_scale", [](Number value) { return value.trim_scale(); });
  registry.add("width_bucket", find_bucket);
  registry.add("generate_series", generate_numerics);
  registry.add("generate_series", [](Number start, Number stop) {
    return generate_numerics(start, stop, Numeric(1));
  });
  registry.add("cast", convert_to_integer<std::int16_t>);
  registry.add("cast", convert_to_integer<std::int32_t>);
  registry.add("cast", convert_to_integer<std::int64_t>);
  registry.add("cast", convert_float<float>);
  registry.add("cast", convert_float<double>);
  registry.add_internal("pg_numeric_key", [](Number value) { return Bytea{value.to_sort_key()}; });
  registry.add_internal("pg_shorten_fraction", shorten_fraction);
}

}  // namespace fenceline::dialect
