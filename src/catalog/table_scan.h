#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>
#include <vector>

#include "block_storage/block_reader.h"
#include "catalog/fragment_dispatch.h"
#include "catalog/index_summary.h"
#include "catalog/scan_constraint.h"
#include "catalog/table_version.h"

namespace fenceline {

/// Identifies a row within one table version: its partition's index, and its ordinal there.
using RowId = std::int64_t;
inline constexpr int kRowOrdinalBitCount = 44;

struct RowGroupLocation {
  std::size_t partition_index = 0;
  std::shared_ptr<const Block> block;
  const RowGroup* row_group = nullptr;
  /// The ordinal in the partition of the first row of the block's manifest.
  std::uint64_t manifest_first_row = 0;

  RowId get_row_id(std::size_t row) const {
    return static_cast<RowId>(partition_index << kRowOrdinalBitCount |
                              (manifest_first_row + row_group->first_row + row));
  }
};

/// Prunes and reads one table version, for the general path and the lookup path alike. It returns
/// every row that matches the constraints, and may return others. Thread-safe.
class TableScan {
 public:
  /// A batch has `columns` first, and may have further ones.
  TableScan(CacheReader cache, std::shared_ptr<const TableVersion> table,
            std::span<const ColumnId> columns, ScanConstraints constraints);
  TableScan(TableScan&&) = default;

  const ScanConstraints& get_constraints() const { return constraints_; }
  /// Whether every returned row satisfies the constraint on `column`.
  bool enforces_constraint(ColumnId column) const;

  /// The leading key columns whose constraints the key ranges express.
  std::span<const ColumnId> get_key_columns() const;
  const TableVersion& get_table() const { return *table_; }
  const RowQuery& get_query() const { return query_; }
  /// If every row of the key range matches, lets the scan omit the rows of each manifest that
  /// follow its first `limit.count`. Call it after `apply_index`.
  void apply_limit(MatchLimit limit);
  /// Under the same condition, lets `read_slices` return totals (slice_totals.h). A batch of those
  /// has their weights after `get_columns()`. `roles` are those of the leading columns.
  void apply_totals(std::vector<TotalRole> roles);
  /// Whether the matches have one value in the first key column, so that key counts (key_counts.h)
  /// tell which row groups reach a limit.
  bool has_countable_key() const;

  /// The size of the selected partitions that an unfinished index leaves to be searched whole.
  std::uint64_t get_unindexed_size() const { return unindexed_size_; }
  /// Whether an index would exclude partitions or row groups that their bounds do not.
  bool can_apply_index() const { return !probed_partitions_.empty() || summary_ != nullptr; }
  /// Requires `can_apply_index`. Call it before the scan is shared between threads.
  Task<Status> apply_index();

  /// Call this for a scan without a limit, before it is shared between threads. If it reads whole
  /// partitions of a table that is too large for the memory cache, it then caches no manifests.
  void bypass_memory_if_large();

  /// The partitions that their bounds and summaries do not exclude.
  std::span<const std::size_t> get_partitions() const { return partitions_; }

  /// Returns the row groups of `partitions` that their keys, summaries and indexes do not exclude,
  /// in order. Reads the manifests concurrently.
  Task<Result<std::vector<RowGroupLocation>>> select_row_groups(
      std::span<const std::size_t> partitions) const {
    return search_manifests(select_manifests(partitions));
  }
  /// The two steps of `select_row_groups`. The first reads nothing.
  std::vector<ManifestCandidate> select_manifests(std::span<const std::size_t> partitions) const;
  Task<Result<std::vector<RowGroupLocation>>> search_manifests(
      std::vector<ManifestCandidate> sources) const;

  /// Reads concurrently. Each batch is narrowed to the key ranges, and refers to the cached
  /// columns.
  Task<Result<std::vector<RowBatch>>> read_row_groups(std::span<const RowGroupLocation> locations,
                                                      RequestClass request_class) const;

  /// For a caller that reads the row groups by itself. `batch` has all rows of `get_columns()`.
  ObjectCache& get_cache() const { return *cache_; }
  const Interruption* find_interruption() const { return cache_.find_interruption(); }
  ReadContext make_context(RequestClass request_class) const {
    return cache_.make_context({request_class});
  }
  const BlockReader& get_reader() const { return reader_; }
  std::span<const ColumnId> get_columns() const { return query_.columns; }
  Placement compute_placement(const RowGroupLocation& location) const;
  void narrow_to_keys(const RowGroup& row_group, RowBatch& batch) const;

  /// Whether a lookup should try `read_slices` first. With a limit that `apply_limit` could not
  /// apply, that needs a selective key or filter, because it reads all matches of a partition.
  bool prefers_slices(bool has_limit) const;
  /// Has the owners of the key ranges select the rows of `partitions`, without reading a manifest
  /// here. See `read_from_owners`. The offsets of the batches do not identify rows.
  EagerTask read_slices(std::span<const std::size_t> partitions, MatchLimit shared_limit,
                        std::optional<OwnerRows>& rows) const {
    return read_from_owners(cache_, *table_, query_, select_manifests(partitions), shared_limit,
                            rows);
  }

 private:
  bool matches_whole_key_range() const;
  void select_partitions();
  void apply_inline_filters(const ColumnConstraint& constraint);
  void select_index();
  Task<Status> apply_index_summary();
  /// Whether an index has excluded the row groups from `first` to `last` of a block without keys.
  bool excludes_keyless_groups(std::size_t partition_index, const Block& block, std::size_t first,
                               std::size_t last) const;
  Status add_locations(const ManifestCandidate& source,
                       const std::shared_ptr<const Manifest>& manifest,
                       std::vector<RowGroupLocation>& locations) const;
  void select_filter();
  /// In stored bytes. Requires a selected partition.
  std::uint64_t estimate_table_size() const;
  /// The key ranges that may hold matches in a partition.
  std::span<const KeyRange> get_search_ranges(std::size_t partition_index) const;
  std::optional<RowBatch> find_batch(const RowGroupLocation& location) const;
  Task<Result<RowBatch>> read_batch(const RowGroupLocation& location, RequestClass request_class,
                                    DecodingMemory& memory) const;

  CacheReader cache_;
  std::shared_ptr<const TableVersion> table_;
  BlockReader reader_;
  ScanConstraints constraints_;
  /// Refers to `constraints_`.
  RowQuery query_;
  std::size_t key_column_count_ = 0;
  std::vector<std::size_t> partitions_;
  bool bypasses_memory_ = false;
  /// The constraint whose index `apply_index` will probe, and the partitions that need it.
  const ColumnConstraint* indexed_constraint_ = nullptr;
  std::vector<std::size_t> probed_partitions_;
  /// These three apply `indexed_constraint_` to partitions of format 1. `apply_index` replaces
  /// `summary_` with `summary_matches_`.
  const ObjectReference* summary_ = nullptr;
  std::optional<SummaryMatches> summary_matches_;
  bool uses_block_indexes_ = false;
  std::uint64_t unindexed_size_ = 0;
  /// By partition index, for those that were probed. With a primary key, they lie within the key
  /// ranges. Without one, they hold the results of `make_row_group_key`.
  absl::flat_hash_map<std::size_t, std::vector<KeyRange>> locators_;
};

}  // namespace fenceline
