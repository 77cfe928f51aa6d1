#include "schema/json_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <charconv>
#include <map>

#include "common/allocation_guard.h"
#include "common/utf8.h"
#include "schema/number_text.h"
#include "schema/text_format.h"

namespace fenceline {
namespace {

constexpr std::string_view kWhiteSpace = " \t\n\r";
constexpr std::string_view kEscapedCharacters = "\"\\\b\f\n\r\t";
constexpr std::string_view kEscapeLetters = "\"\\bfnrt";
constexpr std::size_t kCodeUnitDigitCount = 4;

std::unexpected<Error> make_syntax_error() {
  return make_error(ErrorCode::kInvalidTextRepresentation, "invalid input syntax for type json");
}

std::unexpected<Error> make_depth_error() {
  return make_error(ErrorCode::kStatementTooComplex, "JSON is nested more than {} levels deep",
                    kMaxJsonDepth);
}

/// Reads the grammar of RFC 8259. Each `skip` function returns whether its input was valid.
struct JsonScanner {
  std::size_t skip_any_of(std::string_view characters) {
    const std::size_t count = std::min(rest.find_first_not_of(characters), rest.size());
    rest.remove_prefix(count);
    return count;
  }

  bool accept(std::string_view token) {
    skip_any_of(kWhiteSpace);
    return absl::ConsumePrefix(&rest, token);
  }

  bool skip_escape() {
    if (rest.empty()) return false;
    const char letter = rest.front();
    rest.remove_prefix(1);
    if (letter != 'u') return letter == '/' || kEscapeLetters.contains(letter);
    return rest.size() >= kCodeUnitDigitCount &&
           std::ranges::all_of(rest.substr(0, kCodeUnitDigitCount), absl::ascii_isxdigit);
  }

  bool skip_string() {
    if (!accept("\"")) return false;
    while (!rest.empty()) {
      const auto character = static_cast<unsigned char>(rest.front());
      rest.remove_prefix(1);
      if (character == '"') return true;
      if (character < ' ' || (character == '\\' && !skip_escape())) return false;
    }
    return false;
  }

  bool skip_number() {
    const auto skip_digits = [&] { return skip_any_of("0123456789") > 0; };
    absl::ConsumePrefix(&rest, "-");
    if (!absl::ConsumePrefix(&rest, "0") && !skip_digits()) return false;
    if (absl::ConsumePrefix(&rest, ".") && !skip_digits()) return false;
    if (!absl::ConsumePrefix(&rest, "e") && !absl::ConsumePrefix(&rest, "E")) return true;
    return skip_any_of("+-") <= 1 && skip_digits();
  }

  bool skip_value(int depth = 0) {
    const bool is_object = accept("{");
    if (!is_object && !accept("[")) {
      if (rest.starts_with('"')) return skip_string();
      return accept("true") || accept("false") || accept("null") || skip_number();
    }
    is_too_deep = depth == kMaxJsonDepth;
    if (is_too_deep) return false;
    const std::string_view end = is_object ? "}" : "]";
    if (accept(end)) return true;
    do {
      if ((is_object && !(skip_string() && accept(":"))) || !skip_value(depth + 1)) return false;
    } while (accept(","));
    return accept(end);
  }

  /// Skips an array or an object of any depth, and returns that depth. The input is valid.
  int skip_container() {
    int depth = 0;
    int max_depth = 0;
    do {
      rest.remove_prefix(std::min(rest.find_first_of("\"[]{}"), rest.size()));
      if (rest.empty()) break;
      if (rest.front() == '"') {
        skip_string();
        continue;
      }
      depth += rest.front() == '[' || rest.front() == '{' ? 1 : -1;
      max_depth = std::max(max_depth, depth);
      rest.remove_prefix(1);
    } while (depth > 0);
    return max_depth;
  }

  /// The input is valid, but release 3 can have stored it with more than `kMaxJsonDepth` levels.
  std::string_view take_value() {
    skip_any_of(kWhiteSpace);
    const char* start = rest.begin();
    if (rest.starts_with('[') || rest.starts_with('{')) {
      skip_container();
    } else {
      skip_value();
    }
    return {start, rest.begin()};
  }

