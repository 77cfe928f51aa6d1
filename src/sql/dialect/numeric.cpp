#include "sql/dialect/numeric.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include <span>

#include "schema/number_text.h"

namespace fenceline {
namespace {

using Integer = Numeric::Integer;

template <typename T>
T get_power(int exponent) {
  if constexpr (std::is_same_v<T, Int128>) {
    return get_power_of_ten(exponent);
  } else {
    return Numeric::get_power_of_ten(exponent);
  }
}

/// Calls `function` with the unscaled magnitude of `value`, in 128 bits if it fits.
auto visit_magnitude(const Numeric& value, auto function) {
  const std::optional<Int128> narrow = value.get_narrow_unscaled();
  if (!narrow || std::abs(*narrow) >= get_power_of_ten(kMaxNumericPrecision))
    return function(abs(value.get_unscaled()));
  return function(std::abs(*narrow));
}

/// The leading digit in base 10,000.
int get_leading_digit(const Numeric& value, int weight) {
  if (value.get_sign() == 0) return 0;
  const int shift = value.get_scale() + 4 * weight;
  return visit_magnitude(value, [&]<typename T>(const T& magnitude) {
    return static_cast<int>(shift >= 0 ? magnitude / get_power<T>(shift)
                                       : magnitude * get_power<T>(-shift));
  });
}

/// Returns `dividend` * 10^`shift` / `divisor`, if 128 bits suffice. `divisor` is positive.
std::optional<Int128> divide_narrow(const Numeric& dividend, const Numeric& divisor, int shift,
                                    RoundingMode mode) {
  std::optional<Int128> left = dividend.get_narrow_unscaled();
  const std::optional<Int128> right = divisor.get_narrow_unscaled();
  if (!left || !right || shift < 0 || shift > kMaxNumericPrecision ||
      __builtin_mul_overflow(*left, get_power_of_ten(shift), &*left)) {
    return std::nullopt;
  }
  return divide_rounding(*left, *right, mode);
}

}  // namespace

Integer Numeric::get_power_of_ten(int exponent) {
  if (exponent <= kMaxNumericPrecision) return fenceline::get_power_of_ten(exponent);
  return pow(Integer(10), static_cast<unsigned>(exponent));
}

Numeric Numeric::from_text(std::string_view text) {
  Integer unscaled;
  std::uint64_t chunk = 0;
  int chunk_digit_count = 0;
  const auto append_chunk = [&] {
    if (!unscaled.is_zero()) unscaled *= get_power_of_ten(chunk_digit_count);
    unscaled += std::exchange(chunk, 0);
    chunk_digit_count = 0;
  };
  for (const char character : text) {
    if (character < '0') continue;
    chunk = chunk * 10 + static_cast<std::uint64_t>(character - '0');
    if (++chunk_digit_count == kMaxIntegerPrecision) append_chunk();
  }
  append_chunk();
  const std::size_t point = text.find('.');
  return Numeric(text.starts_with('-') ? -unscaled : std::move(unscaled),
                 point == text.npos ? 0 : static_cast<int>(text.size() - point - 1));
}

std::optional<Int128> Numeric::get_narrow_unscaled() const {
  const std::span limbs(unscaled_.backend().limbs(), unscaled_.backend().size());
  static_assert(sizeof(limbs[0]) == sizeof(std::uint64_t));
  if (limbs.size() > 2 || (limbs.size() == 2 && limbs[1] >> 63 != 0)) return std::nullopt;
  const Int128 magnitude = limbs.size() == 2 ? Int128{limbs[1]} << 64 | limbs[0] : Int128{limbs[0]};
  return get_sign() < 0 ? -magnitude : magnitude;
}

std::string Numeric::to_text() const {
  std::string text;
  if (const std::optional<Int128> narrow = get_narrow_unscaled()) {
    append_decimal_text(text, *narrow, scale_);
    return text;
  }
  text = abs(unscaled_).str();
  const auto scale = static_cast<std::size_t>(scale_);
  if (text.size() <= scale) text.insert(0, scale + 1 - text.size(), '0');
  if (scale > 0) text.insert(text.size() - scale, 1, '.');
  return get_sign() < 0 ? "-" + text : text;
}

std::string Numeric::to_sort_key() const {
  // A sign byte, the biased exponent, the significant digits, and a terminator below every digit.
  // A negative value inverts all of it.
  if (get_sign() == 0) return "\x80";
  constexpr std::uint32_t kPositiveBias = 0x81800000;
  const auto prefix = std::byteswap(kPositiveBias + static_cast<std::uint32_t>(get_exponent()));
  std::string key = Numeric(abs(unscaled_)).to_text();
  key.resize(key.find_last_not_of('0') + 1);
  key.insert(0, reinterpret_cast<const char*>(&prefix), sizeof(prefix)).push_back('\0');
  if (get_sign() < 0) std::ranges::transform(key, key.begin(), std::bit_not<char>());
  return key;
}

int Numeric::get_exponent() const {
  if (get_sign() == 0) return 0;
  const auto& backend = unscaled_.backend();
  const auto top_bit =
      (backend.size() - 1) * 64 + std::bit_width(backend.limbs()[backend.size() - 1]) - 1;
  const auto estimate =
      static_cast<int>(static_cast<double>(top_bit) * std::numbers::ln2 / std::numbers::ln10);
  return visit_magnitude(*this, [&]<typename T>(const T& magnitude) {
    return estimate + (magnitude >= get_power<T>(estimate + 1) ? 1 : 0) - scale_;
  });
}

Numeric Numeric::rescale(int scale, RoundingMode mode) const {
  if (scale >= scale_) return Numeric(unscaled_ * get_power_of_ten(scale - scale_), scale);
  if (const std::optional<Int128> narrow = get_narrow_unscaled();
      narrow && scale >= 0 && scale_ - scale <= kMaxNumericPrecision)
    return Numeric(divide_rounding(*narrow, fenceline::get_power_of_ten(scale_ - scale), mode),
                   scale);
  Integer rounded = divide_rounding(unscaled_, get_power_of_ten(scale_ - scale), mode);
  if (scale >= 0) return Numeric(std::move(rounded), scale);
  return Numeric(rounded * get_power_of_ten(-scale));
}

Numeric Numeric::trim_scale() const {
  if (scale_ == 0) return *this;
  const std::string text = to_text();
  return rescale(scale_ - static_cast<int>(text.size() - 1 - text.find_last_not_of('0')));
}

Numeric Numeric::get_square_root(int scale) const {
  const Numeric square = rescale(2 * (scale + 1), RoundingMode::kTowardZero);
  return Numeric(sqrt(square.unscaled_), scale + 1).rescale(scale);
}

Numeric operator+(const Numeric& left, const Numeric& right) {
  if (left.scale_ > right.scale_) return right + left;
  if (left.scale_ < right.scale_) return left.rescale(right.scale_) + right;
  return Numeric(left.unscaled_ + right.unscaled_, left.scale_);
}

Numeric operator*(const Numeric& left, const Numeric& right) {
  return Numeric(left.unscaled_ * right.unscaled_, left.scale_ + right.scale_);
}

Result<Numeric> divide_to_scale(const Numeric& dividend, const Numeric& divisor, int scale,
                                RoundingMode mode) {
  if (divisor.get_sign() == 0) return make_error(ErrorCode::kDivisionByZero, "division by zero");
  if (divisor.get_sign() < 0) return divide_to_scale(-dividend, -divisor, scale, mode);
  const int shift = scale + divisor.get_scale() - dividend.get_scale();
  if (const auto quotient = divide_narrow(dividend, divisor, shift, mode))
    return Numeric(*quotient, scale);
  return Numeric(divide_rounding(
                     dividend.get_unscaled() * Numeric::get_power_of_ten(std::max(shift, 0)),
                     divisor.get_unscaled() * Numeric::get_power_of_ten(std::max(-shift, 0)), mode),
                 scale);
}

Result<Numeric> divide_numerics(const Numeric& dividend, const Numeric& divisor) {
  const int dividend_weight = dividend.get_weight();
  const int divisor_weight = divisor.get_weight();
  int weight = dividend_weight - divisor_weight;
  if (get_leading_digit(dividend, dividend_weight) <= get_leading_digit(divisor, divisor_weight)) {
    --weight;
  }
  const int scale = std::max(
      {Numeric::kMinSignificantDigits - 4 * weight, dividend.get_scale(), divisor.get_scale()});
  return divide_to_scale(dividend, divisor, std::min(scale, Numeric::kMaxInexactScale),
                         RoundingMode::kHalfAwayFromZero);
}

}  // namespace fenceline
