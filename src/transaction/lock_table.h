#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <list>
#include <mutex>
#include <optional>
#include <vector>

#include "common/event.h"
#include "schema/table_definition.h"
#include "transaction/lock_mode.h"
#include "transaction/wait_limits.h"

namespace fenceline {

enum class LockKind : std::uint8_t {
  /// The name of a table or an index.
  kRelation,
  /// The rows of one partition. The holder of a key has it in kRowShare or kRowExclusive mode.
  kPartition,
  /// One value of a primary key.
  kKey,
  /// These are shared to make a table depend on the object, and exclusive to drop it.
  kSchema,
  kUser,
  /// A key that an application chooses. `element` is its one or two numbers, as text.
  kAdvisory,
};

/// What a lock protects. The object need not exist.
struct LockTarget {
  LockKind kind = LockKind::kRelation;
  /// That of the table for a partition or a key. A schema or a user has an empty `name.schema`.
  QualifiedName name;
  /// The name of the partition, or the encoded key.
  std::string element;

  friend auto operator<=>(const LockTarget&, const LockTarget&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const LockTarget& target) {
    return Hash::combine(std::move(hash), target.kind, target.name, target.element);
  }
};

/// A transaction or, without `transaction`, a session. Owners of one session never conflict.
struct LockOwner {
  /// Equal for the owners of one session, of which at most one waits.
  LockOwner get_session() const { return process_id == 0 ? *this : LockOwner{{}, process_id}; }

  TransactionId transaction;
  /// 0 for background work.
  std::int32_t process_id = 0;

  friend bool operator==(const LockOwner&, const LockOwner&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const LockOwner& owner) {
    return Hash::combine(std::move(hash), owner.transaction, owner.process_id);
  }
};

/// One mode of one lock that an owner holds or awaits.
struct LockRequest {
  LockTarget target;
  LockMode mode = LockMode::kAccessShare;
  LockOwner owner;
  /// Absent once it is granted.
  std::optional<TimePoint> wait_start_time;
};

/// Counts a wait of a transaction for another one's "lock" or "commit".
void record_transaction_wait(const std::string& reason);

/// The locks of all owners. Only writers take them. Thread-safe.
///
/// A request waits for the holders and the earlier requests that conflict with it, so none starves.
/// That of a holder, and one whose position in the queue would cause a deadlock, waits only for
/// the holders.
///
/// Invariant: the waits have no cycle, because the request that would close one fails.
class LockTable {
 public:
  /// `owner` may already hold the lock. Errors: kDeadlockDetected; kQueryCanceled;
  /// kLockNotAvailable, whose detail names the blocking processes.
  Task<Status> acquire_lock(LockOwner owner, const LockTarget& target, LockMode mode,
                            const WaitLimits& limits);
  /// Never waits. Errors: kLockNotAvailable.
  [[nodiscard]] Status try_acquire_lock(LockOwner owner, const LockTarget& target, LockMode mode);
  /// `owner` holds `target` in each of `modes`.
  void release_lock(LockOwner owner, const LockTarget& target, LockModeSet modes);

  std::vector<LockRequest> list_requests() const;
  /// The owners for which the session `process_id` waits.
  std::vector<LockOwner> list_blockers(std::int32_t process_id) const;

 private:
  struct Lock;

  struct Holder {
    LockOwner owner;
    LockModeSet modes = 0;
  };

  struct Waiter {
    LockOwner owner;
    LockMode mode;
    Lock& lock;
    bool skips_queue = false;
    /// In `lock.waiters`, or at their end until it waits.
    std::list<Waiter*>::iterator position;
    TimePoint start_time;
    Event granted;
  };

  struct Lock {
    absl::InlinedVector<Holder, 1> holders;
    std::list<Waiter*> waiters;
  };

  Waiter make_waiter(LockOwner owner, const LockTarget& target, LockMode mode);
  /// Calls `visit(owner, is_holder)` for those that `waiter` awaits, until it returns false. It
  /// omits the requests that a visited request awaits too. Returns whether it visited all.
  static bool visit_blockers(const Waiter& waiter, auto visit);
  /// Makes `waiter` a holder unless it has a blocker.
  static bool try_grant(const Waiter& waiter);
  static std::unexpected<Error> make_wait_error(ErrorCode code, std::string_view cause,
                                                const LockTarget& target, const Waiter& waiter);
  /// Returns nothing unless `start` waits for itself. Otherwise returns a request on that cycle
  /// that waits for another request, or null if each waits for a holder.
  std::optional<Waiter*> find_cycle(Waiter& start, bool includes_queues) const;
  /// Ends the cycles through `waiter`. Returns false if only a failure can.
  bool resolve_cycles(Waiter& waiter);
  void remove_waiter(Waiter& waiter);
  void grant_to_waiters(Lock& lock);

  mutable std::mutex mutex_;
  absl::node_hash_map<LockTarget, Lock> locks_;
  /// By `LockOwner::get_session`.
  absl::flat_hash_map<LockOwner, Waiter*> waiters_;
};

}  // namespace fenceline
