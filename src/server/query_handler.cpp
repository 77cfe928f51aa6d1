#include "server/query_handler.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>

#include "common/allocation_guard.h"
#include "common/byte_order.h"
#include "common/concurrency.h"
#include "common/exceptions.h"
#include "common/metrics.h"
#include "common/statement_memory.h"
#include "common/time_slice.h"
#include "object_store/statement_counts.h"
#include "object_store/user_accounts.h"
#include "pgwire/backend_messages.h"
#include "pgwire/sqlstate.h"
#include "schema/object_identifier.h"
#include "server/parameter_binding.h"
#include "server/proxied_session.h"
#include "server/redescribed_types.h"
#include "server/statement_latency.h"
#include "sql/query/lexer.h"
#include "sql/session/row_size.h"

namespace fenceline {
namespace {

using namespace pgwire;

constexpr std::size_t kHeaderSize = 5;
/// The text of a simple query is held by the handler, its statement and its plan.
constexpr std::size_t kQueryTextCopyCount = 3;
constexpr std::size_t kFlushThreshold = 64 << 10;
/// A compute thread parses a longer message.
constexpr std::size_t kMaxInlineMessageSize = 16 << 10;
/// The size of the values that are encoded in one step.
constexpr std::size_t kStepSize = 16 << 10;
constexpr std::size_t kCopyStepSize = 128 << 10;
/// A compute thread encodes a larger batch, in steps of this size.
constexpr std::size_t kMaxInlineBatchSize = 1 << 20;
/// After statement_timeout, a client that is only slow has this long to receive the error.
constexpr Duration kTransferGracePeriod = std::chrono::seconds(2);
/// A client that sends its next request within this time is not waiting in a pool.
constexpr Duration kMaxBusyClientPause = std::chrono::milliseconds(50);
/// How often a COPY that waits for input checks for a cancel request.
constexpr Duration kCopyCancellationInterval = std::chrono::milliseconds(200);

Deadline add_grace_period(Deadline deadline) {
  return deadline == kNoDeadline ? deadline
                                 : std::max(deadline, Clock::now()) + kTransferGracePeriod;
}

/// Whether a message of `type` and the `input` that follows it are not one statement with its Sync.
bool is_pipelined(char type, std::string_view input) {
  if (type == 'Q') return false;
  for (int execution_count = 0; type != 'S';) {
    if (type == 'E' && ++execution_count > 1) return true;
    const Result<std::optional<Frame>> frame = find_frame(input, true, kMaxMessageSize);
    if (!frame || !*frame) return true;
    type = (*frame)->type;
    input.remove_prefix((*frame)->size);
  }
  return false;
}

FormatCodes get_result_formats(const Portal& portal) {
  return {{portal.result_formats.begin(), portal.result_formats.end()}};
}

struct SimpleQuery {
  /// `body` is that of a Query message.
  Status parse_message(std::string_view body) {
    ASSIGN_OR_RETURN(const std::string_view text, decode_text_message(body));
    RETURN_IF_ERROR(memory.resize(kQueryTextCopyCount * text.size()));
    sql = text;
    ASSIGN_OR_RETURN(statements, split_statements(sql));
    return memory.resize(kQueryTextCopyCount * sql.size() +
                         statements.capacity() * sizeof(std::string_view));
  }

  MemoryReservation memory{"the text of a query"};
  /// A copy, because COPY reads further messages, which replace the body.
  std::string sql;
  std::vector<std::string_view> statements;
};

/// Makes the position of `error` relative to `sql`, of which `statement_text` is a part.
std::unexpected<Error> locate_error(Error error, std::string_view sql,
                                    std::string_view statement_text) {
  if (error.position != 0) error.position += get_position(sql, statement_text) - 1;
  return std::unexpected(std::move(error));
}

std::unexpected<Error> make_outdated_description_error() {
  return make_error(ErrorCode::kSerializationFailure,
                    "a change of a table has changed the described parameter types or result "
                    "columns; retry the transaction");
}

void append_description(std::string& output, const std::vector<ResultColumn>& columns,
                        const FormatCodes& formats) {
  if (columns.empty()) return append_empty_message(output, EmptyMessage::kNoData);
  append_row_description(output, columns, formats);
}

}  // namespace

/// A Bind message, and what the connection knows about its statement.
struct QueryHandler::Binding {
  const StatementDescription* find_inherited_description() const {
    // A driver parses an unnamed statement for each execution, but describes it only once.
    const bool is_inherited =
        description != nullptr && message.statement_name.empty() &&
        description->last_inference.declared_types == statement->declared_types;
    return is_inherited ? description : nullptr;
  }
  Status check_types(const PreparedStatement& current) const {
    const StatementDescription* inherited = find_inherited_description();
    return check_binary_parameters(
        message, *statement,
        inherited ? inherited->last_inference.parameter_types : statement->parameter_types,
        current.parameter_types);
  }
  bool needs_current_types() const {
    return needs_type_inference(*statement) ||
           (description != nullptr && repeats_inferred_type(*statement, *description));
  }

