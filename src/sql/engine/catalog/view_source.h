#pragma once

#include "sql/engine/execution_state.h"
#include "sql/engine/system_views.h"

namespace fenceline {

/// Computes the rows of `view`, or takes them from the cache. Errors: kOutOfMemory.
Result<ScanSource> open_view(const ExecutionState& state, const SystemView& view);

/// Whether the session has turned `row_security` or `synchronize_seqscans` off, as pg_dump does.
/// pg_index then shows each index as valid: pg_dump omits the others, although every unfinished
/// build here continues.
bool is_dump_session(const ExecutionState& state);

}  // namespace fenceline
