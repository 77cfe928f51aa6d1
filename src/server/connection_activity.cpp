#include "server/connection_activity.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "common/server_time.h"
#include "common/utf8.h"
#include "pgwire/backend_messages.h"

namespace fenceline {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

/// How soon an idle client learns that its advisory locks are lost.
constexpr Duration kLockCheckInterval = std::chrono::milliseconds(50);

struct TerminationError {
  std::string_view sqlstate;
  std::string_view message;
};

/// Indexed by `TerminationCause`.
constexpr std::array<TerminationError, 3> kTerminationErrors{
    {{"57P01", "terminating connection due to administrator command"},
     {"25P04", "terminating connection due to transaction timeout"},
     {"57P01",
      "terminating connection because its advisory locks ended with the primary's lease, or "
      "with the appearance of a commit whose outcome was unknown"}}};

BackendStatus make_initial_status(const ClientSocket& socket, const Session& session) {
  const asio::ip::tcp::endpoint client = socket.get_remote_endpoint();
  const absl::Time now = get_server_time();
  return {.identity = session.get_identity(),
          .client_address = client.address().to_string(),
          .client_port = client.port(),
          .start_time = now,
          .state_change_time = now};
}

/// Returns the row count with which `tag` ends, or 0, and adds changed rows to `counts`.
std::uint64_t count_tagged_rows(std::string_view tag, bool is_copy_input, DatabaseCounts& counts) {
  std::uint64_t row_count = 0;
  if (!absl::SimpleAtoi(tag.substr(tag.rfind(' ') + 1), &row_count)) return 0;
  if (tag.starts_with("INSERT") || is_copy_input) counts.inserted_row_count += row_count;
  if (tag.starts_with("UPDATE") || tag.starts_with("MERGE")) counts.updated_row_count += row_count;
  if (tag.starts_with("DELETE")) counts.deleted_row_count += row_count;
  return row_count;
}

}  // namespace

ConnectionActivity::ConnectionActivity(ClientSocket& socket, Session& session,
                                       ActivityRegistry& registry)
    : socket_(socket),
      session_(session),
      registry_(registry),
      status_(make_initial_status(socket, session)),
      thread_(registry.add_backend(*this, socket.get_executor())) {
  session_.set_backend(this);
}

ConnectionActivity::~ConnectionActivity() {
  // A session that has left the views holds no lock.
  session_.roll_back();
  if (advisory_locks_) advisory_locks_->release_session_locks();
  session_.set_backend(nullptr);
  registry_.remove_backend(*this);
}

void ConnectionActivity::log_duration(char message_type) {
  const Duration duration = Clock::now() - std::exchange(message_start_time_, {}).value();
  constexpr std::array kStepNames{"statement", "parse", "bind", "execute"};
  const std::size_t step = std::string_view("QPBE").find(message_type);
  const auto& min_duration = settings_->min_logged_duration;
  if (step == std::string_view::npos || !min_duration || duration < *min_duration) return;
  spdlog::info("pid={} user={} duration: {:.3f} ms  {}: {}", status_.identity.process_id,
               status_.identity.user, Milliseconds(duration).count(), kStepNames[step],
               redact_statement(query_ ? *query_ : label_->text, kMaxMonitoredTextSize));
  const ReadCosts costs = session_.get_interruption().account->get_costs();
  if (costs == ReadCosts()) return;
  std::string waits;
  for (const auto [name, wait] : std::views::zip(kWaitReasonNames, costs.waits)) {
    if (wait > Duration()) waits += fmt::format("{}={:.3f} ms ", name, Milliseconds(wait).count());
  }
  spdlog::info("pid={} user={} waits: {}store_requests={}", status_.identity.process_id,
               status_.identity.user, waits, costs.store_request_count);
}

void ConnectionActivity::record_error(const Error& error) {
  if (error.code == ErrorCode::kDeadlockDetected) ++thread_.counts.deadlock_count;
  request_has_commit_ |= error.code == ErrorCode::kCommitOutcomeUnknown;
  can_defer_lock_ = false;
  message_start_time_.reset();
  if (query_) keep_query(std::string(truncate_text(*query_, kMaxMonitoredTextSize)));
}

void ConnectionActivity::end_request(Duration duration) {
  request_has_commit_ = false;
  thread_.counts.active_time += duration;
  if (std::exchange(status_.state, BackendState::kIdle) == BackendState::kActive)
    status_.state_change_time = get_server_time();
}

void ConnectionActivity::keep_query(std::string&& sql) {
  if (sql.size() <= kMaxMonitoredTextSize) {
    kept_query_ = std::move(sql);
  } else {
    kept_query_ = truncate_text(sql, kMaxMonitoredTextSize);
  }
  query_ = kept_query_;
}

void ConnectionActivity::begin_execution(const Portal& portal) {
  if (label_ != portal.label) label_ = portal.label;
  is_copy_input_ = false;
  if (advisory_locks_) check_advisory_locks();
}

Task<Result<std::optional<RowBatch>>> ConnectionActivity::fetch_and_lock(
    Portal& portal, std::size_t max_row_count) {
  if (termination_cause_)
    co_return make_error(ErrorCode::kQueryCanceled, "the session is terminated");
  // The later calls of the statement would overtake a deferred one.
  can_defer_lock_ = !portal.has_set_returning_call();
  auto batch = co_await portal.fetch_batch(max_row_count);
  can_defer_lock_ = false;
  if (batch && advisory_locks_ && advisory_locks_->has_deferred_request())
    CO_RETURN_IF_ERROR(
        co_await advisory_locks_->acquire_deferred_lock(session_.get_interruption()));
  co_return batch;
}

