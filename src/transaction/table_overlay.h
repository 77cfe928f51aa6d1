#pragma once

#include <map>
#include <memory>

#include "cache/pinned_objects.h"
#include "transaction/pending_row_writer.h"
#include "transaction/recent_row_changes.h"
#include "transaction/write_set.h"

namespace fenceline {

/// Lets a transaction read its pending rows of one table. It writes them to a private version,
/// whose new objects exist only in memory, so that no reader has to merge anything.
class TableOverlay {
 public:
  /// Returns `stored` with `pending`. The result owns its objects. Where `stored` has not changed
  /// since the previous call, only the further rows are written. `next_counter` numbers the objects
  /// of all overlays of the transaction. Errors: kOutOfMemory; those of `write_pending_rows`.
  Task<Result<std::shared_ptr<const TableVersion>>> apply_rows(
      WriterServices services, std::shared_ptr<const TableVersion> stored,
      const PendingRows& pending, std::uint32_t& next_counter);

  /// Call it before `apply_rows`. It writes the rows that other transactions have committed since
  /// the previous `base` to a large overlay, so that `apply_rows` need not write all pending rows
  /// again. `snapshot` defers the collection of the objects of `base`. Errors: as above.
  Task<Status> follow_commits(WriterServices services, const TableState& base,
                              std::shared_ptr<const CatalogSnapshot> snapshot,
                              const RecentRowChanges& changes, std::uint32_t& next_counter);

  std::size_t get_memory_size() const { return memory_size_; }

 private:
  class Partition;
  using PartitionPointer = std::shared_ptr<const Partition>;

  Task<Result<PartitionPointer>> apply_to_partition(WriterServices services,
                                                    std::shared_ptr<const TableVersion> stored,
                                                    PendingRowSpan rows,
                                                    std::uint32_t& next_counter) const;

  std::map<std::uint32_t, PartitionPointer> partitions_;
  std::size_t memory_size_ = 0;
  std::optional<TableState> base_;
  /// Set while the overlay can reference objects that `base_` no longer has.
  std::shared_ptr<const CatalogSnapshot> snapshot_;
  /// A snapshot defers collection only for a limited time, so the overlay is then discarded.
  Deadline snapshot_expiry_;
};

}  // namespace fenceline
