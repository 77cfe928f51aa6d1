#include "sql/engine/scan/view_pruning.h"

#include <ranges>

namespace fenceline {
namespace {

void trim_rows(RowBatch& rows, auto is_match) {
  for (; rows.row_count > 0 && !is_match(rows.offset); --rows.row_count) ++rows.offset;
  while (rows.row_count > 0 && !is_match(rows.offset + rows.row_count - 1)) --rows.row_count;
}

}  // namespace

RowBatch prune_view_rows(RowBatch rows, std::span<const ColumnDefinition> columns,
                         const ScanConstraints& constraints) {
  for (const auto& [definition, column] : std::views::zip(columns, rows.columns)) {
    const ColumnConstraint* constraint = constraints.find(definition.id);
    if (constraint == nullptr || !constraint->has_only_points || constraint->ranges.size() != 1)
      continue;
    std::string_view key = constraint->ranges.front().lower;
    const Value value = consume_key_value(key, column->physical_type).value();
    if (const auto* number = std::get_if<std::int64_t>(&value))
      trim_rows(rows, [&](std::size_t row) { return column->integers[row] == *number; });
    if (const auto* text = std::get_if<std::string>(&value))
      trim_rows(rows, [&](std::size_t row) { return column->get_bytes(row) == *text; });
  }
  return rows;
}

}  // namespace fenceline
