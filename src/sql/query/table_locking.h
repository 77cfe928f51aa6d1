#pragma once

#include <optional>

#include "sql/query/statement_context.h"
#include "sql/query/table_name.h"
#include "transaction/transaction.h"

/// The waits of a statement whose `context.transaction` is set. Under READ COMMITTED each function
/// then renews `context.snapshot`, so that the statement sees what it waited for.
namespace fenceline {

/// `Transaction::lock_relation` within lock_timeout. Errors: kLockNotAvailable too.
Task<Result<std::optional<TableState>>> lock_name(StatementContext& context, QualifiedName name);

/// Locks the table that has `name` or has an index of that name. Returns nothing if there is none.
Task<Result<std::optional<TableState>>> lock_relation(StatementContext& context, TableName name);

/// Errors: kUndefinedTable; kWrongObjectType for an index.
Task<Result<TableState>> lock_table(StatementContext& context, TableName name);

/// See `Transaction::wait_for_predecessors`.
Task<Status> wait_for_predecessors(StatementContext& context);

}  // namespace fenceline
