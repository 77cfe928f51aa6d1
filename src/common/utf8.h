#pragma once

#include <unicode/utf8.h>

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

/// Character arithmetic on valid UTF-8.
namespace fenceline {

inline bool is_continuation_byte(char byte) { return U8_IS_TRAIL(byte); }

inline std::int64_t count_characters(std::string_view text) {
  return std::ssize(text) - std::ranges::count_if(text, is_continuation_byte);
}

/// Returns the first `character_count` characters, or all of them.
inline std::string_view get_prefix(std::string_view text, std::int64_t character_count) {
  std::size_t length = 0;
  while (length < text.size() && (is_continuation_byte(text[length]) || character_count-- > 0)) {
    ++length;
  }
  return text.substr(0, length);
}

/// Returns the longest prefix of whole characters that has at most `max_size` bytes.
inline std::string_view truncate_text(std::string_view text, std::size_t max_size) {
  while (max_size > 0 && max_size < text.size() && is_continuation_byte(text[max_size])) --max_size;
  return text.substr(0, max_size);
}

/// Removes and returns the first character.
inline std::string_view take_character(std::string_view& text) {
  const std::string_view character = get_prefix(text, 1);
  text.remove_prefix(character.size());
  return character;
}

/// Returns false for zero, a surrogate or a value beyond Unicode.
inline bool append_code_point(std::string& output, char32_t code_point) {
  if (code_point == 0 || code_point > 0x10FFFF || U_IS_SURROGATE(code_point)) return false;
  std::size_t length = output.size();
  output.resize(length + U8_LENGTH(code_point));
  U8_APPEND_UNSAFE(output, length, code_point);
  return true;
}

}  // namespace fenceline
