#include "sql/query/escape_sequence.h"

#include <unicode/utf16.h>

#include <charconv>
#include <cstdint>
#include <optional>

#include "common/utf8.h"

namespace fenceline {
namespace {

/// Reads a number of `min_digit_count` to `max_digit_count` digits after `prefix`.
std::optional<std::uint32_t> consume_number(std::string_view& text, std::string_view prefix,
                                            int base, int min_digit_count, int max_digit_count) {
  if (!text.starts_with(prefix)) return std::nullopt;
  const std::string_view digits = text.substr(prefix.size(), max_digit_count);
  std::uint32_t value = 0;
  const char* end = std::from_chars(digits.begin(), digits.end(), value, base).ptr;
  if (end - digits.begin() < min_digit_count) return std::nullopt;
  text = {end, text.end()};
  return value;
}

}  // namespace

char consume_byte_escape(std::string_view& text) {
  if (const auto value = consume_number(text, "", 8, 1, 3)) return static_cast<char>(*value);
  if (const auto value = consume_number(text, "x", 16, 1, 2)) return static_cast<char>(*value);
  const char character = text.front();
  text.remove_prefix(1);
  const std::size_t index = std::string_view("bfnrtv").find(character);
  return index == std::string_view::npos ? character : "\b\f\n\r\t\v"[index];
}

Status consume_unicode_escape(std::string_view& text, std::string& output) {
  std::optional<std::uint32_t> code_point = consume_number(text, "u", 16, 4, 4);
  if (!code_point) code_point = consume_number(text, "U", 16, 8, 8);
  if (code_point && U16_IS_LEAD(*code_point)) {
    const auto trail = consume_number(text, "\\u", 16, 4, 4);
    if (trail && U16_IS_TRAIL(*trail)) code_point = U16_GET_SUPPLEMENTARY(*code_point, *trail);
  }
  if (!code_point || !append_code_point(output, *code_point)) {
    return make_error(ErrorCode::kInvalidEscapeSequence, "invalid Unicode escape");
  }
  return {};
}

}  // namespace fenceline
