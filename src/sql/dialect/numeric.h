#pragma once

#include <boost/multiprecision/cpp_int.hpp>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"
#include "schema/value.h"
#include "sql/dialect/rounding.h"

namespace fenceline {

/// PostgreSQL's unconstrained `numeric`, without NaN and the infinities: an integer of any size
/// and the number of fraction digits that it shows. Independent of DuckDB.
class Numeric {
 public:
  using Integer = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>,
                                                boost::multiprecision::et_off>;

  /// The scale of a quotient or another inexact result gives at least this many significant digits.
  static constexpr int kMinSignificantDigits = 16;
  static constexpr int kMaxInexactScale = 1000;
  static constexpr int kMaxScale = 16383;
  static constexpr int kMaxIntegerDigits = 131072;

  Numeric() = default;
  /// The value `unscaled` / 10^`scale`. `scale` is not negative.
  explicit Numeric(Integer unscaled, int scale = 0)
      : unscaled_(std::move(unscaled)), scale_(scale) {}

  /// `text` is PostgreSQL's output text, as `normalize_numeric_text` gives it.
  static Numeric from_text(std::string_view text);
  static Integer get_power_of_ten(int exponent);

  std::string to_text() const;
  /// Returns bytes that compare as the values do, whatever their scales.
  std::string to_sort_key() const;

  const Integer& get_unscaled() const { return unscaled_; }
  /// Nothing if it needs more than 128 bits.
  std::optional<Int128> get_narrow_unscaled() const;
  int get_scale() const { return scale_; }
  int get_sign() const { return unscaled_.sign(); }
  /// The power of ten of the leading digit, or 0 for zero.
  int get_exponent() const;
  /// The power of 10,000 of the leading digit in base 10,000, from which PostgreSQL derives scales.
  int get_weight() const { return get_exponent() >> 2; }

  /// A negative `scale` rounds to a power of ten, and gives scale 0.
  Numeric rescale(int scale, RoundingMode mode = RoundingMode::kHalfAwayFromZero) const;
  /// Removes trailing fraction zeros.
  Numeric trim_scale() const;
  /// The value must not be negative.
  Numeric get_square_root(int scale) const;

  Numeric operator-() const { return Numeric(-unscaled_, scale_); }
  friend Numeric operator+(const Numeric& left, const Numeric& right);
  friend Numeric operator-(const Numeric& left, const Numeric& right) { return left + -right; }
  friend Numeric operator*(const Numeric& left, const Numeric& right);
  friend std::weak_ordering operator<=>(const Numeric& left, const Numeric& right) {
    return (left - right).get_sign() <=> 0;
  }
  friend bool operator==(const Numeric& left, const Numeric& right) { return left <=> right == 0; }

 private:
  Integer unscaled_;
  int scale_ = 0;
};

/// Errors: kDivisionByZero.
[[nodiscard]] Result<Numeric> divide_to_scale(const Numeric& dividend, const Numeric& divisor,
                                              int scale, RoundingMode mode);

/// PostgreSQL's `/`, with its result scale. avg is the sum divided by the count.
/// Errors: kDivisionByZero.
[[nodiscard]] Result<Numeric> divide_numerics(const Numeric& dividend, const Numeric& divisor);

}  // namespace fenceline