  BindMessage message;
  std::shared_ptr<const PreparedStatement> statement;
  const StatementDescription* description = nullptr;
  bool is_long = false;
  /// Set if they have been read with the types of `statement`.
  std::optional<std::vector<Value>> parameters;
};

Task<Status> QueryHandler::run() {
  session_.set_client_check([&socket = socket_] { return socket.check_connected(); });
  append_ready();
  while (true) {
    CO_ASSIGN_OR_RETURN(std::optional<Frame> next_frame, take_frame());
    if (!next_frame) {
      // As in PostgreSQL, a reader may pause before its Sync, such as between two fetches.
      const Deadline idle_deadline = is_awaiting_query_ || session_.may_hold_locks()
                                         ? session_.get_idle_deadline()
                                         : kNoDeadline;
      if (socket_.get_input().empty()) session_.pause_statement();
      Result<Frame> received = co_await read_frame(add_grace_period(idle_deadline), idle_deadline);
      if (!received && received.error().code == ErrorCode::kTimeout) {
        append_fatal_error(output_, "25P03",
                           "terminating connection due to idle-in-transaction timeout");
        co_return Status();
      }
      CO_ASSIGN_OR_RETURN(next_frame, std::move(received));
    }
    const Frame& frame = *next_frame;
    // The remaining requests of a lost client do not run.
    if (is_time_slice_over()) co_await yield_time_slice();
    const bool is_inert = frame.type == 'S'
                              ? !session_.may_hold_locks()
                              : is_skipping_ || frame.type == 'C' || frame.type == 'H';
    if (frame.type == 'X' || !socket_.is_open() || !activity_.begin_message(is_inert))
      co_return Status();
    monitor_.start_checks();
    // The rest of a COPY that has failed.
    if (std::string_view("dcf").contains(frame.type)) continue;
    if (std::exchange(is_awaiting_query_, false)) {
      refuses_statements_ |=
          is_draining_ && session_.get_transaction_status() == TransactionStatus::kIdle;
      request_start_time_ = Clock::now();
    }
    if (is_skipping_ && frame.type != 'S') continue;
    if (!std::string_view("QPBDECSHF").contains(frame.type)) {
      co_return make_error(ErrorCode::kProtocolViolation, "invalid frontend message type {}",
                           int{frame.type});
    }
    // postgres.js prepares a statement again only after an error in place of BindComplete.
    const bool executes_unnamed_portal = frame.type == 'E' && frame.body.starts_with('\0');
    if (std::exchange(is_bind_complete_deferred_, false) && !executes_unnamed_portal)
      append_empty_message(output_, EmptyMessage::kBindComplete);
    Status status = frame_status_;
    try {
      if (EagerTask rest = status ? handle_message(frame) : EagerTask(); rest.is_pending())
        status = co_await std::move(rest).take_task();
    } catch (...) {
      status = translate_current_exception();
    }
    status ? activity_.end_message(frame.type) : activity_.record_error(status.error());
    if (!status && status.error().code == ErrorCode::kQueryCanceled && activity_.is_terminated())
      co_return status;
    if (!status && status.error().code == ErrorCode::kConnectionFailure) co_return status;
    if (!status && proxied_ != nullptr) append_refusal(status.error());
    bool is_fatal = !status && status.error().code == ErrorCode::kAdminShutdown;
    if (!status && status.error().code == ErrorCode::kReadOnlyTransaction &&
        record_refused_write()) {
      // A client that is still sending its pipeline would lose a fatal error.
      closes_after_request_ = is_pipelined(frame.type, socket_.get_input());
      is_fatal = !closes_after_request_;
    }
    if (is_fatal) co_return std::unexpected(activity_.make_final_error(std::move(status).error()));
    if (!status) co_await report_error(status.error());
    is_skipping_ = !status;
    if (frame.type == 'Q' || frame.type == 'S' || frame.type == 'F') {
      append_ready();
      const TimePoint now = Clock::now();
      const Duration latency = now - request_start_time_;
      record_statement_latency(latency, session_.get_interruption().account->take_costs(now));
      activity_.end_request(latency);
      previous_request_end_time_ = request_start_time_ + latency;
      if (closes_after_request_) co_return Status();
      // Without further input, `read_frame` flushes at once.
      if (!socket_.get_input().empty()) socket_.schedule_flush();
    }
    if (output_.size() >= kFlushThreshold)
      CO_RETURN_IF_ERROR(co_await flush_output(add_grace_period(session_.get_reply_deadline())));
  }
}

Result<std::optional<Frame>> QueryHandler::find_next_frame() {
  const std::string_view input = socket_.get_input();
  std::size_t header_size = 0;
  if (unread_copy_size_ == 0) {
    ASSIGN_OR_RETURN(const std::optional<Frame> frame, find_frame(input, true, kMaxMessageSize));
    if (frame || input.size() < kHeaderSize || input[0] != 'd') return frame;
    header_size = kHeaderSize;
    unread_copy_size_ = 1 + load_big_endian<std::uint32_t>(input.data() + 1) - kHeaderSize;
  }
  if (input.empty()) return std::nullopt;
  const std::string_view body = input.substr(header_size, unread_copy_size_);
  unread_copy_size_ -= body.size();
  return Frame{'d', body, header_size + body.size()};
}

Result<std::optional<Frame>> QueryHandler::take_frame() {
  frame_status_ = {};
  Result<std::optional<Frame>> frame = find_next_frame();
  if (!frame) {
    // The stream cannot be resynchronized, so the connection ends.
    append_error(output_, frame.error(), true);
    frame = make_error(ErrorCode::kConnectionFailure, "{}", frame.error().message);
  } else if (*frame) {
    socket_.consume_input((*frame)->size);
    if (proxied_ != nullptr) proxied_->count_message((*frame)->type);
  }
  return frame;
}

Task<Result<Frame>> QueryHandler::read_frame(Deadline deadline, Deadline wake_time) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<Frame> frame, take_frame());
    if (frame) co_return *frame;
    socket_.set_deadline(std::min(deadline, add_grace_period(session_.get_reply_deadline())));
    CO_RETURN_IF_ERROR(co_await socket_.flush());
    socket_.set_deadline(deadline);
    if (is_awaiting_query_) {
      socket_.release_idle_buffers();
      is_idle_.store(session_.get_transaction_status() == TransactionStatus::kIdle,
                     std::memory_order_relaxed);
    }
    if (const std::string_view input = socket_.get_input(); input.size() >= kHeaderSize) {
      const Frame header{input[0], {}, 1 + load_big_endian<std::uint32_t>(input.data() + 1)};
      frame_status_ = socket_.reserve_input(header.size);
      if (!frame_status_) {
        is_idle_ = false;
        CO_RETURN_IF_ERROR(co_await socket_.discard_input(header.size));
        socket_.set_deadline(kNoDeadline);
        if (proxied_ != nullptr) proxied_->count_message(header.type);
        co_return header;
      }
    }
    const Status status = co_await socket_.receive(wake_time);
    socket_.set_deadline(kNoDeadline);
    CO_RETURN_IF_ERROR(status);
    is_idle_ = false;  // Ordered before the load of `is_draining_`.
  }
}

