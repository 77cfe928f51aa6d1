#pragma once

#include "common/task.h"
#include "sql/query/constraint_modes.h"
#include "sql/query/statement_context.h"

/// Processes the `PendingReferences` of `context.transaction`, which must be rolled back after an
/// error. See reference_check.h.
namespace fenceline {

/// Ends a statement that has changed rows: runs the referential actions, and then runs or defers
/// the checks.
Task<Status> enforce_statement_references(StatementContext context, const ConstraintModes& modes);

/// Runs the deferred checks that `modes` no longer defers.
Task<Status> enforce_deferred_references(const StatementContext& context,
                                         const ConstraintModes& modes);

}  // namespace fenceline
