#include "transfer/csv_record.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>

namespace fenceline::transfer {
namespace {

/// Returns the value of a backslash followed by `character`.
char decode_escape(char character) {
  using namespace std::string_view_literals;
  const std::size_t index = "0bfnrtv"sv.find(character);
  return index == std::string_view::npos ? character : "\0\b\f\n\r\t\v"sv[index];
}

/// Moves the text before the first unescaped terminator from `input` to `output`. Returns false if
/// there is no such terminator.
bool consume_until(std::string_view& input, auto is_terminator, bool has_escapes,
                   CsvField& output) {
  while (true) {
    const std::string_view text(input.begin(), std::ranges::find_if(input, [&](char character) {
                                  return is_terminator(character) ||
                                         (has_escapes && character == '\\');
                                }));
    output.text += text;
    input.remove_prefix(text.size());
    if (!input.starts_with('\\')) return !input.empty();
    if (input.size() < 2) return false;
    const char decoded = decode_escape(input[1]);
    output.has_unknown_escape |= absl::ascii_isalnum(decoded) || decoded == '.';
    output.text += decoded;
    input.remove_prefix(2);
  }
}

/// Consumes a field, but not its terminator. Returns false if `input` ends inside the field.
bool consume_field(std::string_view& input, const CsvSyntax& syntax, CsvField& field) {
  const auto is_quote = [](char character) { return character == '"'; };
  const auto is_field_end = [&](char character) {
    return character == syntax.delimiter || character == '\n' ||
           (character == '\r' && !syntax.has_literal_carriage_returns);
  };
  field.text.clear();
  field.has_unknown_escape = false;
  field.is_escaped_null = syntax.has_escapes && input.starts_with(kEscapedNull) &&
                          input.size() > kEscapedNull.size() &&
                          is_field_end(input[kEscapedNull.size()]);
  field.is_quoted = syntax.has_quoting && absl::ConsumePrefix(&input, "\"");
  if (field.is_escaped_null) input.remove_prefix(kEscapedNull.size());
  while (field.is_quoted) {
    if (!consume_until(input, is_quote, syntax.has_escapes, field)) return false;
    input.remove_prefix(1);
    if (!absl::ConsumePrefix(&input, "\"")) break;
    field.text += '"';
  }
  field.has_trailing_text = field.is_quoted && !input.empty() && !is_field_end(input.front());
  return consume_until(input, is_field_end, syntax.has_escapes, field);
}

}  // namespace

std::optional<std::size_t> parse_csv_record(std::string_view lines, const CsvSyntax& syntax,
                                            std::vector<CsvField>& fields) {
  std::string_view input = lines;
  std::size_t field_count = 0;
  do {
    if (field_count == fields.size()) fields.emplace_back();
    if (!consume_field(input, syntax, fields[field_count++])) return std::nullopt;
  } while (absl::ConsumePrefix(&input, std::string_view(&syntax.delimiter, 1)));
  fields.resize(field_count);
  return lines.size() - input.size() + (input.starts_with("\r\n") ? 2 : 1);
}

}  // namespace fenceline::transfer