EagerTask QueryHandler::finish_implicit_transaction() {
  if (session_.try_finish_implicit_transaction()) return {};
  return session_.finish_implicit_transaction();
}

EagerTask QueryHandler::handle_message(const Frame& frame) {
  switch (frame.type) {
    case 'Q':
      return run_simple_query(frame.body);
    case 'P':
      return parse_statement(frame.body);
    case 'B':
      return bind_portal(frame.body);
    case 'D':
      return describe_target(frame.body);
    case 'E':
      return execute_portal(frame.body);
    case 'C':
      return close_target(frame.body);
    case 'S':
      return finish_implicit_transaction();
    case 'F':
      return make_error(ErrorCode::kFeatureNotSupported,
                        "the function call message is not supported");
    default:
      return flush_output(add_grace_period(session_.get_reply_deadline()));
  }
}

Task<Status> QueryHandler::run_simple_query(std::string_view body) {
  SimpleQuery query;
  query.memory.set_account(session_.get_memory_account());
  const absl::Cleanup keep_query = [&] { activity_.keep_query(std::move(query.sql)); };
  const auto parse = [&] { return query.parse_message(body); };
  if (body.size() > kMaxInlineMessageSize) {
    CO_RETURN_IF_ERROR(co_await run_on(runtime_.get_compute_executor(), parse));
  } else {
    CO_RETURN_IF_ERROR(parse());
  }
  const std::string_view sql = query.sql;
  activity_.show_query(sql);
  const std::span<const std::string_view> statements = query.statements;
  session_.close_statement("");
  session_.close_portal("");
  if (statements.empty()) {
    // Execute messages without a Sync may precede it.
    CO_RETURN_IF_ERROR(co_await session_.finish_implicit_transaction());
    append_completion("");
  }
  session_.set_implicit_block(statements.size() > 1);
  // PostgreSQL runs nothing if any statement has a syntax error.
  if (statements.size() > 1) CO_RETURN_IF_ERROR(co_await check_syntax(sql, statements));
  co_return co_await run_statements(sql, statements);
}

