#pragma once

#include <optional>

#include "sql/query/statement_context.h"
#include "sql/query/table_name.h"
#include "transaction/transaction.h"

/// The waits of a statement whose `context.transaction` is set. Each function then calls
/// `renew_context`, so that the statement sees what it waited for, revoked privileges too. A wait
/// for a lock fails with kLockNotAvailable after lock_timeout.
namespace fenceline {

/// See `LockKind`. The schema or the user need not exist.
Task<Status> lock_schema(StatementContext& context, std::string name, LockMode mode);
Task<Status> lock_user(StatementContext& context, std::string name, LockMode mode);

/// See `Transaction::lock_unused_name`.
Task<Result<bool>> lock_unused_name(StatementContext& context, QualifiedName name);

/// Locks the table that has `name` or has an index of that name. Returns nothing if there is none.
/// Checks `privileges` after the wait, and also before it, so that a user without them cannot block
/// the table's writers. Errors: kInsufficientPrivilege.
Task<Result<std::optional<TableState>>> lock_relation(StatementContext& context, TableName name,
                                                      std::uint8_t privileges,
                                                      RelationLock lock = {});

/// Errors: kUndefinedTable too; kWrongObjectType for an index or a sequence.
Task<Result<TableState>> lock_table(StatementContext& context, TableName name,
                                    std::uint8_t privileges, RelationLock lock = {});

/// Locks a relation that a statement uses implicitly, without a check of privileges. Returns
/// nothing if it has been dropped.
Task<Result<std::optional<TableState>>> lock_relation_by_id(StatementContext& context, TableId id,
                                                            RelationLock lock = {});

/// Makes `rows` readable at the snapshot of `context`. See `TableAccess::update_view`.
Task<Status> update_table_views(const StatementContext& context, const reply::Rows& rows);

/// Precedes a read whose result reaches the client. See `CommitDependencies::wait_before_reply`.
/// Calls `update_table_views`.
Task<Status> wait_before_read(StatementContext& context, reply::Rows rows);

}  // namespace fenceline
