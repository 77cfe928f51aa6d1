#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <span>

#include "catalog/catalog_snapshot.h"
#include "catalog/table_version.h"
#include "log/history_state.h"

namespace fenceline {

/// A server's current snapshot. Replaying a commit replaces it for all tables at once, and a
/// statement keeps the one that it started with. Thread-safe.
class Catalog {
 public:
  explicit Catalog(ObjectCache& cache) : cache_(cache) {}

  std::shared_ptr<const CatalogSnapshot> get_snapshot() const;

  void apply_commit(Lsn lsn, std::span<const TableChange> changes);
  /// Replaces all tables with those of a checkpoint.
  void reset_tables(Lsn lsn, std::span<const TableChange> tables);

  /// Includes each commit of a snapshot that was taken before the call.
  std::shared_ptr<const HistoryState> get_history() const;
  /// Precedes `apply_commit` and `reset_tables` for the commits that `history` includes.
  void set_history(HistoryState history);

  /// Returns false if `deadline` expires before the snapshot reaches `lsn`.
  Task<bool> wait_for_lsn(Lsn lsn, Deadline deadline);

  /// A record of the history makes garbage without a new position, so a reader of former versions
  /// must pin one before the present. The result does that until it is destroyed.
  std::shared_ptr<const Lsn> pin_history();

  /// The position of the oldest snapshot that is still in use, or of `pin_history`.
  Lsn get_oldest_pinned_lsn();

  /// Frees the memory of replaced versions that no snapshot in use names.
  void release_replaced_versions();

  /// Returns null if the version is not in memory.
  std::shared_ptr<const TableVersion> find_loaded_table(const TableEntry& entry) const {
    return cache_.get_memory().find_decoded<TableVersion>(entry.version.get_extent());
  }

  /// Loads exactly the version that `entry` names. An older version is never a fallback.
  /// Errors: kSerializationFailure; kUnsupportedFormatVersion; kQueryCanceled.
  Task<Result<std::shared_ptr<const TableVersion>>> load_table(
      const TableEntry& entry, const Interruption* interruption = nullptr) const;

  /// `interruption` may be null.
  CacheReader make_reader(const Interruption* interruption) const { return {cache_, interruption}; }

 private:
  void install_snapshot(CatalogSnapshot snapshot);

  ObjectCache& cache_;
  mutable std::mutex mutex_;
  std::shared_ptr<const CatalogSnapshot> snapshot_ = std::make_shared<CatalogSnapshot>();
  std::shared_ptr<const HistoryState> history_ = std::make_shared<HistoryState>();
  /// Set when `snapshot_` is replaced.
  std::shared_ptr<Event> replaced_ = std::make_shared<Event>();
  std::deque<std::pair<Lsn, std::weak_ptr<const CatalogSnapshot>>> earlier_snapshots_;
  std::deque<std::weak_ptr<const Lsn>> history_pins_;
  /// With the commit that replaced each.
  std::deque<std::pair<Lsn, Extent>> replaced_versions_;
};

}  // namespace fenceline
