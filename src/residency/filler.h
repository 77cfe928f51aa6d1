#pragma once

#include <absl/container/btree_set.h>

#include <mutex>

#include "catalog/catalog.h"
#include "residency/fill_fetcher.h"
#include "residency/fill_inventory.h"

namespace fenceline {

/// Receives the last commit whose pieces the filler knows, and a function that tells whether it has
/// yet to load a piece of a transaction's objects.
using FillObserver = std::function<void(Lsn, const std::function<bool(TransactionId)>&)>;

/// Makes a replica's disk hold what the residency plan assigns to it. It follows the catalog's
/// commits and the pool's plan, and performs the I/O that a FillInventory and a FillScheduler ask
/// for. Thread-safe. Stop the executor before destroying it.
class Filler {
 public:
  /// `cache` has a disk tier, and `executor` one thread. `memory_size` scales the memory for
  /// transfers.
  Filler(ObjectReader& store, ObjectCache& cache, Catalog& catalog, Executor executor,
         MemberId own_id, std::size_t memory_size, StagedOwnerLookup find_staged_owners = {},
         FillObserver on_progress = {});

  /// Call it once, when the catalog has caught up.
  void start_filling();
  /// Call it after `CachePool::set_plan`. Otherwise the new plan is noticed at the next tick.
  void notify_plan_change();
  /// Returns once the pieces that the current tables and plan do not need are off the disk. One
  /// call at a time.
  Task<> evict_unplanned_pieces();

  /// At most one tick old.
  std::shared_ptr<const FillProgress> get_progress() const;

 private:
  Task<> run_fill_loop();
  Task<> follow_commits();
  void follow_plan();
  void mark_table(TableId id);
  void advance_tick();
  /// Whether a table or a section is being read, which may demand pieces that are now unplanned.
  bool is_discovering() const;
  void start_discovery();
  Task<> update_table(TableId id);
  Task<> list_blocks(FillInventory::Listing listing);
  FillLimits compute_limits() const;
  Task<> run_transfer(FillTransfer transfer, FillSource source);
  void publish_progress();

  ObjectCache& cache_;
  DiskTier& disk_;
  Catalog& catalog_;
  const Executor executor_;
  const MemberId own_id_;
  const std::uint64_t max_transfer_size_;
  FillFetcher fetcher_;
  const FillObserver on_progress_;

  /// Only the thread of `executor_` uses the members up to the mutex.
  FillScheduler scheduler_;
  FillInventory inventory_{own_id_, scheduler_};
  std::shared_ptr<const ResidencyPlan> plan_ = std::make_shared<ResidencyPlan>();
  /// For each table, the plan that last had other ranges or owners than the present one.
  ResidencyPlan previous_plan_;
  /// The tables to update, those being updated, and those whose version could not be loaded.
  absl::btree_set<TableId> changed_tables_;
  absl::btree_set<TableId> updating_tables_;
  absl::btree_set<TableId> failed_tables_;
  /// The last commit whose tables have been marked.
  Lsn marked_lsn_;
  std::size_t running_listing_count_ = 0;
  std::uint64_t tick_count_ = 0;
  /// While positive, no unplanned piece is retained. Any thread may set it.
  std::atomic<std::uint64_t> eviction_tick_count_ = 0;
  TimePoint next_warning_time_;
  /// Set when the fill loop has work.
  std::shared_ptr<Event> wakeup_ = std::make_shared<Event>();

  mutable std::mutex mutex_;
  std::shared_ptr<const FillProgress> progress_;
};

/// For a server without a filler. Nothing else would evict the pieces that an earlier process left
/// on `disk`, and they take the space of the demand-filled cache.
Task<> erase_all_pieces(DiskTier& disk);

}  // namespace fenceline
