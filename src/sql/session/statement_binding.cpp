#include "sql/session/statement_binding.h"

#include <algorithm>
#include <array>

#include "common/concurrency.h"
#include "common/runtime.h"
#include "sql/activity/statement_label.h"
#include "sql/ddl/history_execution.h"
#include "sql/session/command_portal.h"
#include "sql/session/copy_portal.h"
#include "sql/session/index_build_wait.h"
#include "sql/session/query_portal.h"
#include "sql/session/session_state.h"
#include "sql/session/session_transfer.h"
#include "sql/session/set_constraints.h"
#include "sql/session/table_from_query.h"
#include "sql/session/utility_execution.h"
#include "sql/session/vacuum_execution.h"

namespace fenceline {
namespace {

using StatementPointer = std::shared_ptr<const PreparedStatement>;
using PortalPointer = std::shared_ptr<SessionPortal>;

/// The memory of a parsed statement other than a query, for each byte of its text.
constexpr std::size_t kSyntaxTreeFactor = 16;

bool starts_query(const Token& token) {
  constexpr std::array<std::string_view, 9> kKeywords{
      "select", "with", "insert", "update", "merge", "delete", "values", "explain", "table"};
  return token.is_symbol("(") || std::ranges::any_of(kKeywords, [&](std::string_view keyword) {
           return token.is_keyword(keyword);
         });
}

template <typename Body>
std::shared_ptr<StatementBody> make_body(Body body) {
  return std::make_shared<StatementBody>(std::move(body));
}

/// Returns null for an empty statement.
Result<std::shared_ptr<StatementBody>> parse_body(std::string_view text,
                                                  const std::vector<DataType>& parameter_types) {
  ASSIGN_OR_RETURN(const std::vector<std::string_view> statements, split_statements(text));
  if (statements.empty()) return nullptr;
  if (statements.size() > 1) {
    return make_error(ErrorCode::kSyntaxError,
                      "cannot insert multiple commands into a prepared statement");
  }
  // Leading comments remain, so that error positions refer to `text`.
  std::string_view sql(text.begin(), statements[0].end());
  if (text.substr(0, statements[0].begin() - text.begin()).contains(';')) sql = statements[0];

  const Token first_token = Lexer(sql).read_token();
  if (starts_query(first_token)) {
    if (const auto rewrite = utility::rewrite_set_config(sql)) {
      const SnapshotUse use = rewrite->has_subquery ? SnapshotUse::kRead : SnapshotUse::kSetConfig;
      return make_body(SetConfigQuery{{rewrite->sql, parameter_types, use}, rewrite->columns});
    }
    const SnapshotUse use = is_commit_lsn_query(sql) ? SnapshotUse::kCommitLsn : SnapshotUse::kRead;
    return make_body(PlannedQuery(std::string(sql), parameter_types, use));
  }
  MemoryReservation memory("parsing");
  RETURN_IF_ERROR(memory.resize(kSyntaxTreeFactor * sql.size()));
  ASSIGN_OR_RETURN(const std::vector<Token> tokens, read_tokens(sql));
  if (first_token.is_keyword("copy"))
    return parse_copy_statement(sql, tokens).transform(make_body<CopyStatement>);
  if (ddl::starts_statement(first_token))
    return ddl::parse_statement(sql, tokens).transform(make_body<ddl::Statement>);
  return utility::parse_statement(sql, tokens).transform(make_body<utility::Statement>);
}

/// Like `parse_body`, on a compute thread if `text` is long.
Task<Result<std::shared_ptr<StatementBody>>> parse_body_without_blocking(
    SessionState& session, std::string_view text, const std::vector<DataType>& parameter_types) {
  constexpr std::size_t kMaxInlineTextSize = 8 << 10;
  const auto parse = [&] { return parse_body(text, parameter_types); };
  if (text.size() <= kMaxInlineTextSize) co_return parse();
  co_return co_await run_on(session.services.runtime.get_compute_executor(), parse);
}

bool is_sent_after_commit(const StatementBody* body) {
  if (const auto* query = std::get_if<PlannedQuery>(body))
    return query->get_snapshot_use() == SnapshotUse::kCommitLsn;
  // A driver without autocommit encloses each query in a transaction, and possibly in a savepoint.
  // A pool resets the session.
  const auto* command = std::get_if<utility::Statement>(body);
  return std::get_if<utility::Deallocate>(command) || std::get_if<utility::Begin>(command) ||
         std::get_if<utility::EndTransaction>(command) ||
         std::get_if<utility::DefineSavepoint>(command) ||
         std::get_if<utility::ReleaseSavepoint>(command) ||
         std::get_if<utility::CloseCursor>(command) || std::get_if<utility::ResetAll>(command) ||
         std::get_if<utility::DiscardAll>(command) || std::get_if<utility::NoOperation>(command);
}

/// Replaces the last three `values`, the arguments of set_config, by its result.
Status call_set_config(SessionState& session, std::vector<Value>& values) {
  const std::span<const Value> last_values = std::span(values).last(3);
  const auto* name = std::get_if<std::string>(&last_values[0]);
  if (name == nullptr)
    return make_error(ErrorCode::kNullValueNotAllowed, "SET requires parameter name");
  std::optional<std::string_view> value;
  if (!is_null(last_values[1])) value = std::get<std::string>(last_values[1]);
  const bool is_local = last_values[2] == Value(std::int64_t{1});
  RETURN_IF_ERROR(assign_setting(session, *name, value, is_local));
  ASSIGN_OR_RETURN(const SettingValue setting, get_setting(*session.settings.get_current(), *name));
  values.resize(values.size() - last_values.size());
  values.emplace_back(setting.value);
  return {};
}

Task<Result<CommandResult>> execute_set_config(SessionState& session,
                                               std::shared_ptr<QueryPortal> arguments) {
  CO_ASSIGN_OR_RETURN(const std::optional<RowBatch> row, co_await arguments->fetch_batch(1));
  if (!row) co_return CommandResult{"SELECT 0"};
  std::vector<Value> values;
  for (const auto& column : row->columns) values.push_back(column->get_value(row->offset));
  CO_ASSIGN_OR_RETURN(const std::optional<RowBatch> next_row, co_await arguments->fetch_batch(1));
  if (next_row)
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "set_config() for several rows is not supported");
  CO_RETURN_IF_ERROR(call_set_config(session, values));
  CO_RETURN_IF_ERROR(co_await session.update_role());
  co_return CommandResult{"SELECT 1", make_text_rows({values})};
}

/// A purge cannot be undone, so no later error may say that it has failed. The empty commit gives
/// fenceline.min_lsn a position.
Task<Status> finish_purge(SessionState& session, Interruption& interruption) {
  interruption.is_canceled = false;
  interruption.deadline = kNoDeadline;
  const Status status = co_await session.commit_transaction();
  if (status) co_return status;
  co_return make_error(ErrorCode::kCommitOutcomeUnknown,
                       "the purge has been logged, but is not confirmed: {}; repeat it",
                       status.error().message);
}

/// `rewrites` are those that the previous runs of a purge have asked for.
Task<Result<CommandResult>> execute_ddl(SessionState& session, const ddl::Statement& statement,
                                        PurgeRewrites rewrites = {}) {
  const std::string_view tag = ddl::get_command_tag(statement);
  CO_RETURN_IF_ERROR(session.transaction.check_writable(tag));
  const bool is_in_block = session.transaction.is_open() || session.is_implicit_block;
  if (const auto* index = std::get_if<ddl::CreateIndex>(&statement);
      index && index->is_concurrent && is_in_block) {
    co_return make_error(ErrorCode::kActiveTransaction,
                         "CREATE INDEX CONCURRENTLY cannot run inside a transaction block");
  }
  if (std::holds_alternative<ddl::PurgeHistory>(statement) && is_in_block) {
    co_return make_error(ErrorCode::kActiveTransaction,
                         "PURGE HISTORY cannot run inside a transaction block");
  }
  CO_RETURN_IF_ERROR(co_await session.transaction.flush_inserts());
  CO_ASSIGN_OR_RETURN(StatementContext context, co_await session.make_context());
  CO_ASSIGN_OR_RETURN(auto writer, session.get_writer(tag));
  context.transaction = writer.get();
  session.transaction.record_ddl();
  // DDL reads only definitions. `writer` refuses a table that changed after a pinned snapshot.
  if (context.latest_snapshot) context.snapshot = std::exchange(context.latest_snapshot, nullptr);
  ddl::Environment environment{std::move(context), session.planner, session.notices};
  environment.is_in_block = is_in_block;
  if (const auto* purge = std::get_if<ddl::PurgeHistory>(&statement)) {
    CO_ASSIGN_OR_RETURN(const std::vector<StalePartition> stale_partitions,
                        co_await ddl::purge_history(environment, *purge, rewrites.rewritten_lsn));
    writer.reset();
    if (!stale_partitions.empty()) {
      CO_ASSIGN_OR_RETURN(rewrites, co_await rewrite_partitions(session, environment.context,
                                                                stale_partitions, rewrites));
      co_return co_await execute_ddl(session, statement, rewrites);
    }
    CO_RETURN_IF_ERROR(co_await finish_purge(session, *environment.context.interruption));
    co_return CommandResult{std::string(tag)};
  }
  Status status = co_await ddl::execute_statement(environment, statement);
  if (status)
    update_constraint_modes(environment.context, statement,
                            session.transaction.get_constraint_modes());
  CO_RETURN_IF_ERROR(co_await session.transaction.finish_write(std::move(status)));
  if (const auto& index = environment.unfinished_index) {
    // A pinned snapshot would defer garbage collection for the whole build.
    environment.context = {};
    writer.reset();
    CO_RETURN_IF_ERROR(co_await commit_and_wait_for_index(session, index->table, index->name));
  }
  if (environment.must_commit) {
    writer.reset();
    CO_RETURN_IF_ERROR(co_await session.commit_transaction());
  }
  co_return CommandResult{std::string(tag)};
}

Task<Result<CommandResult>> execute_create_table_as(SessionState& session,
                                                    const ddl::CreateTableAs& command,
                                                    const PreparedStatement& statement,
                                                    std::vector<Value> parameters) {
  const std::string tag = "CREATE TABLE AS";
  CO_RETURN_IF_ERROR(session.transaction.check_writable(tag));
  CO_ASSIGN_OR_RETURN(const NewTable table,
                      co_await describe_new_table(session, command, statement, parameters));
  const std::size_t notice_count = session.notices.size();
  CO_RETURN_IF_ERROR(co_await execute_ddl(session, table.creation));
  // Only IF NOT EXISTS adds a notice, when it skips the table.
  if (session.notices.size() > notice_count || !command.has_data) co_return CommandResult{tag};
  co_return co_await fill_new_table(session, command, statement, table, std::move(parameters));
}

const ddl::CreateTableAs* find_create_table_as(const StatementBody* body) {
  return std::get_if<ddl::CreateTableAs>(std::get_if<ddl::Statement>(body));
}

Task<Result<CommandResult>> execute_empty_statement() { co_return CommandResult(); }

void record_tables(SessionState& session, const PlannedQuery& query,
                   const StatementContext& context) {
  // A replica runs no COPY FROM.
  if (session.services.transactions && !context.past_tables)
    session.transaction.get_described_tables().record_plan(*query.get_plan(), context);
}

Task<Status> plan_statement(SessionState& session, PlannedQuery& query,
                            PreparedStatement& statement) {
  CO_ASSIGN_OR_RETURN(const StatementContext context, co_await session.make_context(&query));
  CO_RETURN_IF_ERROR(co_await query.update_plan(session, context));
  record_tables(session, query, context);
  statement.parameter_types = query.get_plan()->get_parameter_types();
  const auto* set_config = std::get_if<SetConfigQuery>(statement.body.get());
  statement.result_columns =
      set_config ? set_config->columns : query.get_plan()->get_result_columns();
  co_return Status();
}

Task<Result<StatementPointer>> prepare_new_statement(SessionState& session, std::string_view sql,
                                                     std::vector<DataType> parameter_types) {
  CO_ASSIGN_OR_RETURN(std::shared_ptr<StatementBody> body,
                      co_await parse_body_without_blocking(session, sql, parameter_types));
  CO_RETURN_IF_ERROR(check_statement_allowed(session, body.get()));
  if (session.is_proxied && uses_process_ids(sql)) session.is_bound_to_server = true;
  auto statement = std::make_shared<PreparedStatement>();
  statement->sql = sql;
  statement->label = make_statement_label(sql);
  statement->declared_types = parameter_types;
  statement->parameter_types = parameter_types;
  statement->body = body;
  statement->is_allowed_in_shutdown = is_sent_after_commit(body.get());
  if (PlannedQuery* query = find_query(body.get())) {
    CO_RETURN_IF_ERROR(co_await plan_statement(session, *query, *statement));
    session.statement_cache.insert(statement, std::move(parameter_types),
                                   get_memory_size(*statement));
  } else if (const ddl::CreateTableAs* creation = find_create_table_as(body.get())) {
    CO_ASSIGN_OR_RETURN(
        const auto source,
        co_await prepare_nested_query(session, creation->query, std::move(parameter_types)));
    statement->parameter_types = source->parameter_types;
  } else if (const auto* command = std::get_if<utility::Statement>(body.get())) {
    if (const auto* execute = std::get_if<utility::Execute>(command))
      CO_RETURN_IF_ERROR(co_await prepare_moved_statement(session, execute->name));
    CO_ASSIGN_OR_RETURN(statement->result_columns, describe_utility(session, *command));
    if (const auto* cursor = std::get_if<utility::DeclareCursor>(command)) {
      CO_ASSIGN_OR_RETURN(
          const auto cursor_query,
          co_await prepare_nested_query(session, cursor->query, std::move(parameter_types)));
      statement->parameter_types = cursor_query->parameter_types;
    } else if (std::holds_alternative<utility::Begin>(*command) ||
               std::holds_alternative<utility::EndTransaction>(*command)) {
      session.statement_cache.insert(statement, std::move(parameter_types),
                                     get_memory_size(*statement));
    }
  }
  co_return statement;
}

/// Binds a statement that is not a plain query.
Task<Result<PortalPointer>> bind_command(SessionState& session, StatementPointer statement,
                                         std::vector<Value> parameters) {
  StatementBody* body = statement->body.get();
  if (const auto* command = std::get_if<utility::Statement>(body)) {
    co_return co_await bind_utility(session, statement, *command, std::move(parameters));
  }
  if (const auto* copy = std::get_if<CopyStatement>(body))
    co_return make_copy_portal(session, statement, *copy);
  if (const ddl::CreateTableAs* creation = find_create_table_as(body)) {
    co_return std::make_shared<CommandPortal>(
        session, statement, statement->result_columns,
        execute_create_table_as(session, *creation, *statement, std::move(parameters)));
  }
  if (const auto* definition = std::get_if<ddl::Statement>(body)) {
    co_return std::make_shared<CommandPortal>(session, statement, statement->result_columns,
                                              execute_ddl(session, *definition));
  }
  if (auto* set_config = std::get_if<SetConfigQuery>(body)) {
    const std::shared_ptr<PlannedQuery> query(statement->body, &set_config->arguments);
    CO_ASSIGN_OR_RETURN(auto arguments,
                        co_await QueryPortal::bind(session, query, std::move(parameters)));
    co_return std::make_shared<CommandPortal>(session, statement, set_config->columns,
                                              execute_set_config(session, std::move(arguments)));
  }
  co_return std::make_shared<CommandPortal>(session, statement, statement->result_columns,
                                            execute_empty_statement());
}

}  // namespace

