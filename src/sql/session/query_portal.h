#pragma once

#include <list>
#include <memory>
#include <vector>

#include "common/eager_task.h"
#include "common/statement_memory.h"
#include "sql/session/planned_query.h"
#include "sql/session/session_effects.h"
#include "sql/session/session_portal.h"
#include "transaction/transaction.h"

namespace fenceline {

/// Executes a plan. A read uses the snapshot of its Bind. A write takes one when it executes, after
/// it has locked its table.
class QueryPortal final : public SessionPortal {
 public:
  static Task<Result<std::shared_ptr<QueryPortal>>> bind(SessionState& session,
                                                         std::shared_ptr<PlannedQuery> query,
                                                         std::vector<Value> parameters);

  /// `query` is valid for `context`.
  QueryPortal(SessionState& session, std::shared_ptr<PlannedQuery> query, StatementContext context,
              std::vector<Value> parameters);

  const std::vector<ResultColumn>& get_result_columns() const override {
    return plan_->get_result_columns();
  }
  Task<Result<std::optional<RowBatch>>> fetch_batch(std::size_t max_row_count) override;
  bool try_finish() override;
  bool has_set_returning_call() const override { return plan_->has_set_returning_call(); }
  Task<Status> buffer_rows() override;
  StatementMemory* find_statement_memory() override { return &memory_; }
  void release_sent_rows() override;
  std::string get_command_tag(std::uint64_t sent_row_count) const override;
  bool is_read() const override { return plan_->get_write_target() == nullptr; }

 private:
  using Attempt = Task<Status> (QueryPortal::*)();

  Task<Status> start_read_of_own_changes();
  /// Precedes the first fetch after `start_read_of_own_changes`.
  void resume_read_of_own_changes();
  reply::Rows get_read_rows() const;
  /// The committed versions on which the transaction's views of the read tables are based.
  std::vector<ObjectReference> list_view_versions() const;
  /// Whether the write reads no table but its target, and returns no rows.
  bool may_share_slot() const;
  /// Afterwards, the target's name resolves to a locked table in the snapshot of `context_`.
  Task<Status> lock_write_target();
  Task<Status> execute_write();
  /// Like `run_attempt`, and starts again for as long as it has read an outdated row.
  Task<Status> run_write_attempt();
  Task<Status> start_plan();
  /// Starts the plan unless it is running, and fetches its first rows.
  Task<Status> run_attempt();
  EagerTask fetch_first_rows();
  Task<Status> fetch_pending_rows();
  /// Appends to `buffered_batches_`, and resets `stream_` at its end.
  Task<Status> fill_buffer();
  /// The size of the rows that remain in the portal after the current fetch.
  std::size_t get_retained_size() const;
  /// Counts the committed versions that `stream_` reads, until `end_execution`.
  Task<Status> keep_read_versions();
  void end_execution();
  /// Reserves the memory for sending the long rows of `batch`, while the statement can restart.
  Status reserve_long_rows(const RowBatch& batch);
  /// Handles the failure of an attempt: repeats it if it was refused memory that other statements
  /// release.
  Task<Status> restart_after_refusal(Status status, Attempt attempt = &QueryPortal::run_attempt);
  Task<Status> update_plan();

  SessionState& session_;
  std::shared_ptr<PlannedQuery> query_;
  std::shared_ptr<QueryPlan> plan_;
  std::shared_ptr<QueryPlan> previous_plan_;
  std::shared_ptr<Transaction> writer_;
  /// Set during `execute_write`, unless the write cannot start again.
  const Transaction::Savepoint* restart_point_ = nullptr;
  /// Set while the statement can start again, unless it cannot change the session.
  SessionEffects* effects_ = nullptr;
  StatementMemory memory_;
  StatementContext context_;
  std::vector<Value> parameters_;
  std::unique_ptr<RowStream> stream_;
  std::vector<std::shared_ptr<const TableVersion>> kept_versions_;
  bool has_started_ = false;
  /// The transaction's change sequence at `start_read_of_own_changes`, until the first fetch.
  std::optional<std::uint64_t> bound_change_sequence_;
  std::vector<ObjectReference> bound_view_versions_;
  /// `max_row_count` of the current fetch, which is 0 in `buffer_rows`.
  std::size_t row_limit_ = kAllRows;
  std::optional<RowBatch> pending_rows_;
  /// The rows between `pending_rows_` and `stream_`.
  std::list<RowBatch> buffered_batches_;
  std::size_t buffered_size_ = 0;
  /// Charges the current attempt, whose grant can be all that its user may hold.
  MemoryReservation pending_memory_{"the rows of a cursor"};
  std::uint64_t affected_row_count_ = 0;
};

}  // namespace fenceline
