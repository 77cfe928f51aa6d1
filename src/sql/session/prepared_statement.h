#pragma once

#include <memory>
#include <string>
#include <vector>

#include "schema/result_column.h"

namespace fenceline {

struct StatementBody;

/// A statement as it was described when it was prepared. It survives DDL: each execution plans it
/// again if necessary, and a portal's columns may then differ from `result_columns`.
struct PreparedStatement {
  std::string sql;
  std::vector<DataType> parameter_types;
  /// Empty if the statement returns no rows.
  std::vector<ResultColumn> result_columns;
  /// What the session executes. Null for an empty statement.
  std::shared_ptr<StatementBody> body;
  /// Drivers and scripts send it after a commit, and would take its refusal for that of the commit.
  bool is_allowed_in_shutdown = false;
};

/// Returns the parameter types that the client declared, or null if `statement` is not a query.
const std::vector<DataType>* find_declaration(const PreparedStatement& statement);

/// If `statement` has failed because its inferred parameter types are outdated, returns the types
/// that the client declared for it. Otherwise returns null.
const std::vector<DataType>* find_outdated_declaration(const PreparedStatement& statement);

}  // namespace fenceline