  std::string_view rest;
  bool is_too_deep = false;
};

Status append_normalized(std::string& output, JsonScanner& input);

/// Follows the opening brace. Shorter keys come first, and the last of equal keys remains.
Status append_normalized_object(std::string& output, JsonScanner& input) {
  std::map<std::pair<std::size_t, std::string>, std::string> members;
  for (std::size_t size = output.size(); !input.accept("}"); input.accept(",")) {
    ASSIGN_OR_RETURN(const std::string key, unquote_json_string(input.take_value()));
    input.accept(":");
    std::string& value = members[{key.size(), key}] = "";
    RETURN_IF_ERROR(append_normalized(value, input));
    RETURN_IF_ERROR(check_batch_size(size += value.size()));
  }
  output += '{';
  for (std::string_view separator; const auto& [key, value] : members) {
    ASSIGN_OR_RETURN(const std::string quoted_key, quote_json_string(key.second));
    output.append(std::exchange(separator, ", ")).append(quoted_key).append(": ").append(value);
  }
  output += '}';
  return {};
}

Status append_normalized(std::string& output, JsonScanner& input) {
  // A number such as 1e131000 is far longer than its input.
  RETURN_IF_ERROR(check_batch_size(output.size()));
  RETURN_IF_ERROR(check_allocation());
  if (input.accept("{")) return append_normalized_object(output, input);
  if (input.accept("[")) {
    output += '[';
    while (!input.accept("]")) {
      if (input.accept(",")) output += ", ";
      RETURN_IF_ERROR(append_normalized(output, input));
    }
    output += ']';
    return {};
  }
  const std::string_view scalar = input.take_value();
  const auto append = [&](std::string_view text) { output += text; };
  if (get_json_kind(scalar) == JsonKind::kNumber)
    return normalize_numeric_text(scalar).transform(append);
  if (scalar.contains('\\'))
    return unquote_json_string(scalar).and_then(quote_json_string).transform(append);
  append(scalar);
  return {};
}

char32_t take_code_unit(std::string_view& text) {
  std::uint16_t unit = 0;
  std::from_chars(text.begin(), text.begin() + kCodeUnitDigitCount, unit, 16);
  text.remove_prefix(kCodeUnitDigitCount);
  return unit;
}

}  // namespace

Status validate_json_text(std::string_view text) {
  RETURN_IF_ERROR(validate_text(text));
  JsonScanner input{text};
  if (input.skip_value() && input.rest.find_first_not_of(kWhiteSpace) == text.npos) return {};
  return input.is_too_deep ? make_depth_error() : make_syntax_error();
}

Status check_json_depth(std::string_view container) {
  if (std::ssize(container) > 2L * kMaxJsonDepth &&
      JsonScanner{container}.skip_container() > kMaxJsonDepth)
    return make_depth_error();
  return {};
}

Result<std::string> normalize_jsonb_text(std::string_view text) {
  RETURN_IF_ERROR(validate_json_text(text));
  std::string output;
  JsonScanner input{text};
  RETURN_IF_ERROR(append_normalized(output, input));
  return output;
}

JsonKind get_json_kind(std::string_view json) {
  switch (json.front()) {
    case '{':
      return JsonKind::kObject;
    case '[':
      return JsonKind::kArray;
    case '"':
      return JsonKind::kString;
    case 'n':
      return JsonKind::kNull;
    case 't':
    case 'f':
      return JsonKind::kBoolean;
    default:
      return JsonKind::kNumber;
  }
}

Result<std::vector<JsonItem>> split_json(std::string_view json) {
  std::vector<JsonItem> items;
  JsonScanner input{json};
  const bool is_object = input.accept("{");
  if (!is_object && !input.accept("[")) return items;
  for (; !input.accept(is_object ? "}" : "]"); input.accept(",")) {
    if (items.size() == items.capacity())
      RETURN_IF_ERROR(check_allocation(2 * items.size() * sizeof(JsonItem)));
    JsonItem& item = items.emplace_back();
    if (is_object) {
      item.key = input.take_value();
      input.accept(":");
    }
    item.value = input.take_value();
  }
  return items;
}

Result<std::string> unquote_json_string(std::string_view json) {
  std::string text;
  std::string_view rest = json.substr(1, json.size() - 2);
  for (std::size_t escape = rest.find('\\'); escape != rest.npos; escape = rest.find('\\')) {
    text += rest.substr(0, escape);
    const char letter = rest[escape + 1];
    rest.remove_prefix(escape + 2);
    if (letter != 'u') {
      text += letter == '/' ? letter : kEscapedCharacters[kEscapeLetters.find(letter)];
      continue;
    }
    char32_t code_point = take_code_unit(rest);
    if (code_point == 0) {
      return make_error(ErrorCode::kUntranslatableCharacter,
                        "unsupported Unicode escape sequence: \\u0000 cannot be converted to text");
    }
    if (U16_IS_LEAD(code_point) && absl::ConsumePrefix(&rest, "\\u")) {
      const char32_t trail = take_code_unit(rest);
      if (U16_IS_TRAIL(trail)) code_point = U16_GET_SUPPLEMENTARY(code_point, trail);
    }
    if (!append_code_point(text, code_point)) return make_syntax_error();
  }
  return text.append(rest);
}

Result<std::string> quote_json_string(std::string_view text) {
  // A control character takes up to 6 bytes.
  std::size_t size = text.size() + 2;
  for (const char character : text) {
    if (kEscapedCharacters.contains(character)) {
      size += 1;
    } else if (static_cast<unsigned char>(character) < ' ') {
      size += 5;
    }
  }
  RETURN_IF_ERROR(check_allocation(size));
  std::string json;
  json.reserve(size);
  json += '"';
  for (const char character : text) {
    if (const std::size_t index = kEscapedCharacters.find(character); index != text.npos) {
      json += {'\\', kEscapeLetters[index]};
    } else if (static_cast<unsigned char>(character) < ' ') {
      json += fmt::format("\\u{:04x}", int{character});
    } else {
      json += character;
    }
  }
  json += '"';
  return json;
}

}  // namespace fenceline
