#pragma once

#include "common/task.h"
#include "sql/ddl/ddl_statement.h"
#include "sql/session/session_state.h"
#include "sql/session/utility_statement.h"

namespace fenceline {

/// Errors: kUndefinedObject; kWrongObjectType; those of the checks that become due.
Task<Status> execute_set_constraints(SessionState& session,
                                     const utility::SetConstraints& statement);

/// Follows `statement`, which has run in `context`. The mode of a foreign key passes to its new
/// name, and ends with the key.
void update_constraint_modes(const StatementContext& context, const ddl::Statement& statement,
                             ConstraintModes& modes);

/// Runs the deferred checks of the session's writer that `modes` does not defer.
Task<Status> run_deferred_checks(SessionState& session, ConstraintModes modes);

}  // namespace fenceline
