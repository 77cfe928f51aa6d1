#include "sql/engine/write/row_modification.h"

#include <algorithm>

#include "sql/dialect/check_constraints.h"
#include "sql/dialect/foreign_keys/reference_recorder.h"
#include "sql/engine/buffered_stream.h"
#include "sql/engine/write/changed_row_set.h"
#include "sql/engine/write/conflicting_rows.h"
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

/// Whether a statement with the error `code` could succeed on newer values of its rows.
bool may_depend_on_values(ErrorCode code) {
  return code != ErrorCode::kOutOfMemory && code != ErrorCode::kQueryCanceled &&
         code != ErrorCode::kSerializationFailure && code != ErrorCode::kDeadlockDetected &&
         code != ErrorCode::kLockNotAvailable;
}

/// One run of an INSERT, UPDATE, DELETE or MERGE.
class ModificationRun {
 public:
  ModificationRun(const QueryPlan& plan, const ChangeSource& description, const TableState& table,
                  const StatementContext& context)
      : plan_(plan),
        description_(description),
        table_(table),
        context_(context),
        changes_(transaction_, table, description.has_row_ids,
                 description.conflicting_rows ? RowDependency::kTargetTable
                 : plan.is_blind_insert()     ? RowDependency::kNoTable
                                              : RowDependency::kOtherTables),
        references_(transaction_, table) {
    const bool inserts_rows =
        plan.get_kind() == QueryKind::kInsert || plan.get_kind() == QueryKind::kMerge;
    const auto is_self_source = [&](const TableDependency& source) {
      return source.is_from_item && source.id == table.entry.id;
    };
    if (inserts_rows && std::ranges::any_of(plan.get_table_dependencies(), is_self_source))
      changes_.set_self_source();
  }

  Task<Result<std::unique_ptr<RowStream>>> apply_changes(RowStream& source) {
    if (description_.is_row_local) {
      CO_ASSIGN_OR_RETURN(eligible_rows_, co_await find_eligible_rows(table_, transaction_));
    }
    if (description_.has_row_ids)
      CO_RETURN_IF_ERROR(co_await references_.find_referencing_tables(context_));
    if (const Status status = co_await read_changes(source); !status) {
      if (may_depend_on_values(status.error().code))
        CO_RETURN_IF_ERROR(co_await check_conflicting_rows());
      co_return std::unexpected(status.error());
    }
    if (description_.conflicting_rows) CO_RETURN_IF_ERROR(co_await add_unchanged_rows());
    CO_RETURN_IF_ERROR(co_await changes_.finish());
    CO_RETURN_IF_ERROR(co_await references_.finish());
    co_return std::move(result_);
  }

 private:
  Task<Status> read_changes(RowStream& source) {
    const bool has_row_ids = description_.has_row_ids;
    const std::size_t row_id_count = has_row_ids ? 1 : 0;
    const QueryKind kind = plan_.get_kind();
    const TableDependency& target = *plan_.get_write_target();
    const std::size_t new_column_count =
        kind == QueryKind::kDelete ? 0 : target.definition->columns.size();
    const std::size_t first_returned =
        row_id_count + new_column_count + (kind == QueryKind::kMerge ? 1 : 0);
    std::size_t returned_size = 0;
    while (true) {
      CO_ASSIGN_OR_RETURN(std::optional<RowBatch> batch, co_await source.fetch_batch());
      if (!batch) co_return Status();
      if (has_row_ids)
        CO_RETURN_IF_ERROR(remove_repeated_changes(kind, eligible_rows_, changed_rows_, *batch));
      if (batch->row_count == 0) continue;
      result_->affected_row_count += batch->row_count;
      if (batch->columns.size() > first_returned) {
        result_->batches.push_back(
            select_columns(*batch, first_returned, batch->columns.size() - first_returned));
        returned_size += result_->batches.back().get_memory_size();
        CO_RETURN_IF_ERROR(result_->memory.resize(returned_size));
      }
      RowBatch new_rows = select_columns(*batch, row_id_count, new_column_count);
      const ColumnVector* flags =
          kind == QueryKind::kMerge ? batch->columns[first_returned - 1].get() : nullptr;
      const ColumnVector* row_ids = has_row_ids ? batch->columns[0].get() : nullptr;
      CO_RETURN_IF_ERROR(co_await references_.record_changes(row_ids, new_rows, flags));
      if (flags != nullptr) new_rows = select_flagged_rows(new_rows, *flags);
      CO_RETURN_IF_ERROR(
          co_await check_new_rows(context_, target.name.name, target.definition, new_rows));
      for (std::size_t row = 0, new_count = 0; has_row_ids && row < batch->row_count; ++row) {
        std::optional<std::size_t> new_row;
        if (new_column_count > 0 && (flags == nullptr || flags->integers[row] != 0))
          new_row = new_count++;
        if (!row_ids->is_null(row))
          CO_RETURN_IF_ERROR(changes_.delete_row(row_ids->integers[row], new_row));
      }
      if (new_column_count > 0 && new_rows.row_count > 0)
        CO_RETURN_IF_ERROR(co_await changes_.insert_rows(std::move(new_rows)));
    }
  }

  /// As in PostgreSQL, DO UPDATE locks the rows that it leaves unchanged, and DO NOTHING awaits
  /// their writers.
  Task<Status> add_unchanged_rows() {
    const std::vector<RowId> rows = description_.conflicting_rows->take_rows();
    if (!description_.has_row_ids) {
      CO_RETURN_IF_ERROR(co_await wait_for_row_writers(table_, rows, transaction_));
      co_return transaction_.get_row_locker().check_awaited_rows(table_.entry.id);
    }
    for (const RowId row : rows) {
      CO_ASSIGN_OR_RETURN(const bool is_unchanged, changed_rows_.insert_row(row));
      if (is_unchanged) changes_.lock_row(row);
    }
    co_return Status();
  }

  /// An error of DO UPDATE counts only if its rows are still the same under their locks.
  Task<Status> check_conflicting_rows() {
    if (!description_.conflicting_rows || !description_.has_row_ids) co_return Status();
    RowChanges locks(transaction_, table_, true);
    for (const RowId row : description_.conflicting_rows->take_rows()) locks.lock_row(row);
    co_return co_await locks.finish();
  }

  const QueryPlan& plan_;
  const ChangeSource& description_;
  const TableState& table_;
  const StatementContext& context_;
  Transaction& transaction_ = *context_.transaction;
  std::optional<RowIdSet> eligible_rows_;
  RowChanges changes_;
  ReferenceRecorder references_;
  ChangedRowSet changed_rows_;
  std::unique_ptr<BufferedStream> result_ = std::make_unique<BufferedStream>();
};

}  // namespace

Task<Result<std::unique_ptr<RowStream>>> modify_rows(const QueryPlan& plan,
                                                     ChangeSource description, RowStream& source,
                                                     const StatementContext& context) {
  CO_ASSIGN_OR_RETURN(const TableState table, get_target_state(plan, context));
  ModificationRun run(plan, description, table, context);
  co_return co_await run.apply_changes(source);
}

}  // namespace fenceline
