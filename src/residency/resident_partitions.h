#pragma once

#include <absl/functional/function_ref.h>

#include "cache/column_mask.h"
#include "catalog/partition_page.h"

namespace fenceline {

/// Calls `visit` for each partition of `page`, in order, without the indexes that lookups do not
/// read. Those are the ordered ones whose values lie apart from those of the adjacent partitions:
/// bounds then locate each value. Also removes the indexes of the columns `omitted_indexes`. A view
/// is valid only during its call.
void visit_resident_partitions(const PartitionPage& page,
                               absl::FunctionRef<void(const PartitionView&)> visit,
                               ColumnMask omitted_indexes = 0);

}  // namespace fenceline