PlannedQuery* find_query(StatementBody* body) {
  if (auto* set_config = std::get_if<SetConfigQuery>(body)) return &set_config->arguments;
  return std::get_if<PlannedQuery>(body);
}

Task<Status> check_statement_syntax(SessionState& session, std::string_view sql) {
  const std::vector<DataType> no_types;
  const auto body = co_await parse_body_without_blocking(session, sql, no_types);
  Status status = body.transform([](const auto&) {});
  if (body && find_query(body->get())) {
    status = co_await session.planner.check_syntax(sql, session.activity.get_interruption().get());
  }
  // PostgreSQL reports any other error only when it reaches the statement.
  const bool is_reported = !status && (status.error().code == ErrorCode::kSyntaxError ||
                                       status.error().code == ErrorCode::kQueryCanceled);
  co_return is_reported ? status : Status();
}

Task<Result<StatementPointer>> prepare_statement(SessionState& session, std::string_view sql,
                                                 std::vector<DataType> parameter_types) {
  if (StatementPointer cached = session.statement_cache.find(sql, parameter_types)) {
    if (find_query(cached->body.get()) == nullptr) {
      CO_RETURN_IF_ERROR(check_statement_allowed(session, cached->body.get()));
      co_return cached;
    }
    CO_RETURN_IF_ERROR(session.transaction.check_not_failed());
    PlannedQuery& query = *find_query(cached->body.get());
    CO_ASSIGN_OR_RETURN(const StatementContext context, co_await session.make_context(&query));
    Status status;
    if (!query.is_current(context)) status = co_await query.update_plan(session, context);
    if (status && query.matches_new_statement(*context.settings)) {
      record_tables(session, query, context);
      co_return cached;
    }
  }
  co_return co_await prepare_new_statement(session, sql, std::move(parameter_types));
}

