#include "sql/engine/write/row_modification.h"

#include "sql/dialect/check_constraints.h"
#include "sql/dialect/foreign_keys/reference_recorder.h"
#include "sql/engine/buffered_stream.h"
#include "sql/engine/write/changed_row_set.h"
#include "sql/engine/write/row_locking.h"
#include "transaction/row_changes.h"

namespace fenceline {
namespace {

/// Copies the rows of `batch` for which `flags` is true.
RowBatch select_flagged_rows(const RowBatch& batch, const ColumnVector& flags) {
  std::vector<std::uint32_t> rows;
  for (std::uint32_t row = 0; row < batch.row_count; ++row) {
    if (flags.integers[row] != 0) rows.push_back(row);
  }
  return copy_rows(batch, rows);
}

/// Keeps only the first change of each eligible row ID, which is the first column of `batch`.
/// Errors: kCardinalityViolation for a repetition in a MERGE; kOutOfMemory.
Status remove_repeated_changes(QueryKind kind, const std::optional<RowIdSet>& eligible_rows,
                               ChangedRowSet& changed_rows, RowBatch& batch) {
  const ColumnVector& row_ids = *batch.columns[0];
  std::vector<std::uint32_t> rows;
  for (std::uint32_t row = 0; row < batch.row_count; ++row) {
    if (!row_ids.is_null(row)) {
      if (eligible_rows && !eligible_rows->contains(row_ids.integers[row])) continue;
      ASSIGN_OR_RETURN(const bool is_first, changed_rows.insert_row(row_ids.integers[row]));
      if (!is_first) continue;
    }
    rows.push_back(row);
  }
  if (rows.size() == batch.row_count) return {};
  if (kind == QueryKind::kMerge) {
    return make_error(ErrorCode::kCardinalityViolation,
                      "MERGE command cannot affect row a second time");
  }
  batch = copy_rows(batch, rows);
  return {};
}

}  // namespace

Task<Result<std::unique_ptr<RowStream>>> modify_rows(const QueryPlan& plan,
                                                     ChangeSource description, RowStream& source,
                                                     const StatementContext& context) {
  const bool has_row_ids = description.has_row_ids;
  const std::size_t row_id_count = has_row_ids ? 1 : 0;
  const QueryKind kind = plan.get_kind();
  const std::size_t new_column_count =
      kind == QueryKind::kDelete ? 0 : plan.get_write_target()->definition->columns.size();
  const std::size_t first_returned =
      row_id_count + new_column_count + (kind == QueryKind::kMerge ? 1 : 0);
  CO_ASSIGN_OR_RETURN(const TableState table, get_target_state(plan, context));
  std::optional<RowIdSet> eligible_rows;
  if (kind == QueryKind::kUpdate || kind == QueryKind::kDelete) {
    CO_ASSIGN_OR_RETURN(eligible_rows, co_await find_eligible_rows(table, *context.transaction));
  }
  RowChanges changes(*context.transaction, table, has_row_ids,
                     description.has_conflict_clause ? RowDependency::kTargetTable
                     : plan.is_blind_insert()        ? RowDependency::kNoTable
                                                     : RowDependency::kOtherTables);
  ReferenceRecorder references(*context.transaction, table);
  if (has_row_ids) CO_RETURN_IF_ERROR(co_await references.find_referencing_tables(context));
  ChangedRowSet changed_rows;
  auto result = std::make_unique<BufferedStream>();
  std::size_t returned_size = 0;
  while (true) {
    CO_ASSIGN_OR_RETURN(std::optional<RowBatch> batch, co_await source.fetch_batch());
    if (!batch) break;
    if (has_row_ids)
      CO_RETURN_IF_ERROR(remove_repeated_changes(kind, eligible_rows, changed_rows, *batch));
    if (batch->row_count == 0) continue;
    result->affected_row_count += batch->row_count;
    if (batch->columns.size() > first_returned) {
      result->batches.push_back(
          select_columns(*batch, first_returned, batch->columns.size() - first_returned));
      returned_size += result->batches.back().get_memory_size();
      CO_RETURN_IF_ERROR(result->memory.resize(returned_size));
    }
    RowBatch new_rows = select_columns(*batch, row_id_count, new_column_count);
    const ColumnVector* flags =
        kind == QueryKind::kMerge ? batch->columns[first_returned - 1].get() : nullptr;
    const ColumnVector* row_ids = has_row_ids ? batch->columns[0].get() : nullptr;
    CO_RETURN_IF_ERROR(co_await references.record_changes(row_ids, new_rows, flags));
    if (flags != nullptr) new_rows = select_flagged_rows(new_rows, *flags);
    const TableDependency& target = *plan.get_write_target();
    CO_RETURN_IF_ERROR(
        co_await check_new_rows(context, target.name.name, target.definition, new_rows));
    for (std::size_t row = 0; has_row_ids && row < batch->row_count; ++row) {
      if (!row_ids->is_null(row)) CO_RETURN_IF_ERROR(changes.delete_row(row_ids->integers[row]));
    }
    if (new_column_count > 0 && new_rows.row_count > 0)
      CO_RETURN_IF_ERROR(co_await changes.insert_rows(std::move(new_rows)));
  }
  CO_RETURN_IF_ERROR(co_await changes.finish());
  CO_RETURN_IF_ERROR(co_await references.finish());
  co_return result;
}

}  // namespace fenceline
