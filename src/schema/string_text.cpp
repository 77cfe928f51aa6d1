#include "schema/string_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <utf8_validity.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "common/utf8.h"
#include "schema/number_text.h"
#include "schema/text_format.h"

namespace fenceline {
namespace {

Result<std::string> parse_escaped_bytea(std::string_view text) {
  const auto is_octal = [](char digit) { return digit >= '0' && digit <= '7'; };
  std::string bytes;
  for (std::string_view rest = text; !rest.empty();) {
    std::size_t length = 1;
    char byte = rest[0];
    if (rest.starts_with("\\\\")) {
      length = 2;
    } else if (byte == '\\') {
      length = 4;
      if (rest.size() < length || rest[1] > '3' ||
          !std::ranges::all_of(rest.substr(1, 3), is_octal)) {
        return make_input_syntax_error(TypeId::kBytea, text);
      }
      byte = static_cast<char>((rest[1] - '0') << 6 | (rest[2] - '0') << 3 | (rest[3] - '0'));
    }
    bytes.push_back(byte);
    rest.remove_prefix(length);
  }
  return bytes;
}

/// PostgreSQL keeps the first byte of a "char", and writes one above 127 as an octal escape.
Result<std::string_view> parse_single_byte(std::string_view text) {
  if (!text.empty() && (!absl::ascii_isascii(text[0]) || (text[0] == '\\' && text.size() == 4))) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "type \"char\" supports only unescaped ASCII characters");
  }
  return text.substr(0, 1);
}

}  // namespace

Status validate_text(std::string_view text) {
  if (utf8_range::IsStructurallyValid(text) && !text.contains('\0')) [[likely]]
    return {};
  const std::size_t index = std::min(utf8_range::SpanStructurallyValid(text), text.find('\0'));
  return make_error(ErrorCode::kCharacterNotInRepertoire,
                    "invalid byte sequence for encoding \"UTF8\": {:#04x}",
                    static_cast<unsigned char>(text[index]));
}

Result<std::string_view> parse_string(const DataType& type, std::string_view text) {
  RETURN_IF_ERROR(validate_text(text));
  if (type.id == TypeId::kChar) return parse_single_byte(text);
  if (type.id == TypeId::kName) return truncate_text(text, kMaxNameSize);
  if (type.max_length == 0 || text.size() <= type.max_length) return text;
  const std::size_t size = get_prefix(text, type.max_length).size();
  if (text.find_first_not_of(' ', size) != text.npos) {
    return make_error(ErrorCode::kStringDataRightTruncation, "value too long for type {}", type);
  }
  return text.substr(0, size);
}

void append_bytea_text(std::string& output, std::string_view bytes) {
  output.append("\\x").append(absl::BytesToHexString(bytes));
}

Result<std::string> parse_bytea(std::string_view text) {
  if (!absl::ConsumePrefix(&text, "\\x")) return parse_escaped_bytea(text);
  std::string digits(text);
  std::erase_if(digits, absl::ascii_isspace);
  std::string bytes;
  if (!absl::HexStringToBytes(digits, &bytes)) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "invalid hexadecimal data: expected pairs of hexadecimal digits");
  }
  return bytes;
}

void append_uuid_text(std::string& output, std::string_view bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::array<char, 36> text;
  char* next = text.data();
  for (std::size_t index = 0; index < kUuidSize; ++index) {
    if (index == 4 || index == 6 || index == 8 || index == 10) *next++ = '-';
    const auto byte = static_cast<unsigned char>(bytes[index]);
    *next++ = kDigits[byte >> 4];
    *next++ = kDigits[byte & 15];
  }
  output.append(text.data(), text.size());
}

Result<std::string> parse_uuid(std::string_view text) {
  std::string_view rest = text;
  if (rest.starts_with('{') && rest.ends_with('}')) rest = rest.substr(1, rest.size() - 2);
  // A hyphen may follow any group of four digits but the last.
  std::array<char, 2 * kUuidSize> digits;
  std::size_t digit_count = 0;
  for (; digit_count < digits.size() && rest.size() >= 4; digit_count += 4) {
    std::memcpy(&digits[digit_count], rest.data(), 4);
    rest.remove_prefix(4);
    if (rest.size() > 1) absl::ConsumePrefix(&rest, "-");
  }
  std::string bytes;
  if (digit_count != digits.size() || !rest.empty() ||
      !absl::HexStringToBytes(std::string_view(digits), &bytes)) {
    return make_input_syntax_error(TypeId::kUuid, text);
  }
  return bytes;
}

}  // namespace fenceline