StatementPointer try_prepare_statement(SessionState& session, std::string_view sql,
                                       std::span<const DataType> parameter_types) {
  StatementPointer cached = session.statement_cache.find(sql, parameter_types);
  if (!cached || session.transaction.get_status() == TransactionStatus::kFailed) return nullptr;
  session.start_statement();
  const PlannedQuery* query = find_query(cached->body.get());
  if (query == nullptr) return cached;
  const std::optional<StatementContext> context = session.try_make_context(*query);
  if (!context || !query->matches_new_statement(*context->settings)) return nullptr;
  record_tables(session, *query, *context);
  return cached;
}

PortalPointer try_bind_statement(SessionState& session, const PreparedStatement& statement,
                                 std::vector<Value>& parameters) {
  auto* query = std::get_if<PlannedQuery>(statement.body.get());
  if (query == nullptr || session.transaction.get_status() == TransactionStatus::kFailed)
    return nullptr;
  session.start_statement();
  std::optional<StatementContext> context = session.try_make_context(*query);
  if (!context) return nullptr;
  session.copy_descriptions.record_execution(statement.sql);
  auto portal =
      std::make_shared<QueryPortal>(session, std::shared_ptr<PlannedQuery>(statement.body, query),
                                    *std::move(context), std::move(parameters));
  portal->label = statement.label;
  return portal;
}

