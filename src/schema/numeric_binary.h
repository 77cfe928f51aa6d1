#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

/// Converts between the output text of a numeric and PostgreSQL's binary format, which has four
/// 16-bit fields (digit count, weight, sign, scale) and then base-10,000 digits.
namespace fenceline {

void append_numeric_binary(std::string& output, std::string_view text);
/// Writes `unscaled` / 10^`scale` into `kMaxWrittenSize` bytes, and returns the end. `scale` is at
/// most kMaxIntegerPrecision.
char* write_decimal_binary(char* target, std::int64_t unscaled, int scale);
[[nodiscard]] Result<std::string> parse_numeric_binary(std::string_view bytes);

}  // namespace fenceline
