#include "sql/engine/write/row_modification.h"

#include <absl/container/flat_hash_map.h>

#include <bitset>

#include "sql/dialect/check_constraints.h"
#include "sql/engine/buffered_stream.h"
#include "sql/query/name_resolution.h"
#include "transaction/row_changes.h"

namespace fenceline {
namespace {

/// The insert buffer looks up each key by itself, which for more rows costs more than a write.
constexpr std::size_t kMaxBufferedRowCount = 2000;

/// The rows that a statement has changed, as a sparse bitmap. Finding repetitions in its query
/// would hold all new rows in memory.
class ChangedRowSet {
 public:
  /// Returns false if `row` is already in the set. Errors: kOutOfMemory.
  Result<bool> insert_row(RowId row) {
    const auto id = static_cast<std::uint64_t>(row);
    auto& word = words_[id / kWordBitCount];
    if (word.test(id % kWordBitCount)) return false;
    word.set(id % kWordBitCount);
    RETURN_IF_ERROR(memory_.resize(words_.capacity() * sizeof(decltype(words_)::value_type)));
    return true;
  }

 private:
  static constexpr std::size_t kWordBitCount = 64;

  absl::flat_hash_map<std::uint64_t, std::bitset<kWordBitCount>> words_;
  MemoryReservation memory_{"the IDs of changed rows"};
};

RowBatch select_columns(const RowBatch& batch, std::size_t first, std::size_t count) {
  const auto columns = std::span(batch.columns).subspan(first, count);
  return {{columns.begin(), columns.end()}, batch.offset, batch.row_count};
}

RowBatch copy_rows(const RowBatch& batch, std::span<const std::uint32_t> rows) {
  std::vector<ColumnVector> columns;
  for (const auto& column : batch.columns)
    columns.emplace_back(column->physical_type).append_rows(*column, rows);
  return make_row_batch(std::move(columns));
}

/// Copies the rows of `batch` for which `flags` is true.
RowBatch select_flagged_rows(const RowBatch& batch, const ColumnVector& flags) {
  std::vector<std::uint32_t> rows;
  for (std::uint32_t row = 0; row < batch.row_count; ++row) {
    if (flags.integers[row] != 0) rows.push_back(row);
  }
  return copy_rows(batch, rows);
}

/// Keeps only the first change of each row ID, which is the first column of `batch`.
/// Errors: kCardinalityViolation for a repetition in a MERGE; kOutOfMemory.
Status remove_repeated_changes(QueryKind kind, ChangedRowSet& changed_rows, RowBatch& batch) {
  const ColumnVector& row_ids = *batch.columns[0];
  std::vector<std::uint32_t> rows;
  for (std::uint32_t row = 0; row < batch.row_count; ++row) {
    if (!row_ids.is_null(row)) {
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

Result<TableState> get_target(const QueryPlan& plan, const StatementContext& context) {
  ASSIGN_OR_RETURN(const TableEntry* entry, resolve_table(context, plan.get_write_target()->name));
  return TableState{*entry, context.transaction->get_write_set().find_version(entry->id)};
}

}  // namespace

Task<Result<std::unique_ptr<RowStream>>> modify_rows(const QueryPlan& plan, bool has_row_ids,
                                                     RowStream& source,
                                                     const StatementContext& context) {
  InsertBuffer& insert_buffer = context.transaction->get_insert_buffer();
  const std::size_t row_id_count = has_row_ids ? 1 : 0;
  const QueryKind kind = plan.get_kind();
  const std::size_t new_column_count = kind == QueryKind::kDelete || kind == QueryKind::kSelect
                                           ? 0
                                           : plan.get_write_target()->definition->columns.size();
  const std::size_t first_returned =
      row_id_count + new_column_count + (kind == QueryKind::kMerge ? 1 : 0);
  std::optional<RowChanges> changes;
  ChangedRowSet changed_rows;
  auto result = std::make_unique<BufferedStream>();
  std::size_t returned_size = 0;
  while (true) {
    CO_ASSIGN_OR_RETURN(std::optional<RowBatch> batch, co_await source.fetch_batch());
    if (!batch) break;
    if (has_row_ids) CO_RETURN_IF_ERROR(remove_repeated_changes(kind, changed_rows, *batch));
    if (batch->row_count == 0) continue;
    result->affected_row_count += batch->row_count;
    if (batch->columns.size() > first_returned) {
      result->batches.push_back(
          select_columns(*batch, first_returned, batch->columns.size() - first_returned));
      returned_size += result->batches.back().get_memory_size();
      CO_RETURN_IF_ERROR(result->memory.resize(returned_size));
    }
    if (kind == QueryKind::kSelect) continue;
    RowBatch new_rows = select_columns(*batch, row_id_count, new_column_count);
    if (kind == QueryKind::kMerge)
      new_rows = select_flagged_rows(new_rows, *batch->columns[first_returned - 1]);
    const TableDependency& target = *plan.get_write_target();
    CO_RETURN_IF_ERROR(
        co_await check_new_rows(context, target.name.name, target.definition, new_rows));
    if (plan.is_blind_insert() && result->affected_row_count <= kMaxBufferedRowCount) {
      CO_ASSIGN_OR_RETURN(TableState table, get_target(plan, context));
      CO_RETURN_IF_ERROR(co_await insert_buffer.insert_rows(std::move(table), std::move(new_rows)));
      continue;
    }
    if (!changes) {
      CO_RETURN_IF_ERROR(co_await insert_buffer.flush_rows());
      CO_ASSIGN_OR_RETURN(TableState table, get_target(plan, context));
      changes.emplace(*context.transaction, std::move(table), has_row_ids);
    }
    for (std::size_t row = 0; has_row_ids && row < batch->row_count; ++row) {
      const ColumnVector& row_ids = *batch->columns[0];
      if (!row_ids.is_null(row)) CO_RETURN_IF_ERROR(changes->delete_row(row_ids.integers[row]));
    }
    if (new_column_count > 0 && new_rows.row_count > 0)
      CO_RETURN_IF_ERROR(co_await changes->insert_rows(std::move(new_rows)));
  }
  if (changes) CO_RETURN_IF_ERROR(co_await changes->finish());
  co_return result;
}

}  // namespace fenceline
