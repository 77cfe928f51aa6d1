#include "transfer/csv_titles.h"

#include <algorithm>
#include <ranges>

#include "transfer/value_conversion.h"

namespace fenceline::transfer {
namespace {

/// The number of rows with which a padded text is compared.
constexpr std::size_t kSampleRowCount = 1000;
/// More padded texts than this are not taken for titles.
constexpr std::size_t kMaxPaddedTextCount = 5;

enum class FieldKind : std::uint8_t {
  /// Words in a column whose type has none, such as `Total` or `Q1:`.
  kLabel,
  /// A valid value of a column that is not text.
  kTypedValue,
  kOther,
};

enum class LineKind : std::uint8_t {
  kTitle,
  /// A caption that is also a complete row with one value, such as `Customers,,`.
  kPaddedText,
  /// May be a row, or a title such as `Account:,12345,` or `Account,12345`.
  kCaption,
  kRow,
};

FieldKind classify_field(std::string_view text, const TableColumn* column) {
  if (column == nullptr || is_string_type(get_scalar_id(column->type))) return FieldKind::kOther;
  if (text.ends_with(':')) return FieldKind::kLabel;
  if (is_valid_in_any_notation(column->type, text)) return FieldKind::kTypedValue;
  return is_prose_for_type(column->type, text) ? FieldKind::kLabel : FieldKind::kOther;
}

std::size_t count_values(const CsvRecord& record) {
  return record.fields.size() - std::ranges::count_if(record.fields, is_blank);
}

/// Whether a NOT NULL column that has no empty value is blank in `record`.
bool lacks_required_value(const CsvRecord& record, std::span<const TableColumn* const> columns) {
  return std::ranges::any_of(std::views::zip(record.fields, columns), [](const auto& entry) {
    const auto& [field, column] = entry;
    return column != nullptr && !column->is_nullable &&
           !is_string_type(get_scalar_id(column->type)) && is_blank(field);
  });
}

/// `columns` has the column, or null, for each name of `header` up to the last known one.
LineKind classify_line(const CsvRecord& record, const CsvHeader& header,
                       std::span<const TableColumn* const> columns, const ImportOptions& options) {
  if (count_values(record) + std::ranges::count(columns, nullptr) >= columns.size())
    return LineKind::kRow;
  std::vector<FieldKind> kinds;
  for (const auto& [field, column] : std::views::zip(record.fields, columns)) {
    if (!is_blank(field) && field.text != options.null_text)
      kinds.push_back(classify_field(field.text, column));
  }
  if (kinds.empty() || kinds.front() == FieldKind::kLabel) return LineKind::kTitle;
  const bool has_typed_value = std::ranges::contains(kinds, FieldKind::kTypedValue);
  const bool has_label = std::ranges::contains(kinds, FieldKind::kLabel);
  const bool has_colon = std::ranges::find_if_not(record.fields, is_blank)->text.ends_with(':');
  if (record.fields.size() < columns.size()) {
    // A space follows a comma of a sentence, as in `January 31, 2026`.
    const bool is_sentence = !header.has_padding && record.fields.back().text.starts_with(' ');
    const bool is_one_text = record.fields.size() == 1 || (kinds.size() == 1 && !has_typed_value);
    if (has_label || has_colon || is_sentence || is_one_text) return LineKind::kTitle;
    const bool is_key_and_value = record.fields.size() == 2 && kinds.front() == FieldKind::kOther;
    return is_key_and_value || !has_typed_value ? LineKind::kCaption : LineKind::kRow;
  }
  if (has_typed_value && !has_colon) return LineKind::kRow;
  if (has_label) return LineKind::kTitle;
  if (kinds.size() == 1)
    return lacks_required_value(record, columns) ? LineKind::kTitle : LineKind::kPaddedText;
  return has_colon ? LineKind::kCaption : LineKind::kRow;
}

/// Whether `reader` has rows, and each of the first ones has several values.
bool has_only_rows_with_several_values(CsvReader& reader) {
  std::size_t row_count = 0;
  for (CsvRecord record;
       row_count < kSampleRowCount && reader.read_record(record).value_or(false);) {
    const std::size_t value_count = count_values(record);
    if (value_count == 1) return false;
    if (value_count > 1) ++row_count;
  }
  return row_count > 0;
}

}  // namespace

Status check_titles(const std::filesystem::path& path, const CsvHeader& header,
                    std::span<const TableColumn> table, const ImportOptions& options) {
  if (header.line == 1 || options.header_line) return {};
  const auto make_row_error = [&](std::uint64_t line) {
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "line {0}: may be a row, but precedes the header on line {1}; move the "
                      "header, or pass --header-line {1} to skip the lines above it",
                      line, header.line);
  };
  std::vector<const TableColumn*> columns;
  columns.reserve(header.names.size());
  for (const std::string& name : header.names) columns.push_back(find_column(table, name));
  while (columns.back() == nullptr) columns.pop_back();

  ASSIGN_OR_RETURN(CsvReader reader,
                   open_csv_reader(path, options, make_csv_syntax(header.delimiter, options)));
  // The column that the previous line names, if that line may be the header of a one-column part.
  const TableColumn* named_column = nullptr;
  // The first caption that no empty line follows, or 0.
  std::uint64_t caption_line = 0;
  std::vector<std::uint64_t> padded_text_lines;
  for (CsvRecord record;;) {
    ASSIGN_OR_RETURN(const bool has_record, reader.read_record(record));
    if (!has_record || record.line >= header.line) break;
    if (count_values(record) == 0) {
      caption_line = 0;
      continue;
    }
    const std::string& first_text = record.fields.front().text;
    const LineKind kind = classify_line(record, header, columns, options);
    if (kind == LineKind::kRow || (named_column != nullptr &&
                                   classify_field(first_text, named_column) != FieldKind::kLabel)) {
      return make_row_error(record.line);
    }
    if (kind == LineKind::kPaddedText) padded_text_lines.push_back(record.line);
    if (kind != LineKind::kTitle && caption_line == 0) caption_line = record.line;
    named_column = record.fields.size() == 1 ? find_column(table, first_text) : nullptr;
    // Any title is a valid text, so only the spelling distinguishes `Invoice` from a header.
    if (named_column != nullptr && is_string_type(get_scalar_id(named_column->type)) &&
        first_text != named_column->name && !std::ranges::contains(header.names, first_text))
      named_column = nullptr;
  }
  if (caption_line != 0) return make_row_error(caption_line);
  if (padded_text_lines.empty() || (padded_text_lines.size() <= kMaxPaddedTextCount &&
                                    has_only_rows_with_several_values(reader))) {
    return {};
  }
  return make_row_error(padded_text_lines.front());
}

}  // namespace fenceline::transfer
