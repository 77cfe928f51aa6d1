// Functions on text. As in the C collation, only ASCII letters have a case.

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "common/utf8.h"
#include "sql/dialect/functions/function_registry.h"
#include "sql/query/lexer.h"

namespace fenceline::dialect {
namespace {

using Text = std::string_view;
using Integer = std::int32_t;

/// Takes linear time, unlike `Text::find`.
std::size_t find_substring(Text text, Text substring) {
  if (substring.empty()) return 0;
  // The sanitizers check all of `text` at each call of memmem, which makes splitting it quadratic.
  if (substring.size() == 1) return text.find(substring.front());
  const auto* match = static_cast<const char*>(
      memmem(text.data(), text.size(), substring.data(), substring.size()));
  return match == nullptr ? Text::npos : static_cast<std::size_t>(match - text.data());
}

Text remove_characters(Text text, std::int64_t character_count) {
  return text.substr(get_prefix(text, character_count).size());
}

Text get_suffix(Text text, Integer start) {
  return remove_characters(text, std::int64_t{start} - 1);
}

Text get_substring(Text text, Integer start, Integer length) {
  if (length < 0) throw_error(ErrorCode::kSubstringError, "negative substring length not allowed");
  return get_suffix(get_prefix(text, std::int64_t{start} + length - 1), start);
}

std::string overlay_text(Text text, Text replacement, Integer start, Integer length) {
  return fmt::format("{}{}{}", get_substring(text, 1, std::max(start, 0) - 1), replacement,
                     remove_characters(text, std::int64_t{start} + length - 1));
}

Integer find_position(Text text, Text substring) {
  const std::size_t offset = find_substring(text, substring);
  return offset == Text::npos ? 0
                              : static_cast<Integer>(count_characters(text.substr(0, offset))) + 1;
}

Text trim_left(Text text, Text characters) {
  while (!text.empty() && characters.contains(get_prefix(text, 1))) {
    check_statement_limits();
    take_character(text);
  }
  return text;
}

Text trim_right(Text text, Text characters) {
  while (!text.empty()) {
    check_statement_limits();
    std::size_t start = text.size() - 1;
    while (is_continuation_byte(text[start])) --start;
    if (!characters.contains(text.substr(start))) break;
    text = text.substr(0, start);
  }
  return text;
}

Text trim_both(Text text, Text characters) {
  return trim_left(trim_right(text, characters), characters);
}

std::string repeat_text(Text text, std::int64_t count) {
  const std::size_t length = text.size() * std::max<std::int64_t>(count, 0);
  check_result_length(length);
  // The callers copy the result up to twice.
  AllocationGuard* const guard = AllocationGuard::get_current();
  if (guard != nullptr && !guard->can_allocate(3 * length)) throw_error(guard->get_error());
  std::string output;
  output.reserve(length);
  for (; count > 0 && !text.empty(); --count) output += text;
  return output;
}

template <bool IsLeft>
std::string pad_text(Text text, Integer length, Text filler) {
  const std::int64_t missing_count = length - count_characters(text);
  if (missing_count <= 0 || filler.empty()) return std::string(get_prefix(text, length));
  const std::string repeated = repeat_text(filler, missing_count / count_characters(filler) + 1);
  const Text padding = get_prefix(repeated, missing_count);
  return fmt::format("{}{}", IsLeft ? padding : text, IsLeft ? text : padding);
}

std::string replace_text(Text text, Text pattern, Text replacement) {
  if (pattern.empty()) return std::string(text);
  std::string output;
  for (std::size_t offset; (offset = find_substring(text, pattern)) != Text::npos;) {
    check_result_length(output.append(text.substr(0, offset)).append(replacement).size());
    text.remove_prefix(offset + pattern.size());
  }
  return output.append(text);
}

std::string translate_characters(Text text, Text from, Text to) {
  std::string output;
  while (!text.empty()) {
    const Text character = take_character(text);
    check_statement_limits();
    const Integer position = find_position(from, character);
    output += position == 0 ? character : get_substring(to, position, 1);
  }
  return output;
}

std::string reverse_text(Text text) {
  std::string output(text.size(), '\0');
  while (!text.empty()) {
    const Text character = take_character(text);
    character.copy(output.data() + text.size(), character.size());
  }
  return output;
}

std::string capitalize_words(Text text) {
  std::string output;
  for (const char character : text) {
    const bool is_in_word = !output.empty() && absl::ascii_isalnum(output.back());
    output += is_in_word ? absl::ascii_tolower(character) : absl::ascii_toupper(character);
  }
  return output;
}

Array<Text> split_text(Text text, std::optional<Text> delimiter) {
  Array<Text> parts;
  if (!delimiter) {
    check_element_count(count_characters(text));
    while (!text.empty()) parts.emplace_back(take_character(text));
  } else if (delimiter->empty() && !text.empty()) {
    parts.emplace_back(text);
  } else if (!text.empty()) {
    for (std::size_t offset; (offset = find_substring(text, *delimiter)) != Text::npos;) {
      parts.emplace_back(text.substr(0, offset));
      check_element_count(parts.size());
      text.remove_prefix(offset + delimiter->size());
    }
    parts.emplace_back(text);
  }
  return parts;
}

Text get_part(Text text, Text delimiter, Integer number) {
  if (number == 0) {
    throw_error(ErrorCode::kInvalidParameterValue, "field position must not be zero");
  }
  const Array<Text> parts = split_text(text, delimiter);
  const std::int64_t index = number > 0 ? number - 1 : std::ssize(parts) + number;
  return index >= 0 && index < std::ssize(parts) ? *parts[index] : "";
}

std::string join_texts(const Array<Text>& texts, Text separator, std::optional<Text> null_text) {
  std::string output;
  bool is_first = true;
  for (const std::optional<Text>& text : texts) {
    if (!text && !null_text) continue;
    if (!std::exchange(is_first, false)) output += separator;
    check_result_length(output.append(text ? *text : *null_text).size());
  }
  return output;
}

std::string quote_literal(Text text) {
  return fmt::format("{}'{}'", text.contains('\\') ? "E" : "",
                     absl::StrReplaceAll(text, {{"'", "''"}, {"\\", "\\\\"}}));
}

std::string quote_nullable(std::optional<Text> text) {
  return text ? quote_literal(*text) : "NULL";
}

std::optional<Integer> consume_integer(Text& text) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc()) return std::nullopt;
  text = {end, text.end()};
  return value;
}

