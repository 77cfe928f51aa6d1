#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "common/task.h"
#include "sql/activity/backend.h"
#include "sql/activity/statement_statistics.h"

namespace fenceline {

class LockTable;

/// The columns of pg_stat_database that sessions count.
struct DatabaseCounts {
  void add_counts(const DatabaseCounts& other);

  std::uint64_t commit_count = 0;
  std::uint64_t rollback_count = 0;
  std::uint64_t returned_row_count = 0;
  std::uint64_t inserted_row_count = 0;
  std::uint64_t updated_row_count = 0;
  std::uint64_t deleted_row_count = 0;
  std::uint64_t deadlock_count = 0;
  std::uint64_t session_count = 0;
  std::uint64_t open_session_count = 0;
  std::uint64_t killed_session_count = 0;
  Duration active_time{};
};

/// What the sessions of one I/O thread share. Only that thread uses it.
struct alignas(64) ThreadActivity {
  Executor executor;
  StatementBuffer statements;
  DatabaseCounts counts;
  absl::flat_hash_map<std::int32_t, Backend*> backends;
};

/// The sessions of a server, and their statistics. Thread-safe.
///
/// Invariant: only the I/O thread of a session touches its state. A reader sends a task to that
/// thread, so it cannot race with a statement or with the end of the session, and a statement
/// needs no lock or atomic operation to be observable. The functions that read therefore block, and
/// an I/O thread must not call them.
class ActivityRegistry {
 public:
  /// Returns `LockValidator::get_unordered_lsn`, or nothing unless this server holds the lease.
  using UnorderedLsnSource = std::function<std::optional<Lsn>()>;

  /// `lock_table` is null on a replica.
  ActivityRegistry(LockTable* lock_table, UnorderedLsnSource get_unordered_lsn)
      : lock_table_(lock_table), get_unordered_lsn_(std::move(get_unordered_lsn)) {}

  LockTable* find_lock_table() const { return lock_table_; }
  std::optional<Lsn> get_unordered_lsn() const { return get_unordered_lsn_(); }
  absl::Time get_start_time() const { return start_time_; }

  /// The thread of `backend` calls these two.
  ThreadActivity& add_backend(Backend& backend, const Executor& executor);
  void remove_backend(const Backend& backend);

  /// Awaits `visit` on the thread of the session, which can end once that task suspends. Returns
  /// false if there is no such session.
  bool visit_backend(std::int32_t process_id, const std::function<Task<>(Backend&)>& visit);
  /// Ordered by process ID.
  std::vector<BackendStatus> list_backends();
  DatabaseCounts sum_database_counts();
  /// The result includes each statement that ended before the call.
  StatementStatistics& collect_statements();

 private:
  void visit_threads(const std::function<Task<>(ThreadActivity&)>& visit);

  LockTable* const lock_table_;
  const UnorderedLsnSource get_unordered_lsn_;
  const absl::Time start_time_ = absl::Now();
  StatementStatistics statements_;
  /// Guards the two maps, but not the contents of a `ThreadActivity`.
  std::mutex mutex_;
  std::map<std::thread::id, ThreadActivity> threads_;
  absl::flat_hash_map<std::int32_t, ThreadActivity*> threads_by_process_id_;
};

}  // namespace fenceline
