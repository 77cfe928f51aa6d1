#pragma once

#include <atomic>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>
#include <memory>
#include <string>
#include <vector>

#include "catalog/table_version.h"
#include "common/memory_budget.h"
#include "sql/engine/catalog/catalog_objects.h"
#include "sql/engine/progress_signal.h"
#include "sql/engine/query_engine.h"
#include "sql/engine/scan/row_estimator.h"
#include "sql/engine/scan/scan_slots.h"
#include "sql/engine/sequence_calls.h"
#include "sql/query/sequence_access.h"

namespace fenceline {

class ConflictingRows;

/// One relation of a running statement: a stored table, or the rows of a system view.
struct ScanSource {
  std::string name;
  std::vector<DataType> column_types;
  /// Null for a view.
  std::shared_ptr<const TableVersion> table;
  RowBatch view_rows;
  MemoryReservation view_memory{"a system view"};
  /// Null unless `SystemView::add_partition_rows` adds to `view_rows`.
  const SystemView* view = nullptr;
  std::size_t partition_row_estimate = 0;
};

/// What our DuckDB functions can see of the statement that calls them. Immutable while it runs,
/// except for the mutable members.
struct ExecutionState final : duckdb::ClientContextState {
  static constexpr const char* kKey = "fenceline_execution";

  ExecutionState(EngineServices engine_services, StatementContext statement_context)
      : services(std::move(engine_services)), context(std::move(statement_context)) {}

  void OnTaskStop(duckdb::ClientContext&) override { progress_signal->notify_driver(); }

  EngineServices services;
  /// Also pins the statement's snapshot.
  StatementContext context;
  /// Null unless the statement reads a system view or calls a catalog function.
  std::shared_ptr<const CatalogObjects> objects;
  /// Null if `objects` is.
  std::shared_ptr<const TableSummaries> summaries;
  /// Empty unless the statement reads fenceline.partitions or fenceline.cache.
  std::map<QualifiedName, std::shared_ptr<const TableVersion>> table_versions;
  /// Indexed like `BoundStatement::sequences`. Absent where the name is computed.
  std::vector<std::optional<AccessedSequence>> sequences;
  mutable SequenceCalls sequence_calls;
  /// Null unless the statement has ON CONFLICT.
  std::shared_ptr<ConflictingRows> conflicting_rows;
  /// By counter ID. Empty unless the statement reads pg_sequences.
  std::map<std::string, SequencePosition> sequence_positions;
  /// Indexed by the argument of the scan function.
  std::vector<ScanSource> sources;
  /// Where a read continues after it has waited.
  Executor read_executor;
  std::shared_ptr<ScanSlots> scan_slots;
  const std::shared_ptr<ProgressSignal> progress_signal = std::make_shared<ProgressSignal>();
  /// Set once the statement is known to be large enough for several threads.
  mutable std::atomic<bool> is_large = false;
  /// Only for planning.
  mutable RowEstimator row_estimator;
};

inline const ExecutionState& get_execution_state(duckdb::ClientContext& context) {
  return *context.registered_state->Get<ExecutionState>(ExecutionState::kKey);
}

}  // namespace fenceline
