#include "sql/query/table_locking.h"

#include <algorithm>

#include "sql/query/name_resolution.h"

namespace fenceline {
namespace {

bool is_read_committed(const StatementContext& context) {
  return context.settings->get_isolation_level() == IsolationLevel::kReadCommitted;
}

void renew_snapshot(StatementContext& context) {
  if (is_read_committed(context)) context.snapshot = context.catalog->get_snapshot();
}

}  // namespace

Task<Result<std::optional<TableState>>> lock_name(StatementContext& context, QualifiedName name) {
  const Deadline statement_deadline = context.interruption->deadline;
  const auto timeout = context.settings->lock_timeout;
  if (timeout.count() != 0)
    context.interruption->deadline = std::min(statement_deadline, make_deadline(timeout));
  Result<std::optional<TableState>> table = co_await context.transaction->lock_relation(name);
  context.interruption->deadline = statement_deadline;
  if (!table && table.error().code == ErrorCode::kQueryCanceled && context.check_interrupts()) {
    co_return make_error(ErrorCode::kLockNotAvailable,
                         "canceling statement due to lock timeout on relation \"{}\"", name.name);
  }
  renew_snapshot(context);
  co_return table;
}

Task<Result<std::optional<TableState>>> lock_relation(StatementContext& context, TableName name) {
  // The table can be dropped or renamed during the wait, which may uncover another one.
  while (const TableEntry* entry = find_relation(context, name)) {
    QualifiedName full_name{entry->name.schema, name.name};
    CO_ASSIGN_OR_RETURN(std::optional<TableState> table,
                        co_await lock_name(context, std::move(full_name)));
    if (table) co_return table;
    if (!is_read_committed(context)) {
      co_return make_error(
          ErrorCode::kSerializationFailure,
          "relation \"{}\" was dropped after the transaction's snapshot; retry the transaction",
          name);
    }
  }
  co_return std::nullopt;
}

Task<Result<TableState>> lock_table(StatementContext& context, TableName name) {
  CO_ASSIGN_OR_RETURN(std::optional<TableState> table, co_await lock_relation(context, name));
  if (!table) co_return make_undefined_table_error(name);
  if (table->entry.name.name != name.name)
    co_return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a table", name);
  co_return *std::move(table);
}

Task<Status> wait_for_predecessors(StatementContext& context) {
  CO_RETURN_IF_ERROR(co_await context.transaction->wait_for_predecessors());
  renew_snapshot(context);
  co_return Status();
}

}  // namespace fenceline