Task<Status> QueryHandler::check_syntax(std::string_view sql,
                                        std::span<const std::string_view> statements) {
  for (const std::string_view statement_text : statements) {
    if (is_time_slice_over()) co_await yield_time_slice();
    const Status status = co_await session_.check_syntax(statement_text);
    if (!status) co_return locate_error(status.error(), sql, statement_text);
  }
  co_return Status();
}

Task<Status> QueryHandler::run_statements(std::string_view sql,
                                          std::span<const std::string_view> statements) {
  for (const std::string_view& statement_text : statements) {
    auto statement = session_.try_prepare(statement_text, {});
    if (!statement) {
      auto prepared = co_await session_.prepare(statement_text, std::vector<DataType>());
      if (!prepared) co_return locate_error(prepared.error(), sql, statement_text);
      statement = *std::move(prepared);
    }
    CO_RETURN_IF_ERROR(check_not_draining(*statement));
    if (!statement->parameter_types.empty()) {
      co_return make_error(ErrorCode::kUndefinedParameter, "there is no parameter $1");
    }
    std::vector<Value> parameters;
    std::shared_ptr<Portal> portal = session_.try_bind(*statement, parameters);
    if (!portal) {
      CO_ASSIGN_OR_RETURN(portal,
                          co_await session_.bind(std::move(statement), std::move(parameters)));
    }
    if (!portal->get_result_columns().empty()) {
      append_row_description(output_, portal->get_result_columns(), get_result_formats(*portal));
    }
    const bool is_last = &statement_text == &statements.back();
    CO_RETURN_IF_ERROR(co_await run_portal(std::move(portal), Portal::kAllRows, is_last));
    if (!is_last) CO_RETURN_IF_ERROR(co_await flush_and_yield());
  }
  co_return Status();
}

std::unexpected<Error> QueryHandler::make_changed_result_error(std::string_view statement_name,
                                                               std::string_view portal_name) const {
  // Only 0A000 makes a driver discard a named statement, or retry by itself outside a block.
  // In PostgreSQL, Parse locks the table, so the same block never gets it.
  const bool is_retryable =
      statement_name.empty()
          ? !portal_name.empty() || session_.get_transaction_status() != TransactionStatus::kIdle
          : block_statements_.contains(absl::HashOf(statement_name));
  if (is_retryable) return make_outdated_description_error();
  return make_error(ErrorCode::kFeatureNotSupported, "{}", kChangedResultTypeMessage);
}

EagerTask QueryHandler::parse_statement(std::string_view body) {
  ASSIGN_OR_RETURN(const ParseMessage message, decode_parse(body));
  std::vector<DataType> types;
  for (const std::uint32_t oid : message.parameter_oids) {
    // An enum type is inferred, and then compared.
    const std::optional<DataType> type =
        oid == 0 || oid >= kFirstAssignedOid ? DataType() : find_type_by_oid(oid);
    if (!type)
      return make_error(ErrorCode::kFeatureNotSupported, "parameter type oid={} is not supported",
                        oid);
    types.push_back(*type);
  }
  if (message.statement_name.empty()) session_.close_statement("");
  activity_.show_query(message.sql);
  if (auto statement = session_.try_prepare(message.sql, types))
    return add_statement(message, std::move(statement));
  return prepare_statement(message, std::move(types));
}

Task<Status> QueryHandler::prepare_statement(ParseMessage message, std::vector<DataType> types) {
  CO_ASSIGN_OR_RETURN(auto statement, co_await session_.prepare(message.sql, std::move(types)));
  co_return add_statement(message, std::move(statement));
}

Status QueryHandler::add_statement(const ParseMessage& message,
                                   std::shared_ptr<const PreparedStatement> statement) {
  for (const auto& [oid, type] :
       std::views::zip(message.parameter_oids, statement->parameter_types)) {
    if (oid >= kFirstAssignedOid && oid != get_type_oid(type))
      return make_error(ErrorCode::kFeatureNotSupported,
                        "parameter type oid={} is not supported where the statement takes type {}",
                        oid, type);
  }
  const std::string_view name = message.statement_name;
  activity_.show_statement(statement->label);
  if (!name.empty()) record_parsed_types(*statement);
  RETURN_IF_ERROR(session_.add_statement(name, std::move(statement)));
  constexpr std::size_t kMaxBlockStatementCount = 10'000;
  if (!name.empty() && session_.get_transaction_status() != TransactionStatus::kIdle &&
      block_statements_.size() < kMaxBlockStatementCount) {
    block_statements_.insert(absl::HashOf(name));
  }
  append_empty_message(output_, EmptyMessage::kParseComplete);
  return {};
}

