#pragma once

#include "sql/dialect/binder/binding_context.h"
#include "sql/engine/execution_state.h"

/// Loads what a statement reads of sequences, before it starts.
namespace fenceline {

/// Sets `state.sequences`.
Task<Status> resolve_sequences(ExecutionState& state,
                               std::span<const SequenceReference> references);
/// Sets `state.sequence_positions`. Requires `state.summaries`.
Task<Status> load_sequence_positions(ExecutionState& state);
/// Returns the only row of `SELECT * FROM sequence`.
Task<Result<RowBatch>> read_sequence_row(const StatementContext& context, const TableName& name,
                                         const SequenceDefinition& sequence);

}  // namespace fenceline
