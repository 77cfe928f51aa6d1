#pragma once

#include <span>

#include "catalog/scan_constraint.h"
#include "catalog/table_version.h"

namespace fenceline {

/// The lower bound of a sample that counts probes of the index of its column, and not reads of a
/// partition.
inline constexpr std::string_view kIndexProbeBound = "index probes";

/// Counts one statement's reads of `columns` in `partitions`, which are indexes into those of
/// `table`, towards their popularity. A read of a background class counts little, so that reports
/// cannot displace the data of lookups.
void record_partition_reads(ObjectCache& cache, const TableVersion& table,
                            std::span<const std::size_t> partitions,
                            std::span<const ColumnId> columns, RequestClass request_class);

/// Like `record_partition_reads` for a lookup, but omits the reads that RepeatedReadFilter rejects.
/// `constraints` identify the rows that the lookup selects.
void record_lookup_reads(ObjectCache& cache, const TableVersion& table,
                         std::span<const std::size_t> partitions, std::span<const ColumnId> columns,
                         const ScanConstraints& constraints);

/// Counts one statement's searches of the index of `column`, which keep that index resident.
void record_index_probes(ObjectCache& cache, TableId table, ColumnId column,
                         std::size_t probe_count);

}  // namespace fenceline
