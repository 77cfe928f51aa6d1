#pragma once

#include "sql/ddl/ddl_statement.h"
#include "sql/session/command_portal.h"

/// CREATE TABLE AS is a CREATE TABLE and an INSERT in one transaction.
namespace fenceline {

/// Returns the statement that creates the table without rows. `statement` has `command` as its
/// body.
Task<Result<ddl::Statement>> describe_new_table(SessionState& session,
                                                const ddl::CreateTableAs& command,
                                                const PreparedStatement& statement);

/// Follows the execution of that statement.
Task<Result<CommandResult>> fill_new_table(SessionState& session, const ddl::CreateTableAs& command,
                                           const PreparedStatement& statement,
                                           std::vector<Value> parameters);

}  // namespace fenceline
