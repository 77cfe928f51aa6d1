#pragma once

#include <string>

#include "common/identifiers.h"
#include "common/result.h"
#include "common/task.h"

namespace fenceline {

struct SessionState;

/// Commits the transaction that has defined `index_name` on `table`, and waits until the index is
/// valid. An error after the commit does not stop the build. Errors: kQueryCanceled;
/// kUndefinedObject if the index is dropped; kObjectNotInPrerequisiteState after a takeover;
/// kIoError if a step fails repeatedly.
Task<Status> commit_and_wait_for_index(SessionState& session, TableId table,
                                       std::string index_name);

}  // namespace fenceline
