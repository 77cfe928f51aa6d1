#include "transfer/spreadsheet_format.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <utility>

#include "common/assertion.h"
#include "transfer/value_conversion.h"

namespace fenceline::transfer {
namespace {

/// Includes the apostrophe itself, so that the original text can be recovered.
bool requires_apostrophe(std::string_view text) {
  constexpr std::array<std::string_view, 9> kPrefixes = {
      "=", "+", "-", "@", "\uFF1D", "\uFF0B", "\uFF0D", "\uFF20", "'"};
  const std::string_view stripped = absl::StripLeadingAsciiWhitespace(text);
  return std::ranges::any_of(kPrefixes,
                             [&](std::string_view prefix) { return stripped.starts_with(prefix); });
}

void append_quoted_text(std::string_view text, std::string& output) {
  output += requires_apostrophe(text) ? "\"'" : "\"";
  for (const char character : text) output.append(character == '"' ? 2 : 1, character);
  output += '"';
}

}  // namespace

std::string_view SpreadsheetFormatter::format_record(std::string_view record) {
  const bool is_complete = parse_csv_record(record, {}, fields_).has_value();
  FENCELINE_ASSERT(is_complete && fields_.size() == columns_.size());
  const bool is_header = std::exchange(is_header_, false);
  output_ = is_header ? "\uFEFF" : "";
  for (std::size_t index = 0; index < fields_.size(); ++index) {
    const CsvField& field = fields_[index];
    if (index > 0) output_ += ',';
    const bool is_null = field.text.empty() && !field.is_quoted;
    const TypeId id = columns_[index].type.id;
    // A negative number stays a number, but a spreadsheet would evaluate -Infinity.
    const bool is_text = is_header || is_text_type(id) || id == TypeId::kBpchar ||
                         id == TypeId::kEnum || id == TypeId::kInterval || field.is_quoted ||
                         (field.text.starts_with('-') && !absl::ascii_isdigit(field.text[1]));
    if (is_text && !is_null) {
      append_quoted_text(field.text, output_);
    } else {
      output_ += field.text;
    }
  }
  return output_ += '\n';
}

}  // namespace fenceline::transfer
