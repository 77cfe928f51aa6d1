#include "transaction_simulator/client.h"

#include <absl/strings/numbers.h>

namespace fenceline::transaction_simulator {
namespace {

/// The errors that the workload can cause, with the names of their counters.
const std::map<ErrorCode, std::string_view> kExpectedErrors{
    {ErrorCode::kSerializationFailure, "serialization_failures"},
    {ErrorCode::kCommitOutcomeUnknown, "unknown_outcomes"},
    {ErrorCode::kDeadlockDetected, "deadlocks"},
    {ErrorCode::kLockNotAvailable, "lock_timeouts"},
    {ErrorCode::kQueryCanceled, "statement_timeouts"},
    {ErrorCode::kReadOnlyTransaction, "writes_on_a_standby"},
    {ErrorCode::kUniqueViolation, "duplicate_keys"},
    {ErrorCode::kCheckViolation, "bound_violations"},
    {ErrorCode::kDuplicateTable, "duplicate_index_names"}};

}  // namespace

Workload Workload::generate_workload(Environment& environment) {
  simulator::Scheduler& scheduler = environment.scheduler;
  using enum StatementKind;
  Workload workload{{kSelect, kSelect, kInsert, kInsert, kUpdate, kUpdate, kDelete}};
  for (const StatementKind kind :
       {kSelect, kSelectForUpdate, kInsert, kInsertIfAbsent, kUpdate, kUpdateKey, kDelete, kCopy}) {
    if (scheduler.draw_chance(0.5))
      workload.statement_kinds.insert(workload.statement_kinds.end(), 4, kind);
  }
  for (const StatementKind kind :
       {kLockTable, kTruncate, kRecreateTable, kRecreateIndex, kExchange}) {
    if (scheduler.draw_chance(0.4)) workload.statement_kinds.push_back(kind);
  }
  // Few of these wait for each other, so many commits meet in the queue.
  if (environment.has_slow_commits && scheduler.draw_chance(0.6))
    workload.statement_kinds = {kInsert, kInsertIfAbsent, kInsertIfAbsent, kUpdate,
                                kUpdate, kUpdate,         kDelete};
  workload.savepoint_probability = scheduler.draw_chance(0.7) ? 0.5 : 0;
  workload.timeout_probability = scheduler.draw_chance(0.5) ? 0.3 : 0;
  workload.idle_probability = scheduler.draw_chance(0.4) ? 0.02 : 0;
  return workload;
}

Statement Client::draw_statement() {
  simulator::Scheduler& scheduler = environment_.scheduler;
  return {workload_.statement_kinds[scheduler.draw_index(workload_.statement_kinds.size())],
          scheduler.draw_index(kTableCount),
          static_cast<std::int64_t>(scheduler.draw_index(kKeyCount)),
          static_cast<std::int64_t>(1 + scheduler.draw_index(1'000'000))};
}

Task<> Client::wait_for_think_time() {
  simulator::Scheduler& scheduler = environment_.scheduler;
  const bool is_idle = scheduler.draw_chance(workload_.idle_probability);
  return environment_.wait_for_delay(scheduler.draw_duration(is_idle ? 5000ms : 10ms));
}

Task<Result<StatementResult>> Client::execute_sql(std::string sql, Statement statement) {
  CO_ASSIGN_OR_RETURN(const auto prepared, co_await session_.prepare(sql, {}));
  std::vector<Value> parameters{statement.key, statement.value};
  parameters.resize(prepared->parameter_types.size());
  CO_ASSIGN_OR_RETURN(const auto portal, co_await session_.bind(prepared, std::move(parameters)));
  StatementResult result;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto batch, co_await portal->fetch_batch(Portal::kAllRows));
    if (!batch) break;
    for (std::size_t row = batch->offset; row < batch->offset + batch->row_count; ++row)
      result.rows.emplace(batch->columns[0]->integers[row], batch->columns[1]->integers[row]);
  }
  if (CopyTransfer* transfer = portal->get_copy_transfer()) {
    co_await wait_for_think_time();
    const std::string line = fmt::format("{}\t{}\n", statement.key, statement.value);
    CO_RETURN_IF_ERROR(co_await transfer->write_data(line));
    CO_RETURN_IF_ERROR(co_await transfer->finish_input());
  }
  const std::string tag = portal->get_command_tag(0);
  if (!absl::SimpleAtoi(tag.substr(tag.rfind(' ') + 1), &result.changed_row_count))
    result.changed_row_count = 0;
  co_return result;
}

Task<Status> Client::execute_command(std::string sql) {
  CO_RETURN_IF_ERROR(co_await execute_sql(std::move(sql), Statement()));
  co_return co_await session_.finish_implicit_transaction();
}

Task<Status> Client::create_tables(bool has_primary_key) {
  for (std::size_t table_index = 0; table_index < kTableCount; ++table_index) {
    const Statement statement{StatementKind::kRecreateTable, table_index};
    for (const std::string& sql : statement.format_sql(has_primary_key))
      CO_RETURN_IF_ERROR(co_await execute_sql(sql, statement));
  }
  co_return co_await session_.finish_implicit_transaction();
}

void Client::handle_error(const TransactionRecord& transaction, const Error& error) {
  session_.abort_statement();
  environment_.trace_event("transaction={} error: {}", transaction.index, error.message);
  if (const auto expected = kExpectedErrors.find(error.code); expected != kExpectedErrors.end())
    return environment_.count_event(expected->second);
  environment_.report_violation("transaction={} has an unexpected error: {}", transaction.index,
                                error.message);
}

