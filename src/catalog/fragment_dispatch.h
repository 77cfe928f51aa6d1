#pragma once

#include <optional>
#include <span>
#include <vector>

#include "catalog/fragment.h"
#include "catalog/table_version.h"
#include "common/eager_task.h"

namespace fenceline {

/// A manifest that may hold rows of a scan.
struct ManifestCandidate {
  std::size_t partition_index = 0;
  ManifestEntry entry;
  /// The last key of the partition's previous manifest, or empty.
  std::string_view previous_key;
  /// The key ranges that may hold matches in this partition. Not empty.
  std::span<const KeyRange> search_ranges;
};

struct OwnerRows {
  /// One for each row group, in key order within each source. Totals may share one.
  std::vector<RowBatch> batches;
  std::size_t row_group_count = 0;
  /// The indexes of the partitions of `batches`, without duplicates.
  absl::InlinedVector<std::size_t, 16> partitions;
  /// The first one that the shared limit has omitted, in its direction.
  std::optional<std::size_t> first_unread_partition;
};

/// Sets `rows` to those of `query` in `sources`. Sends one message to the owner of each key range,
/// unless its reply is in memory. Leaves `rows` unset if that would read too much. Omits the
/// partitions that follow those with `shared_limit.count` rows; a limit of the query has the same
/// direction. The table has a primary key, and the caller's executor has one thread.
EagerTask read_from_owners(CacheReader cache, const TableVersion& table, const RowQuery& query,
                           std::vector<ManifestCandidate> sources, MatchLimit shared_limit,
                           std::optional<OwnerRows>& rows);

}  // namespace fenceline
