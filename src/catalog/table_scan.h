#pragma once

#include <memory>
#include <span>
#include <vector>

#include "block_storage/block_reader.h"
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

struct ManifestCandidate {
  std::size_t partition_index = 0;
  ManifestEntry entry;
  /// The last key of the partition's previous manifest, or empty.
  std::string_view previous_key;
};

/// Prunes and reads one table version, for the general path and the lookup path alike. It returns
/// every row that matches the constraints, and may return others. Thread-safe.
class TableScan {
 public:
  /// A batch has `columns` first, and may have further ones.
  TableScan(ObjectCache& cache, std::shared_ptr<const TableVersion> table,
            std::span<const ColumnId> columns, ScanConstraints constraints);
  TableScan(TableScan&&) = default;

  const ScanConstraints& get_constraints() const { return constraints_; }
  /// Whether every returned row satisfies the constraint on `column`.
  bool enforces_constraint(ColumnId column) const;

  /// Whether many partitions remain, and an index summary can exclude some of them.
  bool can_apply_index_summary() const { return find_summarized_constraint() != nullptr; }
  /// Requires `can_apply_index_summary`. Call it before the scan is shared between threads.
  Task<Status> apply_index_summary();

  /// The partitions that their bounds and summaries do not exclude.
  std::span<const std::size_t> get_partitions() const { return partitions_; }

  /// Returns the row groups of `partitions` that their keys, summaries and indexes do not exclude,
  /// in order. Reads the manifests, and then the index pages, concurrently.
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

  /// Like `read_row_groups`, but may return slices, whose offsets do not identify rows.
  Task<Result<std::vector<RowBatch>>> read_matches(
      std::span<const RowGroupLocation> locations) const;

 private:
  /// A block that may hold matches, and the row groups that its index admits.
  struct BlockCandidate {
    std::size_t partition_index = 0;
    std::shared_ptr<const Block> block;
    std::uint64_t manifest_first_row = 0;
    const ColumnConstraint* indexed_constraint = nullptr;
    std::vector<std::size_t> ordinals;
  };

  void select_partitions();
  const ColumnConstraint* find_summarized_constraint() const;
  Status add_candidates(const ManifestCandidate& source,
                        const std::shared_ptr<const Manifest>& manifest,
                        std::vector<BlockCandidate>& candidates) const;
  const ColumnConstraint* select_index(const Block& block) const;
  Task<Status> probe_index(BlockCandidate& candidate) const;
  void add_locations(const BlockCandidate& candidate,
                     std::vector<RowGroupLocation>& locations) const;
  void select_filter();
  RowSelector make_selector(const RowGroup& row_group) const;
  /// Returns nothing if the row group should be read whole.
  std::optional<SliceRequest> make_slice_request(const RowGroupLocation& location) const;
  RowBatch narrow_batch(const RowGroup& row_group, RowBatch batch) const;
  Task<Result<std::vector<RowBatch>>> read_batches(std::span<const RowGroupLocation> locations,
                                                   RequestClass request_class,
                                                   bool uses_slices) const;
  std::optional<RowBatch> find_batch(const RowGroupLocation& location) const;
  Task<Result<RowBatch>> read_batch(const RowGroupLocation& location, RequestClass request_class,
                                    std::optional<SliceRequest> slice_request) const;

  ObjectCache& cache_;
  std::shared_ptr<const TableVersion> table_;
  BlockReader reader_;
  std::vector<ColumnId> columns_;
  ScanConstraints constraints_;
  PrimaryKeyRanges key_ranges_;
  /// The position in `columns_` of each column of the key ranges.
  std::vector<std::size_t> key_positions_;
  /// An equality or a list that the key ranges do not enforce, for slices. See RowSelector.
  std::size_t filter_position_ = 0;
  std::vector<std::string_view> filter_values_;
  std::vector<std::size_t> partitions_;
  std::optional<SummaryMatches> summary_matches_;
};

}  // namespace fenceline
