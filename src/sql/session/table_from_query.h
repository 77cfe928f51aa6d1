#pragma once

#include "sql/ddl/ddl_statement.h"
#include "sql/query/query_plan.h"
#include "sql/session/command_portal.h"

/// CREATE TABLE AS is a CREATE TABLE and an INSERT in one transaction.
namespace fenceline {

struct NewTable {
  /// Creates the table without rows.
  ddl::Statement creation;
  /// The relations that its columns are derived from.
  std::vector<TableDependency> sources;
};

/// `statement` has `command` as its body. `parameters` can hold the position of an AS OF clause.
Task<Result<NewTable>> describe_new_table(SessionState& session, const ddl::CreateTableAs& command,
                                          const PreparedStatement& statement,
                                          std::span<const Value> parameters);

/// Follows the execution of `table.creation`. Errors: also kSerializationFailure if the columns of
/// a source have changed since.
Task<Result<CommandResult>> fill_new_table(SessionState& session, const ddl::CreateTableAs& command,
                                           const PreparedStatement& statement,
                                           const NewTable& table, std::vector<Value> parameters);

}  // namespace fenceline
