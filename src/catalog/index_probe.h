#pragma once

#include <span>
#include <vector>

#include "block_storage/partition_index.h"
#include "catalog/table_version.h"

/// A probe finds the locators of one value in the indexes of many partitions. It is one message to
/// the owner of the value's hash, which caches the filters and pages of its interval.
namespace fenceline {

/// Returns, for each of `partitions`, sorted and disjoint key ranges that hold every row whose
/// `column` has one of `values`. Each range of `values` is one point, and each partition has an
/// index on `column` with segments. In a table without a primary key, the ranges hold the results
/// of `make_row_group_key`.
Task<Result<std::vector<std::vector<KeyRange>>>> probe_indexes(
    CacheReader cache, const TableVersion& table, std::span<const std::size_t> partitions,
    ColumnId column, std::span<const KeyRange> values);

/// The handler of PeerRequestKind::kIndexProbe, which returns a proto::IndexProbeReply. It asks
/// peers only for extents.
Task<Result<SharedBytes>> answer_index_probe(ObjectCache& cache, std::string body,
                                             RequestOptions options);

}  // namespace fenceline