EagerTask QueryHandler::bind_portal(std::string_view body) {
  ASSIGN_OR_RETURN(BindMessage message, decode_bind(body));
  ASSIGN_OR_RETURN(auto statement, session_.find_statement(message.statement_name));
  if (statement->awaits_preparation) return bind_moved_statement(message.statement_name, body);
  activity_.show_statement(statement->label);
  RETURN_IF_ERROR(check_not_draining(*statement));
  if (message.parameters.size() != statement->parameter_types.size()) {
    return make_error(
        ErrorCode::kProtocolViolation,
        "bind message supplies {} parameters, but prepared statement \"{}\" requires {}",
        message.parameters.size(), message.statement_name, statement->parameter_types.size());
  }
  const StatementDescription* description = descriptions_.find_description(statement->sql);
  Binding binding{std::move(message), std::move(statement), description,
                  body.size() > kMaxInlineMessageSize};
  if (!binding.is_long && !binding.needs_current_types() &&
      binding.check_types(*binding.statement)) {
    Result<std::vector<Value>> parameters = read_parameters(binding, *binding.statement);
    if (const auto portal =
            parameters ? session_.try_bind(*binding.statement, *parameters) : nullptr)
      return add_portal(binding, portal);
    if (parameters) binding.parameters = *std::move(parameters);
  }
  return complete_binding(std::move(binding));
}

Task<Status> QueryHandler::bind_moved_statement(std::string_view name, std::string_view body) {
  CO_RETURN_IF_ERROR(co_await session_.prepare_moved_statement(name));
  CO_COMPLETE(bind_portal(body));
  co_return Status();
}

Result<std::vector<Value>> QueryHandler::read_parameters(const Binding& binding,
                                                         const PreparedStatement& current) const {
  return call_guarded("parameters", nullptr, [&] {
    return parse_parameters(binding.message, current.parameter_types,
                            session_.get_format_options());
  });
}

Task<Status> QueryHandler::complete_binding(Binding binding) {
  const std::shared_ptr<const PreparedStatement>& statement = binding.statement;
  // See parameter_binding.h. If a statement turns out to be outdated, a second iteration follows.
  for (bool infers_types = binding.needs_current_types();; infers_types = true) {
    std::shared_ptr<const PreparedStatement> current = statement;
    if (infers_types) {
      CO_ASSIGN_OR_RETURN(
          current, co_await prepare_with_current_types(session_, *statement, binding.description));
    }
    // The client may know a change that `statement` has not met yet.
    const Status type_status = binding.check_types(*current);
    if (!type_status && !infers_types) continue;
    CO_RETURN_IF_ERROR(type_status);
    const auto parse = [&] { return read_parameters(binding, *current); };
    Result<std::vector<Value>> parameters;
    if (binding.parameters && !infers_types) {
      parameters = *std::exchange(binding.parameters, std::nullopt);
    } else if (binding.is_long) {
      parameters = co_await run_on(runtime_.get_compute_executor(), parse);
    } else {
      parameters = parse();
    }
    // The values may be valid for the current types.
    if (!parameters && !infers_types) continue;
    if (!parameters) co_return std::unexpected(std::move(parameters).error());
    auto portal = co_await session_.bind(std::move(current), *std::move(parameters));
    if (portal) co_return add_portal(binding, *portal);
    if (infers_types || !needs_type_inference(*statement))
      co_return std::unexpected(std::move(portal).error());
  }
}

Status QueryHandler::add_portal(const Binding& binding, const std::shared_ptr<Portal>& portal) {
  const BindMessage& message = binding.message;
  const StatementDescription* description = binding.find_inherited_description();
  const std::vector<ResultColumn>& columns = portal->get_result_columns();
  // New columns are safe only for a client that describes the portal before it executes it.
  if (columns != binding.statement->result_columns) {
    portal->description_status =
        make_changed_result_error(message.statement_name, message.portal_name);
    if (!message.result_formats.covers(columns.size()) || !message.portal_name.empty())
      return portal->description_status;
  } else if (description != nullptr && !description->has_result_columns(columns)) {
    portal->description_status = make_outdated_description_error();
  }
  if (!columns.empty() && !message.result_formats.covers(columns.size())) {
    RETURN_IF_ERROR(portal->description_status);
    return make_error(ErrorCode::kProtocolViolation,
                      "bind message has {} result formats but query has {} columns",
                      message.result_formats.entries.size(), columns.size());
  }
  portal->result_formats.assign(message.result_formats.entries.begin(),
                                message.result_formats.entries.end());
  RETURN_IF_ERROR(session_.add_portal(message.portal_name, portal));
  if (proxied_ != nullptr && message.portal_name.empty()) proxied_->set_has_open_portal(true);
  is_bind_complete_deferred_ = !portal->description_status && message.portal_name.empty();
  if (!is_bind_complete_deferred_) append_empty_message(output_, EmptyMessage::kBindComplete);
  return {};
}

EagerTask QueryHandler::describe_target(std::string_view body) {
  ASSIGN_OR_RETURN(const TargetMessage target, decode_target(body));
  if (target.is_portal) {
    ASSIGN_OR_RETURN(const auto portal, session_.find_portal(target.name));
    portal->description_status = {};
    append_description(output_, portal->get_result_columns(), get_result_formats(*portal));
    return {};
  }
  return describe_statement(target.name);
}

