#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <atomic>
#include <cstdint>
#include <list>
#include <mutex>
#include <optional>
#include <vector>

#include "common/event.h"
#include "schema/table_definition.h"
#include "transaction/lock_mode.h"
#include "transaction/lock_validator.h"
#include "transaction/wait_limits.h"

namespace fenceline {

enum class LockKind : std::uint8_t {
  /// The name of a table or an index.
  kRelation,
  /// The rows of one partition. The holder of a key has it in kRowShare or kRowExclusive mode.
  kPartition,
  /// One value of a primary key.
  kKey,
  /// Has the name and the element of a kKey. A transaction that has changed that row holds it in
  /// kRowExclusive mode, so that others can await the change without awaiting FOR UPDATE.
  kRowChange,
  /// Has the name and the element of a kPartition; see `RowLocker::exclude_writers`. It protects no
  /// data, so a request ignores the lock timeout, and is granted in place of a deadlock.
  kExclusion,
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

/// Tells whether the locks of one transaction have ended; see `LockValidator`. Thread-safe.
class LockLifetime {
 public:
  LockLifetime(const LockValidator& validator, Epoch epoch, Lsn begin_lsn)
      : validator_(validator), epoch_(epoch), begin_lsn_(begin_lsn) {}

  [[nodiscard]] Status check_validity() const { return validator_.check_locks(epoch_, begin_lsn_); }
  /// The locks no longer end by themselves, because the commit may succeed. The transaction must
  /// call `check_validity` afterwards.
  void begin_commit() { is_committing_ = true; }
  /// If true, the transaction can no longer commit. That depends on the order of the two loads.
  bool has_ended() const { return !check_validity() && !is_committing_; }

 private:
  const LockValidator& validator_;
  const Epoch epoch_;
  const Lsn begin_lsn_;
  std::atomic<bool> is_committing_ = false;
};

/// A transaction or, without `transaction`, a session. Owners of one session never conflict.
struct LockOwner {
  /// Equal for the owners of one session, of which at most one waits.
  LockOwner get_session() const { return process_id == 0 ? *this : LockOwner{{}, process_id}; }

  TransactionId transaction;
  /// 0 for background work.
  std::int32_t process_id = 0;
  /// May be null. Valid while the owner holds or awaits a lock.
  const LockLifetime* lifetime = nullptr;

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
/// the holders. An owner whose `LockLifetime` has ended blocks nobody.
///
/// A *yielding* request blocks no later one until the holders that it found have ended. It then
/// blocks them for a limited time, which doubles whenever it has to yield again.
///
/// Invariant: the waits have no cycle, because the request that would close one fails.
class LockTable {
 public:
  /// `owner` may already hold the lock. Errors: kDeadlockDetected; kQueryCanceled;
  /// kLockNotAvailable, whose detail names the blocking processes; kSerializationFailure if the
  /// lifetime of `owner` ends during the wait.
  Task<Status> acquire_lock(LockOwner owner, const LockTarget& target, LockMode mode,
                            const WaitLimits& limits, bool is_yielding = false);
  /// Whether `try_acquire_lock` would succeed.
  bool is_available(LockOwner owner, const LockTarget& target, LockMode mode);
  /// Never waits. Errors: kLockNotAvailable.
  [[nodiscard]] Status try_acquire_lock(LockOwner owner, const LockTarget& target, LockMode mode);
  /// `owner` holds `target` in each of `modes`.
  void release_lock(LockOwner owner, const LockTarget& target, LockModeSet modes);

  /// Omits the granted locks of `LockKind::kRowChange` and `LockKind::kExclusion`.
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
    /// For kExclusion: holders count as earlier requests.
    bool is_optional = false;
    /// In `lock.waiters`, or at their end until it waits.
    std::list<Waiter*>::iterator position;
    TimePoint start_time;
    Event granted;
    /// While this is set, later requests do not wait for this one.
    bool is_yielding = false;
  };

  /// The progress of a request with `LockWaitPolicy::kYield`.
  struct YieldState {
    std::vector<LockOwner> awaited_holders;
    Deadline blocking_deadline;
    Duration blocking_duration = std::chrono::milliseconds(100);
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
  void start_yielding(Waiter& waiter, YieldState& state);
  /// Returns false as `resolve_cycles` does.
  bool update_yielding(Waiter& waiter, YieldState& state);
  void remove_waiter(Waiter& waiter);
  void grant_to_waiters(Lock& lock);

  mutable std::mutex mutex_;
  absl::node_hash_map<LockTarget, Lock> locks_;
  /// By `LockOwner::get_session`.
  absl::flat_hash_map<LockOwner, Waiter*> waiters_;
};

}  // namespace fenceline
