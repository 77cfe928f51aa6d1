#include "transfer/column_mapping.h"

#include <fmt/ranges.h>
#include <unicode/uchar.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <ranges>

namespace fenceline::transfer {
std::u16string normalize_name(std::string_view name) {
  std::u16string normalized(icu::UnicodeString::fromUTF8(name).foldCase());
  std::erase_if(normalized, [](char16_t unit) {
    return unit == '_' || unit == '-' || u_isUWhiteSpace(unit) != 0;
  });
  return normalized;
}

const TableColumn* find_column(std::span<const TableColumn> table, std::string_view name) {
  const auto exact = std::ranges::find(table, name, &TableColumn::name);
  if (exact != table.end()) return &*exact;
  const std::u16string normalized = normalize_name(name);
  auto matches = table | std::views::filter([&](const TableColumn& column) {
                   return normalize_name(column.name) == normalized;
                 });
  return std::ranges::distance(matches) == 1 ? &matches.front() : nullptr;
}

const TableColumn* ColumnMapping::find_field_column(std::size_t field_index) const {
  const auto position = std::ranges::lower_bound(field_indexes, field_index);
  if (position == field_indexes.end() || *position != field_index) return nullptr;
  return &columns[position - field_indexes.begin()];
}

bool is_ignored_column(const ImportOptions& options, std::string_view name,
                       std::span<const std::string> file_names) {
  return std::ranges::any_of(options.ignored_columns, [&](const std::string& ignored) {
    if (ignored == name) return true;
    if (ignored.empty() || (ignored.starts_with('_') && !name.starts_with('_'))) return false;
    return !std::ranges::contains(file_names, ignored) &&
           normalize_name(ignored) == normalize_name(name);
  });
}

Result<ColumnMapping> map_columns(std::span<const std::string> names,
                                  std::span<const TableColumn> table,
                                  const ImportOptions& options) {
  ColumnMapping mapping;
  for (std::size_t index = 0; index < names.size(); ++index) {
    const std::string& name = names[index];
    if (name.empty() || is_ignored_column(options, name, names)) continue;
    const TableColumn* column = find_column(table, name);
    if (column == nullptr) {
      return make_error(
          ErrorCode::kUndefinedColumn,
          "column {} ({:?}) is none of the table's columns ({}); rename it or pass --ignore-column",
          index + 1, name, format_column_names(table));
    }
    if (std::ranges::contains(mapping.columns, column->name, &TableColumn::name)) {
      return make_error(ErrorCode::kDuplicateColumn, "column {} ({:?}) occurs twice", index + 1,
                        name);
    }
    mapping.columns.push_back(*column);
    mapping.field_indexes.push_back(index);
  }
  if (!mapping.columns.empty()) return mapping;
  return make_error(ErrorCode::kUndefinedColumn, "the file has none of the table's columns ({})",
                    format_column_names(table));
}

std::string format_column_names(std::span<const TableColumn> columns) {
  return fmt::to_string(fmt::join(columns | std::views::transform(&TableColumn::name), ", "));
}

}  // namespace fenceline::transfer
