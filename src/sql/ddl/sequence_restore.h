#pragma once

#include "sql/ddl/ddl_execution.h"

/// Invariant: after a restore, the sequence of a column returns no value that it, or a sequence
/// that it stands for, has returned up to the restored position or since.
namespace fenceline::ddl {

/// Follows `TableEditor::restore_table` from `past`, a table of `past_snapshot`. `table` exists,
/// and had the definition `replaced`, which is empty for a new table. It keeps the sequences of its
/// columns, and gets a copy of each other one that it owned or that has been dropped.
Task<Status> restore_table_sequences(Environment& environment, TableEditor& table,
                                     const TableDefinition& replaced, const TableState& past,
                                     const CatalogSnapshot& past_snapshot);

/// Follows `TableEditor::restore_partition`, and only advances the sequences of `table`.
Task<Status> restore_partition_sequences(Environment& environment, const TableEditor& table,
                                         const TableState& past,
                                         const CatalogSnapshot& past_snapshot);

}  // namespace fenceline::ddl
