#pragma once

#include <array>
#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"
#include "schema/data_type.h"
#include "schema/value.h"

/// The text of integers, floating-point numbers and numerics.
namespace fenceline {

/// `exponent` is at most kMaxNumericPrecision.
Int128 get_power_of_ten(int exponent);

/// The 22P02 error of `text` for `type`.
std::unexpected<Error> make_input_syntax_error(TypeId type, std::string_view text);

/// The `write` functions need this many bytes at `target`, and return the end of what they wrote.
inline constexpr std::size_t kMaxWrittenSize = 48;

/// Appends what `write(target)` writes.
void append_written(std::string& output, auto write) {
  std::array<char, kMaxWrittenSize> buffer;
  output.append(buffer.data(), static_cast<std::size_t>(write(buffer.data()) - buffer.data()));
}

inline char* write_integer_text(char* target, std::int64_t value) {
  constexpr std::size_t kMaxSize = 20;
  return std::to_chars(target, target + kMaxSize, value).ptr;
}
/// `type` is kSmallint, kInteger, kBigint or kOid.
[[nodiscard]] Result<std::int64_t> parse_integer(TypeId type, std::string_view text);

/// Appends the shortest text that reads back exactly. `type` is kReal or kDouble.
void append_float_text(std::string& output, TypeId type, double value);
[[nodiscard]] Result<double> parse_float(TypeId type, std::string_view text);

/// Writes `unscaled` / 10^`scale` with `scale` fraction digits, at most kMaxNumericPrecision.
char* write_decimal_text(char* target, Int128 unscaled, int scale);
/// Appends the same text, for any `scale` that is not negative.
void append_decimal_text(std::string& output, Int128 unscaled, int scale);
/// Returns the value times 10^scale, rounded half away from zero.
[[nodiscard]] Result<Int128> parse_decimal(std::string_view text, int precision, int scale);
/// Returns the output text of the unconstrained numeric that `text` denotes.
[[nodiscard]] Result<std::string> normalize_numeric_text(std::string_view text);

}  // namespace fenceline
