#pragma once

#include "sql/ddl/ddl_execution.h"

/// Invariant: after each statement, every view finds the relations, the columns and the primary
/// keys that it depends on, and those columns have their former types.
///
/// CREATE VIEW could race with a change of one of its tables. It therefore holds ACCESS SHARE on
/// each until its commit is decided, so a statement that has locked a table sees all its views.
namespace fenceline::ddl {

bool has_cascade_option(const Statement& statement);

/// Follows the execution of `statement`. With CASCADE, drops each view that has lost a dependency.
/// Errors: kDependentObjectsStillExist; kFeatureNotSupported for a changed type.
Task<Status> enforce_view_dependencies(Environment& environment, const Statement& statement);

/// Follows a restore of the table `former`, which can give the ID of a column to an unrelated one.
/// Errors: kDependentObjectsStillExist if a column that a view reads has another name.
Task<Status> check_restored_view_columns(const StatementContext& context, const TableState& former,
                                         const TableDefinition& restored);

}  // namespace fenceline::ddl
