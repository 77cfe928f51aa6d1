#include "sql/lookup/row_selection.h"

#include <algorithm>
#include <ranges>

namespace fenceline::lookup {

std::weak_ordering compare_cells(const ColumnVector& left, std::size_t left_row,
                                 const ColumnVector& right, std::size_t right_row) {
  switch (left.physical_type) {
    case PhysicalType::kInteger:
      return left.integers[left_row] <=> right.integers[right_row];
    case PhysicalType::kWideInteger:
      return left.wide_integers[left_row] <=> right.wide_integers[right_row];
    case PhysicalType::kDouble:
      return compare_doubles(left.doubles[left_row], right.doubles[right_row]);
    case PhysicalType::kBytes:
      return left.get_bytes(left_row) <=> right.get_bytes(right_row);
  }
  std::unreachable();
}

void RowSelection::sort_rows(std::span<const SortKey> keys) {
  const auto precedes = [&](Row left, Row right) {
    for (const auto& [position, direction] : keys) {
      const ColumnVector& left_column = get_column(left, position);
      const ColumnVector& right_column = get_column(right, position);
      const bool is_left_null = left_column.is_null(left.index);
      if (is_left_null != right_column.is_null(right.index)) {
        return is_left_null == direction.has_nulls_first;
      }
      if (is_left_null) continue;
      const auto order = compare_cells(left_column, left.index, right_column, right.index);
      if (std::is_neq(order)) return std::is_lt(order) != direction.is_descending;
    }
    return false;
  };
  if (!std::ranges::is_sorted(rows, precedes)) std::ranges::sort(rows, precedes);
}

void RowSelection::keep_range(std::size_t offset, std::size_t limit) {
  rows.erase(rows.begin(),
             rows.begin() + static_cast<std::ptrdiff_t>(std::min(offset, rows.size())));
  rows.resize(std::min(limit, rows.size()));
}

RowBatch RowSelection::project(std::span<const std::size_t> positions) const {
  auto runs = rows | std::views::chunk_by([](Row row, Row next) {
                return row.batch_index == next.batch_index && row.index + 1 == next.index;
              });
  const bool is_consecutive = runs.front().size() == rows.size();
  RowBatch result{.offset = is_consecutive ? rows.front().index : 0, .row_count = rows.size()};
  result.columns.reserve(positions.size());
  for (const std::size_t position : positions) {
    const auto& first_column = batches[rows.front().batch_index].columns[position];
    if (is_consecutive) {
      result.columns.push_back(first_column);
      continue;
    }
    auto column = std::make_shared<ColumnVector>(first_column->physical_type);
    column->reserve(rows.size());
    for (const auto run : runs) {
      column->append_range(get_column(run.front(), position), run.front().index, run.size());
    }
    result.columns.push_back(std::move(column));
  }
  return result;
}

}  // namespace fenceline::lookup