Task<Status> QueryHandler::describe_statement(std::string_view name) {
  if (proxied_ != nullptr) CO_RETURN_IF_ERROR(co_await session_.prepare_moved_statement(name));
  CO_ASSIGN_OR_RETURN(auto statement, session_.find_statement(name));
  // The next move would keep only the first of two descriptions, and could misread a binary value.
  if (const auto& moved = statement->moved_description;
      moved && !std::ranges::equal(statement->parameter_types, moved->parameter_oids, {},
                                   [](const DataType& type) { return get_type_oid(type); })) {
    co_return make_changed_result_error(name, "");
  }
  const bool has_result = !statement->result_columns.empty();
  const bool can_redescribe =
      !name.empty() && statement->declared_types != statement->parameter_types;
  if (has_result || can_redescribe) {
    auto columns = co_await session_.describe_result(statement);
    if (has_result && !columns && !needs_type_inference(*statement))
      co_return std::unexpected(columns.error());
    if (can_redescribe && needs_type_inference(*statement)) {
      const auto current = co_await session_.prepare(statement->sql, statement->declared_types);
      if (current && (*current)->result_columns == statement->result_columns &&
          record_redescribed_types(*statement, **current)) {
        // The client now has two descriptions, and only this process knows both.
        session_.bind_to_server();
        statement = *current;
        columns = statement->result_columns;
      }
    }
    if (has_result && columns != statement->result_columns)
      co_return make_changed_result_error(name, "");
  }
  CO_RETURN_IF_ERROR(descriptions_.record_description(*statement));
  append_parameter_description(output_, statement->parameter_types);
  append_description(output_, statement->result_columns, {});
  co_return Status();
}

EagerTask QueryHandler::execute_portal(std::string_view body) {
  ASSIGN_OR_RETURN(const ExecuteMessage message, decode_execute(body));
  ASSIGN_OR_RETURN(auto portal, session_.find_portal(message.portal_name));
  activity_.show_statement(portal->label);
  RETURN_IF_ERROR(portal->description_status);
  const std::size_t max_row_count =
      message.max_row_count == 0 ? Portal::kAllRows : message.max_row_count;
  // In a failed block, the portal reports that state instead.
  if (session_.get_transaction_status() != TransactionStatus::kFailed)
    RETURN_IF_ERROR(portal->begin_run());
  return run_portal(std::move(portal), max_row_count, false);
}

Status QueryHandler::close_target(std::string_view body) {
  ASSIGN_OR_RETURN(const TargetMessage target, decode_target(body));
  target.is_portal ? session_.close_portal(target.name) : session_.close_statement(target.name);
  append_empty_message(output_, EmptyMessage::kCloseComplete);
  return {};
}

Task<Status> QueryHandler::run_portal(std::shared_ptr<Portal> shared_portal,
                                      std::size_t max_row_count, bool ends_query) {
  Portal& portal = *shared_portal;
  static auto& statement_count = get_counter("fenceline_statements_total", "Statements executed");
  statement_count.Increment();
  activity_.begin_execution(portal);
  const FormatCodes formats = get_result_formats(portal);
  std::size_t row_count = 0;
  while (true) {
    if (row_count == max_row_count) {
      portal.release_sent_rows();
      activity_.suspend_execution(portal, row_count);
      if (!portal.get_result_columns().empty()) portal.allow_next_run();
      append_empty_message(output_, EmptyMessage::kPortalSuspended);
      co_return Status();
    }
    if (row_count > 0 && !activity_.is_terminated() && portal.try_finish()) break;
    CO_ASSIGN_OR_RETURN(const std::optional<RowBatch> batch,
                        co_await activity_.fetch_batch(portal, max_row_count - row_count));
    if (!batch) break;
    row_count += batch->row_count;
    if (batch->get_memory_size() > kStepSize) {
      CO_RETURN_IF_ERROR(co_await send_large_batch(portal, formats, *batch));
      continue;
    }
    const std::size_t previous_size = output_.size();
    CO_RETURN_IF_ERROR(append_data_rows(output_, portal.get_result_columns(), formats,
                                        session_.get_format_options(), *batch));
    CO_RETURN_IF_ERROR(socket_.reserve_output(previous_size));
    if (output_.size() >= kFlushThreshold) CO_RETURN_IF_ERROR(co_await flush_and_yield());
  }
  if (CopyTransfer* transfer = portal.get_copy_transfer()) {
    const bool is_input = transfer->get_direction() == CopyDirection::kIn;
    append_copy_response(output_, is_input, transfer->is_binary(), transfer->get_column_count());
    Task<Status> copy = is_input ? receive_copy_data(*transfer) : send_copy_data(*transfer);
    CO_RETURN_IF_ERROR(co_await std::move(copy));
  }
  const std::string tag = activity_.complete_execution(portal, row_count);
  if (!portal.get_result_columns().empty() || tag.empty()) portal.allow_next_run();
  if (proxied_ != nullptr && (ends_query || session_.find_portal("") == shared_portal))
    proxied_->set_has_open_portal(false);
  if (ends_query) CO_COMPLETE(finish_implicit_transaction());
  append_completion(tag);
  co_return Status();
}

