#pragma once

#include "block_storage/partition_writer.h"
#include "catalog/index_summary.h"
#include "catalog/table_version.h"

namespace fenceline {

/// Whether the partitions' minimums and maximums of `column` leave a typical lookup with more than
/// kMaxProbedPartitionCount partitions.
bool has_overlapping_ranges(const TableVersion& table, ColumnId column);

/// Whether `summary` lacks more than kMaxProbedPartitionCount partitions of `table`, or mostly
/// covers rows that `table` no longer has.
bool is_summary_outdated(const IndexSummary& summary, const TableVersion& table);

/// Writes a summary of `column` that covers every partition of `table`. It shares the large
/// segments of `previous`, which may be empty, and discards the others.
Task<Result<ObjectReference>> build_index_summary(WriterServices services,
                                                  const TableVersion& table, ColumnId column,
                                                  const IndexSummary& previous);

}  // namespace fenceline
