#pragma once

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

void append_integer_text(std::string& output, std::int64_t value);
/// `type` is kSmallint, kInteger, kBigint or kOid.
[[nodiscard]] Result<std::int64_t> parse_integer(TypeId type, std::string_view text);

/// Appends the shortest text that reads back exactly. `type` is kReal or kDouble.
void append_float_text(std::string& output, TypeId type, double value);
[[nodiscard]] Result<double> parse_float(TypeId type, std::string_view text);

/// Appends `unscaled` / 10^`scale` with `scale` fraction digits.
void append_decimal_text(std::string& output, Int128 unscaled, int scale);
/// Returns the value times 10^scale, rounded half away from zero.
[[nodiscard]] Result<Int128> parse_decimal(std::string_view text, int precision, int scale);
/// Returns the output text of the unconstrained numeric that `text` denotes.
[[nodiscard]] Result<std::string> normalize_numeric_text(std::string_view text);

}  // namespace fenceline
