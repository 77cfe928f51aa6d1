#pragma once

#include <map>
#include <memory>

#include "common/inactive_memory_scope.h"
#include "common/memory_budget.h"
#include "transaction/lock_table.h"

namespace fenceline {

class ActivityRegistry;

enum class LockScope : std::uint8_t { kSession, kTransaction };

struct AdvisoryLock {
  /// See `LockKind::kAdvisory`. A comma separates two numbers.
  std::string key;
  /// kShared or kExclusive.
  LockMode mode = LockMode::kExclusive;

  friend auto operator<=>(const AdvisoryLock&, const AdvisoryLock&) = default;
};

struct AdvisoryRequest {
  AdvisoryLock lock;
  LockScope scope = LockScope::kSession;
  /// Zero disables it.
  Duration lock_timeout{};
};

/// The advisory locks of one session. Used only on its I/O thread.
///
/// Invariant: the locks are valid only while this server holds the lease of the epoch in which the
/// first of them was requested. They exist only in its memory, so after a takeover the new primary
/// grants the same keys again. They also end when a commit appears after it has reported an unknown
/// outcome, because the next holder of its locks may have read the state before it. A session for
/// which `are_lost` must therefore run no statement and start no commit.
class AdvisoryLocks {
 public:
  AdvisoryLocks(const ActivityRegistry& registry, std::int32_t process_id,
                const std::shared_ptr<MemoryAccount>& account);

  /// Returns false if the request would have to wait.
  /// Errors: kReadOnlyTransaction unless this server is the primary; kOutOfMemory.
  [[nodiscard]] Result<bool> try_acquire_lock(const AdvisoryRequest& request);
  /// For a query thread, which can outlive its statement: the wait ends at `cancel_waits`.
  /// `statement_memory` is inactive during the wait.
  /// Errors: those of `try_acquire_lock` and `LockTable::acquire_lock`.
  Task<Status> acquire_lock(AdvisoryRequest request,
                            std::shared_ptr<MemoryAccount> statement_memory);

  /// Lets a statement that does nothing after `request` wait without a thread. The session calls
  /// `acquire_deferred_lock` before it sends the row.
  void defer_request(AdvisoryRequest request) { deferred_request_ = std::move(request); }
  bool has_deferred_request() const { return deferred_request_.has_value(); }
  Task<Status> acquire_deferred_lock(const Interruption& interruption);

  /// Undoes one acquisition with `LockScope::kSession`. Returns false if there is none.
  bool release_session_lock(const AdvisoryLock& lock);
  void release_session_locks();

  std::size_t get_transaction_lock_count() const { return transaction_locks_.size(); }
  /// Releases the locks with `LockScope::kTransaction` that followed the first `kept_count`, and
  /// cancels the waits.
  void release_transaction_locks(std::size_t kept_count);

  /// These three are for a statement that can run again. With `defers_releases`, a lock that it
  /// releases stays in the `LockTable` until `end_statement`. A new object is within a statement.
  void begin_statement(bool defers_releases);
  /// Undoes the acquisitions and releases of the statement so far. Each lock stays in the
  /// `LockTable` until `end_statement`: the next run must not await it behind a session that awaits
  /// the statement's row locks. Returns false, and has no effect, if a release cannot be undone.
  bool discard_run();
  void end_statement();

  /// Whether the session holds and awaits no lock.
  bool is_empty() const { return uses_.empty() && !deferred_request_; }
  bool are_lost() const;

 private:
  /// The reasons to keep a lock in the `LockTable`.
  struct Uses {
    std::uint64_t session_count = 0;
    bool is_held_by_transaction = false;
    /// Another thread can grant a request before its waiter resumes.
    std::uint32_t request_count = 0;
    bool is_granted = false;
    /// Whether it is in `StatementState::retained_locks`.
    bool is_retained = false;
  };
  using Entry = std::map<AdvisoryLock, Uses>::iterator;

  struct StatementState {
    bool defers_releases = false;
    std::size_t transaction_lock_count = 0;
    /// The initial value of each `Uses::session_count` that differs from it.
    std::map<AdvisoryLock, std::uint64_t> session_counts;
    std::vector<Entry> retained_locks;
  };

  Result<Entry> begin_request(const AdvisoryLock& lock);
  /// `status` is the answer of the `LockTable`.
  Status end_request(Entry entry, LockScope scope, Status status);
  Task<Status> wait_for_lock(AdvisoryRequest request, const Interruption& interruption);
  void cancel_waits();
  /// Can erase `entry`.
  void set_session_count(Entry entry, std::uint64_t count);
  void retain_lock(Entry entry);
  void release_if_unused(Entry entry);

  const ActivityRegistry& registry_;
  const LockOwner owner_;
  /// Meaningful unless `uses_` is empty.
  Lsn unordered_lsn_;
  std::map<AdvisoryLock, Uses> uses_;
  /// In the order of their acquisition.
  std::vector<Entry> transaction_locks_;
  std::optional<AdvisoryRequest> deferred_request_;
  /// Null unless `acquire_lock` has followed `cancel_waits`.
  std::shared_ptr<Interruption> wait_interruption_;
  /// Shared by the concurrent calls of `acquire_lock`.
  std::weak_ptr<InactiveMemoryScope> inactive_memory_;
  std::optional<StatementState> statement_ = StatementState{};
  MemoryReservation memory_{"advisory locks"};
};

}  // namespace fenceline
