#pragma once

#include <span>

#include "catalog/scan_constraint.h"

namespace fenceline {

/// Narrows `rows`, which have `columns`, to the range from the first to the last row that satisfies
/// each equality of `constraints`. The rows of one relation are adjacent in the system catalogs.
RowBatch prune_view_rows(RowBatch rows, std::span<const ColumnDefinition> columns,
                         const ScanConstraints& constraints);

}  // namespace fenceline
