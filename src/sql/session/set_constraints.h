#pragma once

#include "common/task.h"
#include "sql/session/session_state.h"
#include "sql/session/utility_statement.h"

namespace fenceline {

/// Errors: kUndefinedObject; kWrongObjectType; those of the checks that become due.
Task<Status> execute_set_constraints(SessionState& session,
                                     const utility::SetConstraints& statement);

/// Runs the deferred checks of the session's writer that `modes` does not defer.
Task<Status> run_deferred_checks(SessionState& session, ConstraintModes modes);

}  // namespace fenceline
