#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "common/event.h"
#include "common/interruption.h"
#include "common/memory_account.h"

namespace fenceline {

/// The statements that wait for a grant. Users take turns, and the statements of one user are
/// admitted in the order of their arrival. Thread-safe.
///
/// A statement waits only for *active* statements, which compute or have just exchanged data with
/// their clients. Memory that waits for a client or for a lock is not waited for, so the queue is
/// never part of a deadlock. See journal/query-memory.md.
class MemoryQueue {
 public:
  /// A statement stays active for this long while it waits for its client.
  static constexpr Duration kMaxClientDelay = std::chrono::seconds(3);

  /// Declares memory whose release depends on no client and no lock, so that statements wait for it
  /// even if it is charged to no account.
  class PendingRelease {
   public:
    PendingRelease() = default;
    PendingRelease(const PendingRelease&) = delete;
    ~PendingRelease();

    void add_size(std::size_t size);

   private:
    std::size_t size_ = 0;
    bool is_large_ = false;
  };

  static MemoryQueue& get_instance();

  /// Gives `account` a grant of `size`, or of all that is available once no active statement holds
  /// the rest. Returns the size of the grant. `account` is not active meanwhile.
  /// Errors: kQueryCanceled.
  Task<Result<std::size_t>> wait_for_grant(MemoryAccount& account, std::size_t size,
                                           const Interruption& interruption);
  bool has_waiters() const { return waiter_count_ > 0; }

  /// For `MemoryAccount`. A statement is registered from its first reservation on.
  void add_statement(MemoryAccount& account);
  void remove_statement(MemoryAccount& account);
  /// For a `MemoryReservation` of no account, such as one of planning or of a lookup's first
  /// attempt. Its part above `kMaxSmallSize` counts as a small statement.
  void resize_unattributed(std::size_t old_size, std::size_t new_size);

 private:
  struct Waiter {
    MemoryAccount& account;
    std::size_t size = 0;
    bool is_admitted = false;
    std::shared_ptr<Event> wake_up = std::make_shared<Event>();
  };

  struct UserQueue {
    UserMemory* user = nullptr;
    std::list<Waiter*> waiters;
    /// When the first of `waiters` became the first.
    TimePoint turn_start_time;
  };

  /// Wakes the admitted waiters afterwards, so that none preempts a holder of `mutex_`.
  void unlock_and_wake(std::unique_lock<std::mutex>& lock);

  /// All of these require `mutex_`.
  void add_waiter(Waiter& waiter);
  void remove_waiter(Waiter& waiter);
  void admit_waiters();
  /// Admits the first waiter of `queue`, or else adds what it needs to `claimed_size`, the memory
  /// that is left to earlier waiters.
  bool admit_first_waiter(const UserQueue& queue, std::size_t& claimed_size, TimePoint now);
  /// Whether active statements, of `user` unless that is null, will release much memory.
  bool expects_release(const UserMemory* user, bool includes_small_statements, TimePoint now) const;

  std::mutex mutex_;
  absl::flat_hash_set<const MemoryAccount*> statements_;
  /// None is empty. The user whose turn it is comes first.
  std::list<UserQueue> queues_;
  std::atomic<std::size_t> waiter_count_ = 0;
  std::atomic<std::size_t> large_pending_release_count_ = 0;
  std::atomic<std::size_t> unattributed_size_ = 0;
  TimePoint admission_time_;
  std::vector<std::shared_ptr<Event>> pending_wake_ups_;
};

}  // namespace fenceline
