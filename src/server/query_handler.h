#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "common/eager_task.h"
#include "common/runtime.h"
#include "pgwire/frontend_messages.h"
#include "server/client_monitor.h"
#include "server/client_socket.h"
#include "server/connection_activity.h"
#include "server/retry_backoff.h"
#include "server/statement_descriptions.h"
#include "sql/session/session.h"

namespace fenceline {

class ProxiedSession;

/// Runs PostgreSQL's simple and extended query protocols for one authenticated connection.
class QueryHandler {
 public:
  /// Once `is_draining` is set, a statement outside a transaction ends the connection, unless it
  /// `is_allowed_in_shutdown`. While `may_have_successor` returns true, so does a refused write in
  /// a session that has had a primary, because a pool replaces only a closed connection.
  QueryHandler(ClientSocket& socket, Session& session, ConnectionActivity& activity,
               const Runtime& runtime, const std::atomic<bool>& is_draining,
               const std::function<bool()>& may_have_successor)
      : socket_(socket),
        output_(socket.get_output()),
        session_(session),
        activity_(activity),
        runtime_(runtime),
        is_draining_(is_draining),
        may_have_successor_(may_have_successor) {}

  /// Precedes `run` on a connection from `fenceline proxy`.
  void set_proxied_session(ProxiedSession& proxied) { proxied_ = &proxied; }
  StatementDescriptions& get_descriptions() { return descriptions_; }

  /// Returns when the client leaves, or with the error that ends the connection.
  Task<Status> run();

  /// Whether closing the connection now interrupts nothing. Thread-safe.
  bool is_idle() const { return is_idle_; }

 private:
  struct Binding;

  /// Returns a CopyData message in the parts in which it arrives, so that it needs no memory.
  Result<std::optional<pgwire::Frame>> find_next_frame();
  /// The part of `read_frame` that does not wait. Returns nothing if the input has no frame.
  Result<std::optional<pgwire::Frame>> take_frame();
  /// Sets `frame_status_`. The frame is valid until the next call. Waiting past `deadline` ends the
  /// connection. Errors: kTimeout at `wake_time`, after which the call can be repeated.
  Task<Result<pgwire::Frame>> read_frame(Deadline deadline, Deadline wake_time);
  EagerTask handle_message(const pgwire::Frame& frame);
  Task<Status> run_simple_query(std::string_view body);
  /// `statements` are parts of `sql`.
  Task<Status> check_syntax(std::string_view sql, std::span<const std::string_view> statements);
  Task<Status> run_statements(std::string_view sql, std::span<const std::string_view> statements);
  EagerTask parse_statement(std::string_view body);
  Task<Status> prepare_statement(pgwire::ParseMessage message, std::vector<DataType> types);
  Status add_statement(const pgwire::ParseMessage& message,
                       std::shared_ptr<const PreparedStatement> statement);
  EagerTask bind_portal(std::string_view body);
  /// The case of `bind_portal` in which the statement `awaits_preparation`.
  Task<Status> bind_moved_statement(std::string_view name, std::string_view body);
  /// The cases of `bind_portal` that wait, plan or fail.
  Task<Status> complete_binding(Binding binding);
  /// `current` is the statement of `binding`, or that with the current types.
  Result<std::vector<Value>> read_parameters(const Binding& binding,
                                             const PreparedStatement& current) const;
  Status add_portal(const Binding& binding, const std::shared_ptr<Portal>& portal);
  EagerTask describe_target(std::string_view body);
  Task<Status> describe_statement(std::string_view name);
  EagerTask finish_implicit_transaction();
  EagerTask execute_portal(std::string_view body);
  Status close_target(std::string_view body);
  std::unexpected<Error> make_changed_result_error(std::string_view statement_name,
                                                   std::string_view portal_name) const;

  /// Sends up to `max_row_count` rows, and the message that follows them. If `ends_query`, an
  /// implicit transaction commits before that message.
  Task<Status> run_portal(std::shared_ptr<Portal> shared_portal, std::size_t max_row_count,
                          bool ends_query);
  /// For a batch that is too large to encode in one step.
  Task<Status> send_large_batch(Portal& portal, const pgwire::FormatCodes& formats, RowBatch batch);
  /// Encodes `batch` on a compute thread, and charges `memory`, or the session if that is null.
  Task<Status> encode_and_send(const Portal& portal, const pgwire::FormatCodes& formats,
                               const RowBatch& batch, StatementMemory* memory);
  Task<Status> receive_copy_data(CopyTransfer& transfer);
  Task<Status> send_copy_data(CopyTransfer& transfer);
  /// Between the steps of a long reply: flushes full output, and yields after a time slice.
  Task<Status> flush_and_yield();
  Task<Status> flush_during_statement();
  /// Waiting past `deadline` ends the connection.
  Task<Status> flush_output(Deadline deadline);
  /// Errors: kAdminShutdown, which ends the connection.
  Status check_not_draining(const PreparedStatement& statement) const;
  /// Follows kReadOnlyTransaction. Returns whether that error is fatal.
  bool record_refused_write();
  /// When a statement that waits for the client ends the connection, and so releases its locks.
  Deadline get_transfer_deadline() const;
  void append_completion(std::string_view tag);
  void append_notices();
  void append_ready();
  /// Tells a proxy if another server can repeat the request that has failed with `error`.
  void append_refusal(const Error& error);
  Task<> report_error(const Error& error);

  ClientSocket& socket_;
  std::string& output_;
  Session& session_;
  ConnectionActivity& activity_;
  const Runtime& runtime_;
  const std::atomic<bool>& is_draining_;
  const std::function<bool()>& may_have_successor_;
  /// Whether the client was ever told that this server is the primary.
  bool has_reported_primary_ = false;
  bool has_refused_write_ = false;
  bool closes_after_request_ = false;
  TimePoint previous_request_end_time_;
  /// Null for a direct connection.
  ProxiedSession* proxied_ = nullptr;
  /// After an error in the extended protocol, messages are ignored until Sync.
  bool is_skipping_ = false;
  /// Whether the last message has bound the unnamed portal, whose Execute would fail without a
  /// Describe. The next message decides whether that error replaces BindComplete.
  bool is_bind_complete_deferred_ = false;
  /// An error if the last frame was discarded for lack of memory, and so has no body.
  Status frame_status_;
  /// The rest of a CopyData message of which a part has been returned.
  std::size_t unread_copy_size_ = 0;
  bool is_awaiting_query_ = true;
  /// Whether a request has begun outside a transaction, with `is_draining_` set.
  bool refuses_statements_ = false;
  TimePoint request_start_time_;
  RetryBackoff retry_backoff_;
  std::atomic<bool> is_idle_ = false;
  ClientMonitor monitor_{socket_, session_, is_idle_};
  /// The hashes of the names that the transaction block has parsed since its last error.
  absl::flat_hash_set<std::size_t> block_statements_;
  StatementDescriptions descriptions_{session_.get_memory_account()};
};

}  // namespace fenceline
