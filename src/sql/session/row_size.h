#pragma once

#include <cstddef>
#include <span>

#include "common/memory_budget.h"
#include "schema/column_vector.h"
#include "schema/result_column.h"

namespace fenceline {

/// A longer result row is encoded alone, in the memory of its statement.
inline constexpr std::size_t kMaxShortRowSize = MemoryReservation::kMaxSmallSize;

/// Estimates the size in text format of the row at index `row` of the columns of `batch`.
inline std::size_t estimate_row_size(std::span<const ResultColumn> columns, const RowBatch& batch,
                                     std::size_t row) {
  constexpr std::size_t kFixedFieldSize = 16;
  std::size_t size = kFixedFieldSize * columns.size();
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const ColumnVector& column = *batch.columns[index];
    if (column.physical_type != PhysicalType::kBytes) continue;
    size += column.get_bytes(row).size() * (columns[index].type.id == TypeId::kBytea ? 2 : 1);
  }
  return size;
}

}  // namespace fenceline
