#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"
#include "schema/value.h"

/// Converts between the output text of a numeric and PostgreSQL's binary format, which has four
/// 16-bit fields (digit count, weight, sign, scale) and then base-10,000 digits.
namespace fenceline {

void append_numeric_binary(std::string& output, std::string_view text);
/// Writes `unscaled` / 10^`scale` into `kMaxWrittenSize` bytes, and returns the end. `scale` is at
/// most kMaxIntegerPrecision.
char* write_decimal_binary(char* target, std::int64_t unscaled, int scale);
/// Returns the value times 10^`scale`. Returns nothing if it needs rounding, exceeds `precision`,
/// is invalid or is unusually long: `parse_numeric_binary` handles those.
std::optional<Int128> read_decimal_binary(std::string_view bytes, int precision, int scale);
/// Returns the text of the value.
[[nodiscard]] Result<std::string> parse_numeric_binary(std::string_view bytes);

}  // namespace fenceline
