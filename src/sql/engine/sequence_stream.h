#pragma once

#include "sql/dialect/binder/binding_context.h"
#include "sql/engine/execution_state.h"
#include "sql/query/query_plan.h"

namespace fenceline {

/// Returns the rows of `source`, whose execution has not started, and gives the session and the
/// transaction the effects of its sequence calls. With `is_result`, the client may fetch only some
/// of those rows.
std::unique_ptr<RowStream> apply_sequence_effects(std::unique_ptr<RowStream> source,
                                                  duckdb::shared_ptr<ExecutionState> state,
                                                  std::span<const SequenceReference> calls,
                                                  bool is_result);

}  // namespace fenceline
