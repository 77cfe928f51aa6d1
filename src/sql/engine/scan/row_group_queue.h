#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>
#include <vector>

#include "catalog/table_scan.h"
#include "sql/engine/scan/scan_binding.h"
#include "sql/engine/scan/sort_bounds.h"

namespace fenceline {

inline RowId make_row_id(std::size_t partition_index, std::uint64_t row) {
  return static_cast<RowId>(partition_index << kRowOrdinalBitCount | row);
}

/// Chooses the row groups that a scan reads next, and loads manifests only as they are needed.
///
/// Without a limit, the order is the stored one. With a limit, it is that of the lower bounds of
/// the sort key, and ends at the first bound that the limit excludes. Several limits are served one
/// after another, so a row group may then be returned once for each.
class RowGroupQueue {
 public:
  /// `scan` must outlive this object, and `binding` need not.
  RowGroupQueue(TableScan& scan, const ScanBinding& binding);

  /// Call these two before `prepare_next`.
  void skip_partition(std::size_t index) { skipped_partitions_.insert(index); }
  void skip_manifest(RowId first_row) { skipped_manifests_.insert(first_row); }

  /// Loads manifests until there is a next row group, or the queue is exhausted. After an error,
  /// each call returns that error.
  Task<Status> prepare_next();
  /// Requires `prepare_next`. Returns none at the end.
  std::vector<RowGroupLocation> take_row_groups(std::size_t max_count);
  /// Returns the next row groups up to the end of a block, or of several small blocks, unless they
  /// exceed `max_size` stored bytes. Returns none at the end.
  Task<Result<std::vector<RowGroupLocation>>> take_blocks(std::size_t max_size);
  /// Whether the scan has turned out to read much of many blocks, or very many row groups.
  bool is_large() const;
  bool has_limit() const { return !limits_.empty(); }
  /// Returns the number of row groups that are left. Until all manifests are loaded, it is an
  /// estimate from the size of the partitions.
  std::size_t estimate_remaining_count() const;
  RequestClass get_request_class() const;
  /// False while a limit is likely to end the scan within the next few row groups.
  bool allows_read_ahead() const;

 private:
  /// Sets of rows, by the lower bound of their sort key and then in the stored order.
  template <typename T>
  class Heap {
   public:
    using Priority = std::pair<SortKey, RowId>;

    std::size_t size() const { return sorted_.size() + entries_.size(); }
    /// Returns null if the heap is empty.
    const Priority* find_top() const;
    /// Discards `value` if there is no `bound`.
    void push_value(std::optional<SortKey> bound, RowId first_row, T value);
    const T& get_top_value() const {
      return (is_top_sorted() ? sorted_.front() : entries_.front()).second;
    }
    T pop_value();
    /// Returns whether `limit` excluded the entries.
    bool clear_if_excluded(const RowLimit& limit);

   private:
    using Entry = std::pair<Priority, T>;

    bool is_top_sorted() const;

    /// The entries that arrived in order, as all do without a limit, and a heap of the others.
    std::deque<Entry> sorted_;
    std::vector<Entry> entries_;
  };

  bool is_exhausted() const;
  Task<Status> fill_queue();
  /// With a limit, the number of row groups that one step may take.
  std::size_t get_step_count() const;
  void take_next(std::vector<RowGroupLocation>& locations);
  void start_pass();
  bool has_next_row_group() const;
  void discard_excluded_rows();
  std::optional<SortKey> compute_bound(const RowSetMetadata& rows) const;
  std::optional<SortKey> compute_partition_bound(std::size_t index) const;
  void add_manifests();
  std::vector<ManifestCandidate> take_manifests();
  std::span<const SortColumn> get_order() const;

  TableScan& scan_;
  ObjectCache& cache_;
  const std::shared_ptr<const TableVersion> table_;
  const SortBounds bounds_;
  const std::vector<std::shared_ptr<RowLimit>> limits_;
  /// False if `bounds_` can neither order nor exclude what `scan_` selects.
  const bool uses_bounds_;

  absl::flat_hash_set<std::size_t> skipped_partitions_;
  absl::flat_hash_set<RowId> skipped_manifests_;
  Status status_;
  /// The number of passes that have started. There is one for each limit, or one in total.
  std::size_t pass_count_ = 0;
  /// Whether the current pass has skipped rows. If it ends without, no further pass is needed.
  bool has_skipped_rows_ = false;
  Heap<std::size_t> partitions_;
  Heap<ManifestCandidate> manifests_;
  Heap<RowGroupLocation> row_groups_;
  std::size_t taken_manifest_count_ = 0;
  std::size_t taken_row_group_count_ = 0;
  /// The stored sizes of the row groups that were taken, of those that were ever queued, and of the
  /// blocks of the latter.
  std::uint64_t taken_size_ = 0;
  std::uint64_t selected_size_ = 0;
  std::uint64_t selected_blocks_size_ = 0;
  /// Those that were counted towards their popularity.
  absl::flat_hash_set<std::size_t> read_partitions_;
};

}  // namespace fenceline