Task<Status> QueryHandler::send_large_batch(Portal& portal, const FormatCodes& formats,
                                            RowBatch batch) {
  const std::vector<ResultColumn>& columns = portal.get_result_columns();
  const bool is_inline = batch.get_memory_size() <= kMaxInlineBatchSize;
  const std::size_t step_size = is_inline ? kStepSize : kMaxInlineBatchSize;
  for (const std::size_t end = batch.offset + batch.row_count; batch.offset < end;
       batch.offset += batch.row_count) {
    // A step has one long row, or only short ones.
    std::size_t size = estimate_row_size(columns, batch, batch.offset);
    const bool is_long = size > kMaxShortRowSize;
    std::size_t next_row = batch.offset + 1;
    for (; !is_long && next_row < end && size < step_size; ++next_row) {
      const std::size_t row_size = estimate_row_size(columns, batch, next_row);
      if (row_size > kMaxShortRowSize) break;
      size += row_size;
    }
    batch.row_count = next_row - batch.offset;
    if (is_long || !is_inline) {
      StatementMemory* const memory = is_long ? portal.find_statement_memory() : nullptr;
      CO_RETURN_IF_ERROR(co_await encode_and_send(portal, formats, batch, memory));
    } else {
      const std::size_t previous_size = output_.size();
      CO_RETURN_IF_ERROR(
          append_data_rows(output_, columns, formats, session_.get_format_options(), batch));
      CO_RETURN_IF_ERROR(socket_.reserve_output(previous_size));
    }
    CO_RETURN_IF_ERROR(co_await flush_and_yield());
  }
  co_return Status();
}

Task<Status> QueryHandler::encode_and_send(const Portal& portal, const FormatCodes& formats,
                                           const RowBatch& batch, StatementMemory* memory) {
  std::optional<AllocationGuard> guard;
  std::string rows;
  const auto encode_rows = [&]() -> Status {
    const MemoryAccountScope scope(memory ? memory->get_account() : session_.get_memory_account());
    Status status;
    RETURN_IF_ERROR(guard.emplace("result rows", nullptr).call_function([&] {
      status = append_data_rows(rows, portal.get_result_columns(), formats,
                                session_.get_format_options(), batch);
    }));
    return status;
  };
  {
    std::optional<StatementMemory::ActiveScope> activity;
    if (memory != nullptr) activity.emplace(*memory);
    CO_RETURN_IF_ERROR(co_await run_on(runtime_.get_compute_executor(), encode_rows));
  }
  if (rows.size() < kFlushThreshold) {
    output_ += rows;
    co_return socket_.reserve_output(output_.size() - rows.size());
  }
  const std::function<void()> record_progress = [memory] {
    if (memory != nullptr) memory->suspend_activity();
  };
  socket_.set_deadline(get_transfer_deadline());
  CO_RETURN_IF_ERROR(co_await socket_.send_messages(rows, record_progress));
  socket_.set_deadline(kNoDeadline);
  co_return Status();
}

Task<Status> QueryHandler::receive_copy_data(CopyTransfer& transfer) {
  activity_.record_copy_input();
  monitor_.record_copy_progress();
  const absl::Cleanup end_copy = [this] { monitor_.end_copy(); };
  const Interruption& interruption = session_.get_interruption();
  const Deadline deadline = get_transfer_deadline();
  while (true) {
    const Result<Frame> received =
        co_await read_frame(deadline, make_deadline(kCopyCancellationInterval));
    if (!received && received.error().code == ErrorCode::kTimeout) {
      if (interruption.is_canceled) co_return interruption.check();
      continue;
    }
    CO_ASSIGN_OR_RETURN(const Frame frame, received);
    CO_RETURN_IF_ERROR(interruption.check());
    CO_RETURN_IF_ERROR(frame_status_);
    if (frame.type == 'd') {
      for (std::size_t offset = 0; offset < frame.body.size(); offset += kCopyStepSize) {
        CO_RETURN_IF_ERROR(co_await transfer.write_data(frame.body.substr(offset, kCopyStepSize)));
        monitor_.record_copy_progress();
        if (is_time_slice_over()) co_await yield_time_slice();
      }
    } else if (frame.type == 'c') {
      co_return co_await transfer.finish_input();
    } else if (frame.type == 'f') {
      co_return make_error(ErrorCode::kQueryCanceled, "COPY from stdin failed: {}",
                           decode_text_message(frame.body).value_or(""));
    } else if (frame.type != 'H' && frame.type != 'S') {
      co_return make_error(ErrorCode::kProtocolViolation,
                           "unexpected message type {} during COPY from stdin", int{frame.type});
    }
  }
}