std::string ConnectionActivity::complete_execution(Portal& portal, std::uint64_t row_count) {
  std::string tag = portal.get_command_tag(row_count);
  count_execution(portal, row_count, tag);
  return tag;
}

void ConnectionActivity::count_execution(Portal& portal, std::uint64_t row_count,
                                         std::string_view tag) {
  update_transaction_deadline();
  if (tag.empty() && row_count == 0) return;
  thread_.counts.returned_row_count += row_count;
  if (!tag.empty() && !tag.starts_with("SELECT"))
    row_count = count_tagged_rows(tag, is_copy_input_, thread_.counts);
  const std::int64_t nanoseconds = absl::ToInt64Nanoseconds(get_server_time() - step_start_time_);
  const double time = static_cast<double>(std::max<std::int64_t>(nanoseconds, 0)) / 1e6;
  const std::uint64_t call_count = std::exchange(portal.is_counted, true) ? 0 : 1;
  thread_.statements.add_counts(status_.identity.login_id.value(), *label_,
                                {call_count, row_count, time, time * time, time, time});
}

void ConnectionActivity::begin_statement(absl::Time time) {
  step_start_time_ = time;
  const bool was_active =
      std::exchange(status_.state, BackendState::kActive) == BackendState::kActive;
  // The statements of one Query message share its start.
  if (!was_active || !query_) status_.query_start_time = status_.state_change_time = time;
  if (!status_.transaction_start_time &&
      session_.get_transaction_status() != TransactionStatus::kFailed) {
    status_.transaction_start_time = time;
  }
  update_transaction_deadline();
}

void ConnectionActivity::end_transaction(bool is_commit) {
  if (std::exchange(is_committing_, false)) {
    request_has_commit_ |= is_commit;
    if (termination_cause_) socket_.shut_down_input();
  }
  if (advisory_locks_) advisory_locks_->release_transaction_locks(0);
  if (!status_.transaction_start_time) return;
  status_.transaction_start_time.reset();
  transaction_deadline_ = kNoDeadline;
  ++(is_commit ? thread_.counts.commit_count : thread_.counts.rollback_count);
}

void ConnectionActivity::start_transaction_timeout() {
  transaction_deadline_ = make_deadline(settings_->transaction_timeout);
  if (transaction_deadline_ < transaction_check_time_) schedule_transaction_check();
}

void ConnectionActivity::schedule_transaction_check() {
  transaction_check_time_ = transaction_deadline_;
  if (transaction_deadline_ == kNoDeadline) return;
  transaction_timer_ = socket_.start_timer(transaction_deadline_, [this] {
    if (Clock::now() < transaction_deadline_) return schedule_transaction_check();
    terminate_session(TerminationCause::kTransactionTimeout);
  });
}

BackendStatus ConnectionActivity::get_status() const {
  BackendStatus status = status_;
  status.application_name = get_setting(*settings_, "application_name")->value;
  if (label_) status.query_id = label_->query_id;
  if (query_ || label_)
    status.query = truncate_text(query_ ? *query_ : label_->text, BackendStatus::kMaxQuerySize);
  const TransactionStatus transaction = session_.get_transaction_status();
  if (status.state == BackendState::kIdle && transaction != TransactionStatus::kIdle) {
    status.state = transaction == TransactionStatus::kFailed ? BackendState::kIdleInFailedBlock
                                                             : BackendState::kIdleInBlock;
  }
  return status;
}

void ConnectionActivity::terminate_session(TerminationCause cause) {
  if (termination_cause_) return;
  termination_cause_ = cause;
  if (cause == TerminationCause::kAdministrator) ++thread_.counts.killed_session_count;
  spdlog::info("pid={} user={} {}", status_.identity.process_id, status_.identity.user,
               kTerminationErrors[std::to_underlying(cause)].message);
  session_.cancel();
  // This ends a read. `ClientMonitor` then ends a write for which the client does not make room.
  // A commit would take it for the loss of its client, and then ignore the cancellation.
  if (!is_committing_) socket_.shut_down_input();
}

void ConnectionActivity::append_termination_error() {
  const auto& [sqlstate, message] =
      kTerminationErrors[std::to_underlying(termination_cause_.value())];
  if (!request_has_commit_)
    return pgwire::append_fatal_error(socket_.get_output(), sqlstate, message);
  const Error cause{ErrorCode::kAdminShutdown, std::string(message)};
  pgwire::append_error(socket_.get_output(), make_final_error(cause), true);
}

Error ConnectionActivity::make_final_error(Error cause) const {
  if (!request_has_commit_) return cause;
  return {ErrorCode::kCommitOutcomeUnknown,
          "the connection ends after a commit of this request, which may have taken effect",
          fmt::format("Cause: {}.", cause.message)};
}

std::shared_ptr<AdvisoryLocks> ConnectionActivity::get_advisory_locks() {
  if (!advisory_locks_) {
    advisory_locks_ = std::make_shared<AdvisoryLocks>(registry_, status_.identity.process_id,
                                                      session_.get_memory_account());
  }
  check_advisory_locks();
  if (!lock_timer_) schedule_lock_check();
  return advisory_locks_;
}

void ConnectionActivity::check_advisory_locks() {
  if (advisory_locks_->are_lost()) terminate_session(TerminationCause::kLostLocks);
}

void ConnectionActivity::schedule_lock_check() {
  lock_timer_ = socket_.start_timer(make_deadline(kLockCheckInterval), [this] {
    lock_timer_ = nullptr;
    check_advisory_locks();
    if (!advisory_locks_->is_empty()) schedule_lock_check();
  });
}

}  // namespace fenceline
