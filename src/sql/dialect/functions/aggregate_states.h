#pragma once

#include <cmath>

#include "sql/dialect/functions/calendar.h"
#include "sql/dialect/functions/numeric_traits.h"

/// The states of the aggregates that DuckDB lacks or computes with other rounding. Each has `add`,
/// which takes arguments that are not NULL, `merge` and `finish`. They throw `SqlException`.
namespace fenceline::dialect {

/// Throws if `result` is infinite although `left` and `right` are not.
inline void check_sum_overflow(double result, double left = 0, double right = 0) {
  if (std::isinf(result) && !std::isinf(left) && !std::isinf(right)) [[unlikely]]
    throw_error(ErrorCode::kNumericValueOutOfRange, "value out of range: overflow");
}

template <typename T>
T add_checked(const T& left, const T& right) {
  T sum = left + right;
  if constexpr (std::is_floating_point_v<T>) check_sum_overflow(sum, left, right);
  return sum;
}

template <typename T>
struct Sum {
  using Input = T;
  void add(const T& value) { total = total ? add_checked(*total, value) : value; }
  void merge(const Sum& other) {
    if (other.total) add(*other.total);
  }
  std::optional<T> finish() const { return total; }

  std::optional<T> total;
};

/// Only the result can overflow: a window also combines rows that share no frame.
template <>
struct Sum<Interval> {
  using Input = Interval;
  void add(const Interval& value) { merge({value.months, value.days, value.microseconds, true}); }
  void merge(const Sum& other) {
    months += other.months;
    days += other.days;
    microseconds += other.microseconds;
    has_rows |= other.has_rows;
  }
  std::optional<Interval> finish() const {
    return has_rows ? std::optional(make_interval(months, days, microseconds)) : std::nullopt;
  }

  Int128 months = 0;
  Int128 days = 0;
  Int128 microseconds = 0;
  bool has_rows = false;
};

/// The last of equal values wins, as in PostgreSQL.
template <typename T, bool IsMaximum>
struct Extremum {
  using Input = T;
  void add(const T& value) {
    if (!best || (IsMaximum ? is_at_least(value, *best) : is_at_least(*best, value))) best = value;
  }
  static bool is_at_least(const T& left, const T& right) {
    if constexpr (std::is_floating_point_v<T>) {
      if (std::isnan(left)) return true;
    }
    return left >= right;
  }
  void merge(const Extremum& other) {
    if (other.best) add(*other.best);
  }
  std::optional<T> finish() const { return best; }

  std::optional<T> best;
};

/// DuckDB's string_agg returns text that a window frees when one of its threads finishes.
struct Concatenation {
  using Input = std::string_view;
  void add(std::string_view value, std::string_view separator) {
    if (!text) {
      text = value;
      first_separator = separator;
      return;
    }
    check_result_length(text->size() + separator.size() + value.size());
    text->append(separator).append(value);
  }
  void merge(const Concatenation& other) {
    if (other.text) add(*other.text, other.first_separator);
  }
  std::optional<std::string> finish() const { return text; }

  std::optional<std::string> text;
  /// Precedes `text` when it is appended to another state.
  std::string first_separator;
};

struct Dispersion {
  bool is_sample;
  bool is_deviation;
};

template <Dispersion Kind>
struct NumericVariance {
  using Input = Numeric;
  void add(const Numeric& value) { merge({1, value, value * value}); }
  void merge(const NumericVariance& other) {
    count += other.count;
    sum = sum + other.sum;
    square_sum = square_sum + other.square_sum;
  }
  std::optional<Numeric> finish() const {
    if (count <= Kind.is_sample) return std::nullopt;
    const Numeric numerator = Numeric(count) * square_sum - sum * sum;
    if (numerator.get_sign() <= 0) return Numeric();
    const Numeric variance =
        get_or_throw(divide_numerics(numerator, Numeric(count) * Numeric(count - Kind.is_sample)));
    return Kind.is_deviation ? variance.get_square_root(variance.get_scale()) : variance;
  }

  std::int64_t count = 0;
  Numeric sum;
  Numeric square_sum;
};

/// The Youngs-Cramer recurrence, which PostgreSQL also uses.
template <Dispersion Kind>
struct FloatVariance {
  using Input = double;
  void add(double value) {
    count += 1;
    sum = add_checked(sum, value);
    const double deviation = value * count - sum;
    squared_deviations += count > 1 ? deviation * deviation / (count * (count - 1)) : deviation;
    check_sum_overflow(squared_deviations);
  }
  void merge(const FloatVariance& other) {
    if (count > 0 && other.count > 0) {
      const double difference = sum / count - other.sum / other.count;
      squared_deviations += count * other.count * difference * difference / (count + other.count);
    }
    count += other.count;
    sum = add_checked(sum, other.sum);
    squared_deviations += other.squared_deviations;
    check_sum_overflow(squared_deviations);
  }
  std::optional<double> finish() const {
    if (count <= Kind.is_sample) return std::nullopt;
    const double variance = squared_deviations / (count - Kind.is_sample);
    return Kind.is_deviation ? std::sqrt(variance) : variance;
  }

  double count = 0;
  double sum = 0;
  double squared_deviations = 0;
};

/// The same recurrence for pairs.
struct RegressionSums {
  void add(double y, double x) {
    const double previous_count = count++;
    sum_x = add_checked(sum_x, x);
    sum_y = add_checked(sum_y, y);
    const double deviation_x = x * count - sum_x;
    const double deviation_y = y * count - sum_y;
    // The deviations of the first pair are 0, or NaN if a value is not finite.
    const double scale = previous_count > 0 ? 1 / (count * previous_count) : 0;
    xx += deviation_x * deviation_x * scale;
    yy += deviation_y * deviation_y * scale;
    xy += deviation_x * deviation_y * scale;
    check_products();
  }
  void merge(const RegressionSums& other) {
    if (count > 0 && other.count > 0) {
      const double difference_x = sum_x / count - other.sum_x / other.count;
      const double difference_y = sum_y / count - other.sum_y / other.count;
      const double weight = count * other.count / (count + other.count);
      xx += weight * difference_x * difference_x;
      yy += weight * difference_y * difference_y;
      xy += weight * difference_x * difference_y;
    }
    count += other.count;
    sum_x = add_checked(sum_x, other.sum_x);
    sum_y = add_checked(sum_y, other.sum_y);
    xx += other.xx;
    yy += other.yy;
    xy += other.xy;
    check_products();
  }
  /// An infinite input makes them NaN.
  void check_products() const {
    for (const double sum : {xx, yy, xy}) check_sum_overflow(sum);
  }

  double count = 0;
  double sum_x = 0;
  double sum_y = 0;
  /// The sums of the products of the deviations from the means.
  double xx = 0;
  double yy = 0;
  double xy = 0;
};

}  // namespace fenceline::dialect
