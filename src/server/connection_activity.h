#pragma once

#include "server/client_socket.h"
#include "sql/activity/activity_registry.h"
#include "sql/activity/advisory_locks.h"
#include "sql/session/session.h"

namespace fenceline {

/// Records what one connection does, for the monitoring views and the log, and ends it on request.
/// Used from the socket's executor. A statement that ran before costs no lock and no allocation.
class ConnectionActivity final : public Backend {
 public:
  /// The arguments must outlive this object, whose destructor rolls `session` back.
  ConnectionActivity(ClientSocket& socket, Session& session, ActivityRegistry& registry);
  ConnectionActivity(const ConnectionActivity&) = delete;
  ConnectionActivity& operator=(const ConnectionActivity&) = delete;
  ~ConnectionActivity() override;

  /// Returns false if the connection must end instead. After a commit, a terminated session still
  /// completes the request if `is_inert`, which means that the message runs and commits nothing.
  [[nodiscard]] bool begin_message(bool is_inert) {
    if (advisory_locks_) check_advisory_locks();
    if (settings_->min_logged_duration) message_start_time_ = Clock::now();
    return !termination_cause_ || (request_has_commit_ && is_inert);
  }
  /// Follows a message of `type` that has succeeded.
  void end_message(char type) {
    if (message_start_time_) log_duration(type);
  }
  /// Follows a message that has failed.
  void record_error(const Error& error);
  /// Accompanies ReadyForQuery, `duration` after the first message of the request.
  void end_request(Duration duration);

  /// Shows the text of a Query or Parse message, which must stay valid until the next call of
  /// `keep_query`, `show_statement` or `record_error`.
  void show_query(std::string_view sql) {
    query_ = sql;
    label_.reset();
  }
  /// Takes the text that `show_query` received.
  void keep_query(std::string&& sql);
  /// Shows the statement of a message of the extended protocol.
  void show_statement(const std::shared_ptr<const StatementLabel>& label) {
    query_.reset();
    if (label_ != label) label_ = label;
  }

  /// Precedes each run of `portal`.
  void begin_execution(const Portal& portal);
  /// Like `Portal::fetch_batch`, and then acquires an advisory lock that the statement deferred.
  /// Errors: kQueryCanceled if the connection must end.
  Task<Result<std::optional<RowBatch>>> fetch_batch(Portal& portal, std::size_t max_row_count) {
    return termination_cause_ || label_->is_advisory_call ? fetch_and_lock(portal, max_row_count)
                                                          : portal.fetch_batch(max_row_count);
  }
  void record_copy_input() { is_copy_input_ = true; }
  /// One of these two follows a run that has sent `row_count` rows. The second returns the command
  /// tag.
  void suspend_execution(Portal& portal, std::uint64_t row_count) {
    count_execution(portal, row_count, "");
  }
  std::string complete_execution(Portal& portal, std::uint64_t row_count);

  bool is_terminated() const { return termination_cause_.has_value(); }
  /// Returns the error with which `cause` ends the connection. Within a request that has a commit
  /// that is kCommitOutcomeUnknown, because a driver reports it as the outcome of the request.
  Error make_final_error(Error cause) const;
  /// Requires `is_terminated`.
  void append_termination_error();

  void begin_statement(absl::Time time) override;
  void end_transaction(bool is_commit) override;
  void begin_commit() override { is_committing_ = true; }
  const SessionIdentity& get_identity() const override { return session_.get_identity(); }
  BackendStatus get_status() const override;
  bool can_defer_lock() const override { return can_defer_lock_; }
  void add_notice(Notice notice) override { session_.add_notice(std::move(notice)); }
  void cancel_statement() override { session_.cancel(); }
  void terminate_session(TerminationCause cause) override;
  std::shared_ptr<AdvisoryLocks> get_advisory_locks() override;

 private:
  Task<Result<std::optional<RowBatch>>> fetch_and_lock(Portal& portal, std::size_t max_row_count);
  void count_execution(Portal& portal, std::uint64_t row_count, std::string_view tag);
  void log_duration(char message_type);
  /// As in PostgreSQL, a change of transaction_timeout starts or stops the timer, but does not move
  /// a running one.
  void update_transaction_deadline() {
    if (settings_->transaction_timeout.count() == 0) {
      transaction_deadline_ = kNoDeadline;
    } else if (transaction_deadline_ == kNoDeadline && status_.transaction_start_time) {
      start_transaction_timeout();
    }
  }
  void start_transaction_timeout();
  void schedule_transaction_check();
  void check_advisory_locks();
  void schedule_lock_check();

  ClientSocket& socket_;
  Session& session_;
  ActivityRegistry& registry_;
  const std::shared_ptr<const SessionSettings>& settings_ = session_.get_settings();
  /// `get_status` computes the fields that are not kept up to date here.
  BackendStatus status_;
  /// Absent if the text of `label_` is shown.
  std::optional<std::string_view> query_;
  std::string kept_query_;
  /// Null until a statement is prepared.
  std::shared_ptr<const StatementLabel> label_;
  absl::Time step_start_time_;
  bool can_defer_lock_ = false;
  bool is_copy_input_ = false;
  bool is_committing_ = false;
  /// Whether a commit has succeeded or had an unknown outcome since the last ReadyForQuery.
  bool request_has_commit_ = false;
  /// Absent unless log_min_duration_statement applies to the current message.
  std::optional<TimePoint> message_start_time_;
  Deadline transaction_deadline_ = kNoDeadline;
  /// That of `transaction_timer_`, which outlives transactions so that each need not start one.
  Deadline transaction_check_time_ = kNoDeadline;
  std::shared_ptr<ClientSocket::Timer> transaction_timer_;
  std::shared_ptr<ClientSocket::Timer> lock_timer_;
  std::optional<TerminationCause> termination_cause_;
  /// Last, so that no exception can follow the registration.
  ThreadActivity& thread_;
};

}  // namespace fenceline