Task<Result<std::vector<ResultColumn>>> describe_statement(SessionState& session,
                                                           StatementPointer statement) {
  CO_RETURN_IF_ERROR(session.transaction.check_not_failed());
  const auto* command = std::get_if<utility::Statement>(statement->body.get());
  if (const auto* execute = std::get_if<utility::Execute>(command)) {
    CO_RETURN_IF_ERROR(co_await prepare_moved_statement(session, execute->name));
    CO_ASSIGN_OR_RETURN(statement, session.statements.find(execute->name));
  }
  auto* query = std::get_if<PlannedQuery>(statement->body.get());
  if (query == nullptr) co_return statement->result_columns;
  CO_ASSIGN_OR_RETURN(const StatementContext context, co_await session.make_context(query));
  if (!query->is_current(context))
    CO_RETURN_IF_ERROR(co_await query->update_plan(session, context));
  const QueryPlan& plan = *query->get_plan();
  // Otherwise the client receives an error. A replica runs no COPY FROM.
  if (plan.get_result_columns() == statement->result_columns && session.services.transactions)
    session.copy_descriptions.record_description(statement->sql, plan);
  co_return plan.get_result_columns();
}

Task<Result<PortalPointer>> bind_statement(SessionState& session, StatementPointer statement,
                                           std::vector<Value> parameters) {
  CO_RETURN_IF_ERROR(check_statement_allowed(session, statement->body.get()));
  session.copy_descriptions.record_execution(statement->sql);
  Result<PortalPointer> portal;
  if (auto* query = std::get_if<PlannedQuery>(statement->body.get())) {
    std::shared_ptr<PlannedQuery> shared_query(statement->body, query);
    portal = co_await QueryPortal::bind(session, std::move(shared_query), std::move(parameters));
  } else {
    portal = co_await bind_command(session, statement, std::move(parameters));
  }
  if (portal && !(*portal)->label) (*portal)->label = statement->label;
  co_return portal;
}

