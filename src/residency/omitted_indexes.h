#pragma once

#include <vector>

#include "cache/residency_plan.h"

/// The indexes that a table's plan omits are cached only on demand, whatever its metadata copies
/// are. `TablePlan::column_sizes` lists each as a column that has a reserved ID and a resident size
/// of 0, so sums of sizes are unaffected. Only these functions know those IDs.
namespace fenceline {

/// Returns the bits of the indexed columns.
ColumnMask get_omitted_indexes(const TablePlan& plan);
/// `plan` omits no index yet.
void set_omitted_indexes(TablePlan& plan, ColumnMask columns);
/// Returns the sizes of the table's own columns.
std::vector<ColumnSize> list_column_sizes(const TablePlan& plan);

}  // namespace fenceline
