#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>

#include "sql/query/notice.h"
#include "sql/query/statement_context.h"

namespace fenceline {

class AdvisoryLocks;

enum class BackendState : std::uint8_t { kActive, kIdle, kIdleInBlock, kIdleInFailedBlock };

enum class TerminationCause : std::uint8_t { kAdministrator, kTransactionTimeout, kLostLocks };

/// A row of pg_stat_activity.
struct BackendStatus {
  /// PostgreSQL's track_activity_query_size, without the terminator.
  static constexpr std::size_t kMaxQuerySize = 1023;

  SessionIdentity identity;
  std::string application_name;
  std::string client_address;
  std::uint16_t client_port = 0;
  absl::Time start_time;
  std::optional<absl::Time> transaction_start_time;
  std::optional<absl::Time> query_start_time;
  absl::Time state_change_time;
  BackendState state = BackendState::kIdle;
  std::optional<std::int64_t> query_id;
  /// The current or last query. Can contain a password; see `redact_statement`.
  std::string query;
};

/// A client's connection, as its session and SQL functions see it. Used only on its I/O thread.
class Backend {
 public:
  virtual ~Backend() = default;

  /// Reports each step of a statement: its parsing, its binding, and its resumption.
  virtual void begin_statement(absl::Time time) = 0;
  /// Has no effect unless `begin_statement` has followed the previous call.
  virtual void end_transaction(bool is_commit) = 0;
  /// Precedes the commit of a transaction that has written or locked, which `end_transaction` ends.
  virtual void begin_commit() = 0;

  virtual const SessionIdentity& get_identity() const = 0;
  virtual BackendStatus get_status() const = 0;
  /// Whether the running statement may call `AdvisoryLocks::defer_request`.
  virtual bool can_defer_lock() const = 0;
  virtual void add_notice(Notice notice) = 0;
  virtual void cancel_statement() = 0;
  /// Ends the connection. A commit that has been proposed is still decided.
  virtual void terminate_session(TerminationCause cause) = 0;

  /// Null until the first call of `get_advisory_locks`.
  AdvisoryLocks* find_advisory_locks() const { return advisory_locks_.get(); }
  /// Precedes each acquisition, since it starts the checks for a takeover.
  virtual std::shared_ptr<AdvisoryLocks> get_advisory_locks() = 0;

 protected:
  std::shared_ptr<AdvisoryLocks> advisory_locks_;
};

}  // namespace fenceline