/// Formats the `[position$][-][width]type` at the start of `pattern`.
std::string format_argument(Text& pattern, const Array<Text>& arguments, std::int64_t& index) {
  Text after_number = pattern;
  if (const auto position = consume_integer(after_number);
      position && after_number.starts_with('$')) {
    index = std::int64_t{*position} - 1;
    pattern = after_number.substr(1);
  }
  const bool is_left_aligned = absl::ConsumePrefix(&pattern, "-");
  const Integer width = consume_integer(pattern).value_or(0);
  const Text type = take_character(pattern);
  if (type == "*")
    throw_error(ErrorCode::kFeatureNotSupported, "format() width * is not supported");
  if (type != "s" && type != "I" && type != "L") {
    throw_error(ErrorCode::kInvalidParameterValue, "unrecognized format() type specifier \"{}\"",
                type);
  }
  if (index < 0 || index >= std::ssize(arguments)) {
    throw_error(ErrorCode::kInvalidParameterValue, "too few arguments for format()");
  }
  const std::optional<Text>& argument = arguments[index++];
  if (type == "I" && !argument) {
    throw_error(ErrorCode::kNullValueNotAllowed,
                "null values cannot be formatted as an SQL identifier");
  }
  std::string text = type == "L"   ? quote_nullable(argument)
                     : type == "I" ? quote_identifier(*argument)
                                   : std::string(argument.value_or(""));
  if (count_characters(text) >= width) return text;
  return is_left_aligned ? pad_text<false>(text, width, " ") : pad_text<true>(text, width, " ");
}

std::string format_arguments(Text pattern, const Array<Text>& arguments) {
  std::string output;
  std::int64_t index = 0;
  while (!pattern.empty()) {
    const Text character = take_character(pattern);
    if (character != "%" || absl::ConsumePrefix(&pattern, "%")) {
      output += character;
    } else {
      check_result_length(output.append(format_argument(pattern, arguments, index)).size());
    }
  }
  return output;
}

