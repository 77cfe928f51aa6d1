#include "transfer/csv_boundaries.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "transfer/csv_notation.h"
#include "transfer/value_conversion.h"

namespace fenceline::transfer {
namespace {

auto split_lines(std::string_view text) {
  return absl::StrSplit(text, absl::ByAnyChar("\r\n"), absl::SkipEmpty());
}

/// `column` is that of `field`, or null if it is ignored.
bool may_be_one_value(const CsvField& field, const CsvField& next, const TableColumn* column,
                      const CsvHeader& header) {
  if (field.is_quoted || next.is_quoted || is_blank(field) || is_blank(next)) return false;
  const std::string text = field.text + header.delimiter + next.text;
  if (column != nullptr && !is_string_type(get_scalar_id(column->type)))
    return is_valid_in_any_notation(column->type, text);
  if (next.text.starts_with(' ')) return !header.has_padding;
  return column == nullptr && normalize_number(text, DecimalSeparator::kPoint) &&
         is_valid_in_any_notation({TypeId::kDouble}, text);
}

}  // namespace

std::size_t count_named_fields(const CsvHeader& header) {
  std::size_t field_count = header.names.size();
  while (field_count > 0 && header.names[field_count - 1].empty()) --field_count;
  return field_count;
}

bool may_have_split_value(const CsvRecord& record, const CsvHeader& header,
                          const ColumnMapping& mapping, const ImportOptions& options) {
  const std::size_t named_field_count = count_named_fields(header);
  const bool has_one_extra_field = record.fields.size() == named_field_count + 1;
  for (const std::size_t index : std::views::iota(0UZ, named_field_count) | std::views::reverse) {
    if (header.names[index].empty()) continue;
    const TableColumn* column = mapping.find_field_column(index);
    const CsvField& next = record.fields[index + 1];
    if (may_be_one_value(record.fields[index], next, column, header)) return true;
    // After a split in any earlier field, `next` would be the value of `column`.
    if (has_one_extra_field && column != nullptr && !is_string_type(get_scalar_id(column->type)) &&
        !is_missing_value(next.text, options) && !is_valid_in_any_notation(column->type, next.text))
      return false;
  }
  return false;
}

bool has_lines_of_width(std::string_view record_text, char delimiter, std::size_t field_count) {
  record_text = record_text.substr(0, record_text.find_last_not_of("\r\n") + 1);
  if (!record_text.contains('\n') && !record_text.contains('\r')) return false;
  const auto lines = split_lines(record_text);
  return absl::c_all_of(lines, [&](std::string_view line) {
    return std::cmp_equal(std::ranges::count(line, delimiter) + 1, field_count);
  });
}

bool may_be_merged_rows(std::string_view record_text, const CsvHeader& header,
                        const ColumnMapping& mapping, const ImportOptions& options,
                        std::size_t field_count) {
  if (!has_lines_of_width(record_text, header.delimiter, field_count)) return false;
  if (header.delimiter == '\t') return true;
  std::size_t line_count = 0;
  std::size_t prose_line_count = 0;
  bool has_typed_column = false;
  for (const std::string_view line : split_lines(record_text)) {
    const std::vector<std::string_view> fields = absl::StrSplit(line, header.delimiter);
    bool is_prose = false;
    for (const auto& [column, index] : std::views::zip(mapping.columns, mapping.field_indexes)) {
      if (is_string_type(get_scalar_id(column.type))) continue;
      has_typed_column = true;
      if (is_missing_value(fields[index], options)) continue;
      is_prose =
          is_prose || fields[index].contains('"') || is_prose_for_type(column.type, fields[index]);
    }
    ++line_count;
    if (is_prose) ++prose_line_count;
  }
  if (has_typed_column) return 2 * prose_line_count < line_count;
  // Two lines with a comma and a space are common in one value, such as an address.
  return header.delimiter != ',' || line_count > 2 || !record_text.contains(", ");
}

bool has_trailing_delimiters(CsvReader& reader, const CsvHeader& header,
                             const ColumnMapping& mapping, const ImportOptions& options) {
  std::size_t field_count = 0;
  bool has_unambiguous_row = false;
  for (CsvRecord record; reader.read_record(record).value_or(false);) {
    if (record.line <= header.line || std::ranges::all_of(record.fields, is_blank)) continue;
    if (field_count == 0) field_count = record.fields.size();
    if (record.fields.size() != field_count || field_count <= count_named_fields(header))
      return false;
    has_unambiguous_row = has_unambiguous_row || field_count <= header.names.size() ||
                          !may_have_split_value(record, header, mapping, options);
  }
  return has_unambiguous_row;
}

}  // namespace fenceline::transfer
