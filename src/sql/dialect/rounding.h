#pragma once

#include <cstdint>

namespace fenceline {

enum class RoundingMode : std::uint8_t { kHalfAwayFromZero, kTowardZero, kFloor, kCeiling };

/// Divides two integers of any signed type. `divisor` is positive.
template <typename Integer>
Integer divide_rounding(const Integer& dividend, const Integer& divisor, RoundingMode mode) {
  Integer quotient = dividend / divisor;
  const Integer remainder = dividend - quotient * divisor;
  if (remainder == 0) return quotient;
  const bool is_negative = remainder < 0;
  const Integer magnitude = is_negative ? -remainder : remainder;
  const bool rounds_away =
      mode == RoundingMode::kHalfAwayFromZero
          ? magnitude >= divisor - magnitude
          : mode == (is_negative ? RoundingMode::kFloor : RoundingMode::kCeiling);
  if (rounds_away) quotient += is_negative ? -1 : 1;
  return quotient;
}

}  // namespace fenceline