std::string encode_character(Integer code_point) {
  std::string output;
  if (!append_code_point(output, static_cast<char32_t>(code_point))) {
    throw_error(
        code_point < 0 ? ErrorCode::kInvalidParameterValue : ErrorCode::kProgramLimitExceeded,
        "requested character not valid for encoding: {}", code_point);
  }
  return output;
}

void add_substring_functions(FunctionRegistry& registry) {
  for (const Text name : {"substr", "substring"}) {
    registry.add(name, get_suffix);
    registry.add(name, get_substring);
  }
  registry.add("left", [](Text text, Integer count) {
    return get_prefix(text, count < 0 ? count_characters(text) + count : count);
  });
  registry.add("right", [](Text text, Integer count) {
    return remove_characters(text, (count < 0 ? 0 : count_characters(text)) - count);
  });
  registry.add("ltrim", trim_left);
  registry.add("rtrim", trim_right);
  registry.add("btrim", trim_both);
  registry.add("ltrim", [](Text text) { return trim_left(text, " "); });
  registry.add("rtrim", [](Text text) { return trim_right(text, " "); });
  registry.add("btrim", [](Text text) { return trim_both(text, " "); });
  registry.add("strpos", find_position);
  registry.add("position", find_position);
  registry.add("split_part", get_part);
  registry.add("string_to_array", split_text);
  registry.add("string_to_table", split_text);
  registry.add_sql("starts_with(text, text) bool", "starts_with({0}, {1})");
  registry.add_sql("^@(text, text) bool", "starts_with({0}, {1})");
  registry.add_internal("pg_truncate_text",
                        [](Text text, Integer count) { return get_prefix(text, count); });
}

void add_building_functions(FunctionRegistry& registry) {
  registry.add("||", [](Text left, Text right) { return std::string(left).append(right); });
  registry.add("repeat", [](Text text, Integer count) { return repeat_text(text, count); });
  registry.add("lpad", pad_text<true>);
  registry.add("rpad", pad_text<false>);
  registry.add("lpad", [](Text text, Integer length) { return pad_text<true>(text, length, " "); });
  registry.add("rpad",
               [](Text text, Integer length) { return pad_text<false>(text, length, " "); });
  registry.add("overlay", overlay_text);
  registry.add("overlay", [](Text text, Text replacement, Integer start) {
    return overlay_text(text, replacement, start,
                        static_cast<Integer>(count_characters(replacement)));
  });
  registry.add("replace", replace_text);
  registry.add("translate", translate_characters);
  registry.add("reverse", reverse_text);
  registry.add("quote_literal", quote_literal);
  registry.add("quote_nullable", quote_nullable);
  registry.add("quote_ident", [](Text name) { return quote_identifier(name); });
  registry.add_internal("pg_join", join_texts);
  registry.add_internal("pg_format", format_arguments);
}

}  // namespace

void add_string_functions(FunctionRegistry& registry) {
  // Makes `text` comparable with a char(length). Unlike a cast, it truncates only spaces.
  registry.add(".set_padding", [](std::string_view text, std::int32_t length) {
    text = text.substr(0, text.find_last_not_of(' ') + 1);
    const auto space_count =
        static_cast<std::size_t>(std::max<std::int64_t>(length - count_characters(text), 0));
    check_result_length(space_count);
    return std::string(text).append(space_count, ' ');
  });
  add_substring_functions(registry);
  add_building_functions(registry);
  for (const Text name : {"length", "char_length", "character_length"}) {
    registry.add(name, [](Text text) { return static_cast<Integer>(count_characters(text)); });
  }
  registry.add("octet_length", [](Text text) { return static_cast<Integer>(text.size()); });
  registry.add("bit_length", [](Text text) { return static_cast<Integer>(text.size() * 8); });
  registry.add("lower", [](Text text) { return absl::AsciiStrToLower(text); });
  registry.add("upper", [](Text text) { return absl::AsciiStrToUpper(text); });
  registry.add("initcap", capitalize_words);
  registry.add("chr", encode_character);
  registry.add_sql("ascii(text) int4", "ascii({0})");
}

}  // namespace fenceline::dialect
