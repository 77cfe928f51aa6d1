#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

/// The backslash sequences of E'' strings and of COPY's text format. Each function takes the
/// non-empty text after the backslash, and removes the sequence from it.
namespace fenceline {

/// Reads a control character's letter, an octal or hexadecimal byte, or any other character.
char consume_byte_escape(std::string_view& text);

/// Reads `uXXXX` or `UXXXXXXXX`, and appends the character as UTF-8.
[[nodiscard]] Status consume_unicode_escape(std::string_view& text, std::string& output);

}  // namespace fenceline
