#pragma once

#include <atomic>
#include <mutex>

#include "cache/announcement.h"
#include "cache/disk_tier.h"
#include "cache/object_cache.h"
#include "log/log_state.h"
#include "residency/staged_inventory.h"

namespace fenceline {

/// Makes announced objects warm before they are visible. It translates the stream and the log into
/// the events of a StagedInventory, performs its I/O, and reads staged extents from their
/// provisional owners. Thread-safe. Stop the executor before destroying it.
class StagedLoader {
 public:
  /// `executor` has one thread. `memory_size` scales the number of remembered objects. Without a
  /// disk tier in `cache`, this replica only reads what others have staged. Construct it before
  /// `cache` is read.
  StagedLoader(ObjectReader& store, ObjectCache& cache, Executor executor, MemberId own_id,
               std::size_t memory_size);

  /// These two do not block. Call them from one thread, in the order of the stream.
  void handle_announcement(const Announcement& announcement);
  void handle_slot(const LogState& state, std::span<const Commit> commits);

  /// A `FillObserver`, and its result. See `StagedInventory::compute_copied_lsn`.
  void record_fill(Lsn known_lsn, const std::function<bool(TransactionId)>& is_needed);
  Lsn get_copied_lsn() const { return copied_lsn_; }
  void confirm_copies(Lsn copied_lsn);

  /// Returns the other replicas that stage `object`, the nearest first. If none is available, the
  /// first is the one that replaces them.
  MemberIds find_owners(const ObjectId& object) const;
  /// The handler of PeerRequestKind::kResidentRange. Requires a disk tier.
  Task<Result<SharedBytes>> answer_request(std::string body, RequestOptions options);

 private:
  /// The LSN of a commit's garbage, or else the epoch and the sequence of an abandoned transaction.
  using BatchIdentity = std::tuple<std::uint64_t, std::uint32_t, std::uint64_t>;

  /// The callers of these three hold `mutex_`.
  void apply_commit(const Commit& commit);
  void apply_new_garbage(const GarbageQueue& garbage);
  void notify_loop() { wakeup_->set(); }

  std::optional<Placement> find_placement(const ObjectId& object) const;
  /// Waits briefly if this replica loads `object` for a reader. Returns false if that load has not
  /// ended. See `StagedInventory::demand_object`.
  Task<bool> wait_for_load(ObjectId object);
  /// Returns empty bytes unless the disk has them.
  Task<Result<SharedBytes>> read_own_extent(Extent extent, RequestClass request_class);
  /// See `LocalReader::StagedSource`.
  Task<std::optional<SharedBytes>> read_staged_extent(Extent extent, ReadContext context);
  Task<> run_loop();
  Task<> run_load(StagingLoad load);
  Task<bool> load_object(StagingLoad load);

  ObjectReader& store_;
  ObjectCache& cache_;
  /// Null without a disk tier.
  DiskTier* disk_;
  const Executor executor_;
  const MemberId own_id_;

  std::atomic<Lsn> copied_lsn_;

  mutable std::mutex mutex_;
  StagedInventory inventory_;
  BatchIdentity last_batch_;
  std::uint64_t purge_count_ = 0;
  /// Set and replaced when any load ends.
  std::shared_ptr<Event> load_end_ = std::make_shared<Event>();
  /// Set when `inventory_` may have actions. Only `run_loop` replaces it, and awaits it.
  std::optional<Event> wakeup_{std::in_place};
};

}  // namespace fenceline
