#pragma once

#include "common/task.h"
#include "sql/session/utility_statement.h"

namespace fenceline {

struct SessionState;

/// Executes LOCK TABLE. As in PostgreSQL, it takes no snapshot for REPEATABLE READ.
Task<Status> execute_lock(SessionState& session, const utility::LockTables& statement);

}  // namespace fenceline
