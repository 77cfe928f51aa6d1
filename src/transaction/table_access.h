#pragma once

#include <map>

#include "common/memory_budget.h"
#include "transaction/commit_dependencies.h"
#include "transaction/table_overlay.h"
#include "transaction/version_memory.h"

namespace fenceline {

/// Combines the changes of one transaction with the versions that others commit to its open tables.
class TableAccess {
 public:
  TableAccess(const Catalog& catalog, const RecentRowChanges& recent_changes, const LockSet& locks,
              WriteSet& write_set, CommitDependencies& dependencies, VersionMemory& version_memory,
              WriterServices services)
      : catalog_(catalog),
        recent_changes_(recent_changes),
        locks_(locks),
        write_set_(write_set),
        dependencies_(dependencies),
        version_memory_(version_memory),
        services_(services) {}

  /// Returns `proposed`, or else the committed state of the locked `table`.
  Task<Result<TableState>> load_state(TableId table, std::optional<TableState> proposed) const;
  /// Returns a state of a shared table that has the last change of each row that is locked.
  Task<Result<TableState>> load_newest_state(TableId table);
  /// Returns a version in which each locked key is present or absent as before its pending row.
  Task<Result<std::shared_ptr<const TableVersion>>> load_written_version(TableId table);

  /// Makes the current version of a shared `table` that of `snapshot` with the own changes. Unless
  /// `is_pinned`, it includes the table's predecessor. Has no effect on any other table.
  Task<Status> update_view(TableId table, std::shared_ptr<const CatalogSnapshot> snapshot,
                           bool is_pinned);

  /// Takes over the newest contents of `partitions`, which are locked, with their pending rows.
  /// Returns a version that has these contents.
  Task<Result<std::shared_ptr<const TableVersion>>> open_partitions(
      TableId table, std::span<const std::uint32_t> partitions);
  /// Writes the pending rows of the partitions that the transaction owns.
  Task<Status> flush_rows();
  /// Returns `newest` with the changes of the shared `table`, and with `other_rows`.
  Task<Result<TableState>> merge_changes(const OpenTable* table, TableState newest,
                                         PendingRowList other_rows) const;

  /// The memory of the pending rows and the overlay of `table`.
  std::size_t get_pending_size(TableId table) const;
  /// Reserves memory for `size` further bytes of pending rows. Returns false if it is short.
  bool reserve_pending_memory(std::size_t size);
  /// Includes the replaced rows that savepoints and cursors keep.
  const LiveRowSize& get_live_row_size() const { return live_row_size_; }
  /// For a new row of a table without a primary key.
  EncodedKey make_row_number();

 private:
  Task<Status> flush_table(TableId table);

  const Catalog& catalog_;
  const RecentRowChanges& recent_changes_;
  const LockSet& locks_;
  WriteSet& write_set_;
  CommitDependencies& dependencies_;
  VersionMemory& version_memory_;
  const WriterServices services_;
  std::map<TableId, TableOverlay> overlays_;
  /// Above the counters of the uploaded objects.
  std::uint32_t next_overlay_counter_ = 1U << 31;
  std::uint64_t next_row_number_ = 0;
  const LiveRowSize live_row_size_ = std::make_shared<LiveRowSize::element_type>();
  /// At least `live_row_size_`.
  std::size_t pending_size_ = 0;
  MemoryReservation pending_memory_{"pending rows", MemoryPriority::kOptional};
};

}  // namespace fenceline