Task<Status> Client::run_statement(TransactionRecord& transaction, Statement statement) {
  if ((statement.kind == StatementKind::kInsertIfAbsent &&
       statement.table_index == kKeylessTable) ||
      (statement.kind == StatementKind::kLockTable &&
       (transaction.mode == TransactionMode::kImplicit))) {
    statement.kind = StatementKind::kInsert;
  }
  if (environment_.has_slow_commits && statement.table_index == kKeylessTable &&
      environment_.scheduler.draw_chance(0.9))
    statement.kind = StatementKind::kInsert;
  if (transaction.mode != TransactionMode::kRepeatableRead)
    checker_.require_latest_state(transaction, server_.get_lsn());
  Result<StatementResult> result;
  for (const std::string& sql : statement.format_sql()) {
    environment_.trace_event("transaction={} sends {}", transaction.index, sql);
    result = co_await execute_sql(sql, statement);
    if (!result) break;
  }
  if (result || result.error().code == ErrorCode::kUniqueViolation ||
      result.error().code == ErrorCode::kCheckViolation) {
    const Execution execution{statement, result ? *result : StatementResult{result.error().code},
                              transaction.min_lsn};
    if (environment_.is_traced) {
      environment_.trace_event("transaction={} {}", transaction.index,
                               format_execution(statement, execution.result));
    }
    checker_.check_statement(transaction, execution, server_.get_lsn());
  }
  CO_RETURN_IF_ERROR(result);
  if (transaction.mode == TransactionMode::kImplicit) co_return Status();
  co_return co_await session_.finish_implicit_transaction();
}

Task<Status> Client::run_block(TransactionRecord& transaction) {
  simulator::Scheduler& scheduler = environment_.scheduler;
  const bool is_repeatable = transaction.mode == TransactionMode::kRepeatableRead;
  const char* const begin = is_repeatable ? "BEGIN ISOLATION LEVEL REPEATABLE READ" : "BEGIN";
  CO_RETURN_IF_ERROR(co_await execute_command(begin));
  bool has_savepoint = false;
  bool follows_rollback = false;
  for (std::size_t count = 1 + scheduler.draw_index(5); count > 0; --count) {
    // A read after an INSERT that is rolled back with its predecessor would otherwise be rare.
    Statement statement = draw_statement();
    if (std::exchange(follows_rollback, false) && scheduler.draw_chance(0.7)) {
      statement.kind = StatementKind::kSelect;
    } else if (scheduler.draw_chance(workload_.savepoint_probability)) {
      if (scheduler.draw_chance(0.6)) statement.kind = StatementKind::kInsert;
      environment_.trace_event("transaction={} sends SAVEPOINT", transaction.index);
      CO_RETURN_IF_ERROR(co_await execute_command("SAVEPOINT s"));
      transaction.define_savepoint();
      has_savepoint = true;
    }
    const Status status = co_await run_statement(transaction, statement);
    if (!has_savepoint) CO_RETURN_IF_ERROR(status);
    if (!status) handle_error(transaction, status.error());
    if (has_savepoint && (!status || scheduler.draw_chance(0.4))) {
      environment_.trace_event("transaction={} sends ROLLBACK TO", transaction.index);
      CO_RETURN_IF_ERROR(co_await execute_command("ROLLBACK TO s"));
      transaction.roll_back_to_savepoint();
      follows_rollback = true;
      if (scheduler.draw_chance(0.5)) ++count;
    }
    co_await wait_for_think_time();
  }
  while (environment_.defect == Defect::kKeepsLocksForever && !environment_.is_stopping)
    co_await sleep_for(1s);
  co_return Status();
}

Task<Status> Client::run_statements(TransactionRecord& transaction) {
  simulator::Scheduler& scheduler = environment_.scheduler;
  static constexpr std::array kTimeoutNames{"lock_timeout", "statement_timeout"};
  for (const char* const name : kTimeoutNames) {
    if (!scheduler.draw_chance(workload_.timeout_probability)) continue;
    const std::size_t timeout_ms = std::size_t{4} << scheduler.draw_index(9);
    CO_RETURN_IF_ERROR(co_await execute_command(fmt::format("SET {} = {}", name, timeout_ms)));
  }
  // Such a read can apply a slot before its write has an outcome.
  if (scheduler.draw_chance(0.1))
    CO_RETURN_IF_ERROR(co_await execute_command("SET fenceline.read_consistency = 'latest'"));
  if (transaction.mode != TransactionMode::kImplicit) co_return co_await run_block(transaction);
  do {
    CO_RETURN_IF_ERROR(co_await run_statement(transaction, draw_statement()));
  } while (scheduler.draw_chance(0.2));
  co_return Status();
}

Task<> Client::run_transaction(TransactionRecord& transaction) {
  Status status = co_await run_statements(transaction);
  if (!status) co_return handle_error(transaction, status.error());
  // The end of the connection rolls back.
  if (environment_.is_stopping || environment_.scheduler.draw_chance(0.05)) co_return;
  environment_.trace_event("transaction={} sends COMMIT", transaction.index);
  checker_.require_latest_state(transaction, server_.get_lsn());
  transaction.commit_time = Clock::now();
  Task<Status> commit = transaction.mode == TransactionMode::kImplicit
                            ? session_.finish_implicit_transaction()
                            : execute_command("COMMIT");
  status = co_await std::move(commit);
  environment_.trace_event("transaction={} is_acknowledged={}", transaction.index,
                           status.has_value());
  if (!status) handle_error(transaction, status.error());
  checker_.check_commit_reply(transaction, status, server_.get_lsn());
}

}  // namespace fenceline::transaction_simulator
