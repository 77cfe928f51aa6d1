#pragma once

#include <span>

#include "common/identifiers.h"

namespace fenceline {

/// A set of a table's columns. Columns whose IDs differ by a multiple of 64 share a bit.
using ColumnMask = std::uint64_t;

inline constexpr ColumnMask kAllColumns = ~ColumnMask{0};

constexpr ColumnMask get_column_bit(ColumnId column) { return ColumnMask{1} << column.value % 64; }

constexpr ColumnMask make_column_mask(std::span<const ColumnId> columns) {
  ColumnMask mask = 0;
  for (const ColumnId column : columns) mask |= get_column_bit(column);
  return mask;
}

constexpr bool is_subset(ColumnMask subset, ColumnMask superset) {
  return (subset & ~superset) == 0;
}

}  // namespace fenceline