Task<Result<StatementPointer>> prepare_nested_query(SessionState& session, std::string_view sql,
                                                    std::vector<DataType> parameter_types) {
  const Token first_token = Lexer(sql).read_token();
  Result<StatementPointer> statement = make_syntax_error(sql, first_token);
  if (starts_query(first_token))
    statement = co_await prepare_statement(session, sql, std::move(parameter_types));
  if (!statement) statement.error().position = 0;
  co_return statement;
}

Task<Result<PortalPointer>> bind_nested_query(SessionState& session, std::string_view sql,
                                              const PreparedStatement& outer,
                                              std::vector<Value> parameters) {
  CO_ASSIGN_OR_RETURN(StatementPointer statement,
                      co_await prepare_nested_query(session, sql, outer.declared_types));
  if (statement->parameter_types.size() != parameters.size()) {
    co_return make_error(ErrorCode::kUndefinedParameter, "there is no parameter ${}",
                         statement->parameter_types.size());
  }
  if (statement->parameter_types != outer.parameter_types) co_return make_outdated_types_error();
  co_return co_await bind_statement(session, std::move(statement), std::move(parameters));
}

Status check_statement_allowed(const SessionState& session, const StatementBody* body) {
  const auto* statement = std::get_if<utility::Statement>(body);
  const bool ends_block =
      statement && (std::holds_alternative<utility::EndTransaction>(*statement) ||
                    std::holds_alternative<utility::RollBackToSavepoint>(*statement));
  return !body || ends_block ? Status() : session.transaction.check_not_failed();
}

bool needs_type_inference(const PreparedStatement& statement) {
  const PlannedQuery* query = find_query(statement.body.get());
  return query ? query->has_outdated_types()
               : statement.declared_types != statement.parameter_types;
}

std::size_t get_memory_size(const PreparedStatement& statement) {
  constexpr std::size_t kFixedSize = 1024;
  const PlannedQuery* query = find_query(statement.body.get());
  return kFixedSize + 2 * statement.sql.size() +
         statement.parameter_types.size() * sizeof(DataType) +
         statement.result_columns.size() * sizeof(ResultColumn) +
         (query ? query->get_plan()->get_memory_size() : kSyntaxTreeFactor * statement.sql.size());
}

}  // namespace fenceline
