#pragma once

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

  /// Returns the other replica that stages `object`, if there is one.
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

  /// See `LocalReader::StagedSource`.
  Task<std::optional<SharedBytes>> read_staged_extent(Extent extent, RequestClass request_class);
  Task<> run_loop();
  Task<> run_load(ObjectReference object);
  Task<bool> load_object(ObjectReference object);

  ObjectReader& store_;
  ObjectCache& cache_;
  /// Null without a disk tier.
  DiskTier* disk_;
  const Executor executor_;
  const MemberId own_id_;

  mutable std::mutex mutex_;
  StagedInventory inventory_;
  BatchIdentity last_batch_;
  /// Set when `inventory_` may have actions. Only `run_loop` replaces it, and awaits it.
  std::optional<Event> wakeup_{std::in_place};
};

}  // namespace fenceline
