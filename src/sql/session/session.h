#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/task.h"
#include "sql/query/notice.h"
#include "sql/query/statement_context.h"
#include "sql/session/portal.h"
#include "sql/session/prepared_statement.h"
#include "sql/session/session_services.h"

namespace fenceline {

class Backend;
struct SessionState;

/// The values are those of the ReadyForQuery message.
enum class TransactionStatus : char { kIdle = 'I', kInBlock = 'T', kFailed = 'E' };

struct ParameterChange {
  std::string name;
  std::string value;
};

/// The SQL state of one authenticated connection. One thread drives it, one call at a time.
/// Destroying it rolls back.
///
/// A simple Query is `split_statements`, then `prepare`, `bind` and `Portal::fetch_batch` for each
/// statement, then `finish_implicit_transaction`, which precedes the last CommandComplete. After
/// any error, the caller's own too, the caller calls `abort_statement`.
class Session {
 public:
  Session(const SessionServices& services, SessionIdentity identity);
  ~Session();

  /// What the buffers of the connection charge.
  const std::shared_ptr<MemoryAccount>& get_memory_account() const;

  /// Applies the values of ALTER ROLE ... SET. It precedes `set_parameter`.
  [[nodiscard]] Status set_role_defaults(const std::map<std::string, std::string>& values);
  /// Sets a start-up parameter, which RESET restores.
  [[nodiscard]] Status set_parameter(std::string_view name, std::string_view value);

  /// Precedes the first statement of a session that can move. With `is_read_port`, the session
  /// behaves as on a replica on every server, so that a repeated statement changes nothing.
  void attach_to_proxy(bool is_read_port);
  /// The session never moves after this call.
  void bind_to_server();
  /// For session_transfer.h, like the next one.
  SessionState& get_state() { return *state_; }
  Task<Status> prepare_moved_statement(std::string_view name);

  /// A commit calls `check` last before its proposal, with all its locks, and fails if that does.
  void set_client_check(std::function<Status()> check);
  /// Reports statements and transactions to `backend`, unless it is null.
  void set_backend(Backend* backend);
  const SessionIdentity& get_identity() const;
  /// The reference stays valid, and follows each change.
  const std::shared_ptr<const SessionSettings>& get_settings() const;
  void add_notice(Notice notice);

  /// Returns the ParameterStatus messages to send before ReadyForQuery: all at the first call.
  std::vector<ParameterChange> take_parameter_changes();
  std::vector<Notice> take_notices();
  /// Valid until the next statement.
  const FormatOptions& get_format_options() const;
  TransactionStatus get_transaction_status() const;
  /// When to end a connection that stays idle from now on (idle_in_transaction_session_timeout).
  Deadline get_idle_deadline() const;
  bool may_hold_locks() const;
  /// When statement_timeout ends the statement in progress.
  Deadline get_statement_deadline() const;
  /// When the timeouts end an open transaction whose client does not read its replies from now on.
  Deadline get_reply_deadline() const;
  const Interruption& get_interruption() const;

  /// Cancels the statement in progress, if there is one. Thread-safe.
  void cancel();

  /// Parses the single statement `sql`, and resolves no name. Errors: kSyntaxError; kQueryCanceled.
  Task<Status> check_syntax(std::string_view sql);

  /// `sql` holds at most one statement. Parameter types that are kUnknown or missing are inferred.
  /// Results are cached by text, so a repeated statement is not planned again.
  Task<Result<std::shared_ptr<const PreparedStatement>>> prepare(
      std::string_view sql, std::vector<DataType> parameter_types);

  /// Returns the columns that `statement` would have if it were bound now.
  Task<Result<std::vector<ResultColumn>>> describe_result(
      std::shared_ptr<const PreparedStatement> statement);

  /// Waits for fenceline.min_lsn and pins the snapshot of a read. `parameters` have the types of
  /// `statement->parameter_types`.
  Task<Result<std::shared_ptr<Portal>>> bind(std::shared_ptr<const PreparedStatement> statement,
                                             std::vector<Value> parameters);

  /// These three do the usual case of `prepare`, `bind` and `finish_implicit_transaction` without a
  /// coroutine. After null or false, call that function; `parameters` are then unchanged.
  std::shared_ptr<const PreparedStatement> try_prepare(std::string_view sql,
                                                       std::span<const DataType> parameter_types);
  std::shared_ptr<Portal> try_bind(const PreparedStatement& statement,
                                   std::vector<Value>& parameters);
  [[nodiscard]] bool try_finish_implicit_transaction();

  /// The named statements, shared with PREPARE. The empty name is replaced; another one must be
  /// unused.
  [[nodiscard]] Status add_statement(std::string_view name,
                                     std::shared_ptr<const PreparedStatement> statement);
  [[nodiscard]] Result<std::shared_ptr<const PreparedStatement>> find_statement(
      std::string_view name) const;
  void close_statement(std::string_view name);

  /// The named portals, shared with DECLARE, under the same rules. The end of the transaction
  /// closes them, so keep a reference to a portal while it executes.
  [[nodiscard]] Status add_portal(std::string_view name, std::shared_ptr<Portal> portal);
  [[nodiscard]] Result<std::shared_ptr<Portal>> find_portal(std::string_view name) const;
  void close_portal(std::string_view name);

  /// Set for a Query message with several statements, in which DECLARE needs no BEGIN.
  void set_implicit_block(bool is_implicit_block);
  /// Stops statement_timeout while the server waits for the next message of the client.
  void pause_statement();
  /// Commits, unless a transaction block is open. Call it at Sync, after an error too. The timeout
  /// and the cancellation of the last statement apply until its uploads have ended.
  Task<Status> finish_implicit_transaction();
  /// Rolls back an implicit transaction, or marks the transaction block as failed.
  void abort_statement();
  /// Rolls back, and ends the transaction block if there is one.
  void roll_back();

 private:
  std::unique_ptr<SessionState> state_;
};

}  // namespace fenceline
