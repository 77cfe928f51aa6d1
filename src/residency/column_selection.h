#pragma once

#include <map>
#include <span>

#include "cache/residency_plan.h"

namespace fenceline {

/// Returns the resident size of `columns`, as a fraction of the stored size of the table's blocks.
double sum_column_sizes(std::span<const ColumnSize> sizes, ColumnMask columns);

/// Returns the columns whose share of a table's reads most exceeds their share of its bytes, or 0
/// if none do by much. A read counts only if it needs no other column. Keeps `previous` unless the
/// result is clearly better, because a change loads pieces again. See journal/column-residency.md.
ColumnMask select_narrow_columns(const std::map<ColumnMask, double>& read_shares,
                                 std::span<const ColumnSize> sizes, ColumnMask previous);

}  // namespace fenceline
