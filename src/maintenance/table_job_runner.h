#pragma once

#include <deque>
#include <map>

#include "maintenance/table_job.h"
#include "replication/replication_status.h"

namespace fenceline {

/// Runs the steps of jobs while this server is the primary. Tables take turns, one commit each. A
/// step waits for memory and for the store's quota, and is retried after an error. The runner has a
/// thread of its own, and its arguments must outlive it.
class TableJobRunner {
 public:
  /// Examines the tables that have changed, once in each `interval`. On one table, each of `jobs`
  /// has priority over the later ones.
  TableJobRunner(Catalog& catalog, ObjectCache& cache, TransactionManager& transactions,
                 const ReplicationStatus& replication, std::vector<const TableJob*> jobs,
                 Duration interval);

  /// Examines `table` without waiting for the interval. Returns the error of a step that has failed
  /// repeatedly, and is still retried. Thread-safe.
  Task<Status> request_work(TableId table);

 private:
  /// kDeferred means that work remains for a later round, after an error or a conflict.
  enum class Outcome : std::uint8_t { kFinished, kCommitted, kDeferred };

  /// Delays the next attempt after consecutive failures.
  struct Backoff {
    void record_failure(Error cause, Duration min_delay);

    int failure_count = 0;
    Duration delay{};
    TimePoint retry_time;
    Error error;
  };

  /// Tells for how long no client has changed a partition.
  struct ChangeObserver {
    Duration measure_idle_time(const TableState& table, const ContentView& content);

    Checksum content_identity;
    /// Stays the same across the commits of jobs.
    ObjectId origin;
    TimePoint change_time;
  };

  struct TableWork {
    /// Also while it has its turn.
    bool is_queued = false;
    /// Whether the last turn committed steps of partitions.
    bool is_table_step_due = false;
    /// The last version in which no job had work.
    std::optional<ObjectId> examined_version;
    /// Follows an error that belongs to no partition, such as that of an upload.
    Backoff table_backoff;
    /// All backoffs are cleared when it changes.
    DefinitionVersion definition_version;
    /// By job and partition name.
    std::map<const TableJob*, std::map<std::string, Backoff, std::less<>>> backoffs;
    /// By partition name.
    std::map<std::string, ChangeObserver> observers;
  };

  struct PlannedStep;

  Task<> run_rounds();
  void enqueue_table(const TableEntry& entry);
  /// A worker that waits for a table's lock does not count, so that it delays no other table.
  std::size_t get_worker_limit() const;
  void start_worker();
  Task<> process_queue();
  Task<Result<Outcome>> run_turn(TableId table, TableWork& work);
  /// Runs one step each for some partitions of `base`, in one transaction.
  Task<Result<Outcome>> run_steps(const TableJob& job, const TableState& base, TableWork& work);
  /// Runs the table step of `job` in one transaction, if `base` needs one.
  Task<Result<Outcome>> run_table_step(const TableState& base, bool is_interleaved);
  /// Reserves `memory_size` bytes for the duration of `preparation`.
  Task<Status> run_preparation(std::size_t memory_size, Task<Status> preparation);
  /// See `open_table_for_steps`.
  Task<Result<std::optional<TableState>>> lock_table(const TableEntry& entry,
                                                     Transaction& transaction,
                                                     std::vector<std::string> partition_names = {});
  /// Sets `planned.status`, and always succeeds, so that a partition cannot fail the others.
  Task<Status> prepare_step(PlannedStep& planned, Transaction& transaction);
  /// Locks the table, and returns false if all of `steps` have failed or are obsolete.
  Task<Result<bool>> commit_steps(const TableJob& job, const TableEntry& entry,
                                  std::span<PlannedStep> steps, Transaction& transaction);

  Catalog& catalog_;
  ObjectCache& cache_;
  TransactionManager& transactions_;
  const ReplicationStatus& replication_;
  const std::vector<const TableJob*> jobs_;
  const Duration interval_;
  std::map<TableId, TableWork> tables_;
  std::deque<TableId> queue_;
  std::size_t worker_count_ = 0;
  std::size_t lock_waiter_count_ = 0;
  std::size_t reserved_memory_size_ = 0;
  /// The last member, so that its thread ends first.
  EventLoop loop_{"table-jobs"};
};

}  // namespace fenceline