Task<Status> QueryHandler::send_copy_data(CopyTransfer& transfer) {
  while (true) {
    const std::size_t previous_size = output_.size();
    CO_ASSIGN_OR_RETURN(const bool has_data, co_await transfer.read_messages(output_));
    if (!has_data) break;
    CO_RETURN_IF_ERROR(socket_.reserve_output(previous_size));
    CO_RETURN_IF_ERROR(co_await flush_and_yield());
  }
  append_empty_message(output_, EmptyMessage::kCopyDone);
  co_return Status();
}

Task<Status> QueryHandler::flush_and_yield() {
  if (output_.size() >= kFlushThreshold) CO_RETURN_IF_ERROR(co_await flush_during_statement());
  if (is_time_slice_over()) co_await yield_time_slice();
  co_return Status();
}

Task<Status> QueryHandler::flush_during_statement() {
  return flush_output(get_transfer_deadline());
}

Task<Status> QueryHandler::flush_output(Deadline deadline) {
  socket_.set_deadline(deadline);
  CO_RETURN_IF_ERROR(co_await socket_.flush());
  socket_.set_deadline(kNoDeadline);
  co_return Status();
}

Deadline QueryHandler::get_transfer_deadline() const {
  return add_grace_period(session_.get_statement_deadline());
}

Status QueryHandler::check_not_draining(const PreparedStatement& statement) const {
  if (!refuses_statements_ || statement.is_allowed_in_shutdown) return {};
  return make_error(
      ErrorCode::kAdminShutdown,
      "the server is shutting down and did not run the statement; reconnect and retry");
}

/// psycopg 3.2.3 drops the SQLSTATE of a fatal error, so the first refusal is not fatal where the
/// connection can end later.
bool QueryHandler::record_refused_write() {
  if (!has_reported_primary_ || !may_have_successor_()) return false;
  // The client's ROLLBACK finds the connection closed.
  closes_after_request_ = session_.get_transaction_status() != TransactionStatus::kIdle;
  if (closes_after_request_) return false;
  return std::exchange(has_refused_write_, true) ||
         request_start_time_ - previous_request_end_time_ > kMaxBusyClientPause;
}

void QueryHandler::append_completion(std::string_view tag) {
  retry_backoff_.record_completion(tag);
  count_answered_statement(session_.get_identity().login_id.value_or(UserId()));
  append_notices();
  tag.empty() ? append_empty_message(output_, EmptyMessage::kEmptyQueryResponse)
              : append_command_complete(output_, tag);
}

void QueryHandler::append_notices() {
  for (const Notice& notice : session_.take_notices()) {
    const bool is_warning = notice.severity == NoticeSeverity::kWarning;
    const std::string_view default_sqlstate = is_warning ? "01000" : "00000";
    append_notice(output_, is_warning ? "WARNING" : "NOTICE",
                  notice.code ? get_sqlstate(*notice.code) : default_sqlstate, notice.message);
  }
}

void QueryHandler::append_ready() {
  for (const ParameterChange& change : session_.take_parameter_changes()) {
    append_parameter_status(output_, change.name, change.value);
    has_reported_primary_ |= change.name == "in_hot_standby" && change.value == "off";
  }
  if (proxied_ != nullptr) proxied_->append_report(output_, descriptions_);
  append_ready_for_query(output_, std::to_underlying(session_.get_transaction_status()));
  if (!block_statements_.empty() &&
      session_.get_transaction_status() != TransactionStatus::kInBlock)
    block_statements_.clear();
  is_skipping_ = false;
  is_awaiting_query_ = true;
  session_.set_implicit_block(false);
}

void QueryHandler::append_refusal(const Error& error) {
  const bool has_commit =
      activity_.make_final_error(error).code == ErrorCode::kCommitOutcomeUnknown;
  if (!has_commit) proxied_->append_refusal(output_, error, refuses_statements_);
}

Task<> QueryHandler::report_error(const Error& error) {
  session_.abort_statement();
  if (error.code == ErrorCode::kSerializationFailure) {
    const Duration delay = retry_backoff_.record_retryable_error(Clock::now());
    if (delay > Duration::zero()) co_await sleep_for(delay);
  }
  append_notices();
  Error reported = error;
  const SessionIdentity& identity = session_.get_identity();
  if (error.code == ErrorCode::kSerializationFailure && identity.login_id)
    reported.message = insert_user_name(error.message, *identity.login_id, identity.user);
  append_error(output_, reported, false);
}

}  // namespace fenceline
