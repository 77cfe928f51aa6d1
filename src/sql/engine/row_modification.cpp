#include "sql/engine/row_modification.h"

#include "sql/engine/buffered_stream.h"
#include "transaction/row_changes.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxBufferedSize = std::size_t{2} << 30;

RowBatch select_columns(const RowBatch& batch, std::size_t first, std::size_t count) {
  const auto columns = std::span(batch.columns).subspan(first, count);
  return {{columns.begin(), columns.end()}, batch.offset, batch.row_count};
}

}  // namespace

Task<Result<std::unique_ptr<RowStream>>> modify_rows(QueryKind kind, bool has_row_ids,
                                                     RowStream& source, Transaction& transaction,
                                                     TableState table) {
  const std::size_t row_id_count = has_row_ids ? 1 : 0;
  const std::size_t new_column_count =
      kind == QueryKind::kDelete ? 0 : table.version->definition->columns.size();
  const std::size_t first_returned = row_id_count + new_column_count;
  RowChanges changes(transaction, std::move(table));
  auto result = std::make_unique<BufferedStream>();
  // The new rows of an UPDATE wait until all its old rows are known.
  std::deque<RowBatch> updated_rows;
  std::size_t buffered_size = 0;
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<RowBatch> batch, co_await source.fetch_batch());
    if (!batch) break;
    result->affected_row_count += batch->row_count;
    const bool returns_rows = batch->columns.size() > first_returned;
    if (returns_rows) {
      result->batches.push_back(
          select_columns(*batch, first_returned, batch->columns.size() - first_returned));
    }
    RowBatch new_rows = select_columns(*batch, row_id_count, new_column_count);
    if (!has_row_ids) {
      CO_RETURN_IF_ERROR(co_await changes.insert_rows(std::move(new_rows)));
      if (!returns_rows) continue;
    } else {
      const ColumnVector& row_ids = *batch->columns[0];
      for (std::size_t row = 0; row < batch->row_count; ++row) {
        if (!row_ids.is_null(row)) changes.delete_row(row_ids.integers[row]);
      }
      if (kind != QueryKind::kDelete) updated_rows.push_back(std::move(new_rows));
    }
    for (const auto& column : batch->columns) buffered_size += column->get_memory_size();
    if (buffered_size > kMaxBufferedSize) {
      co_return make_error(ErrorCode::kOutOfMemory,
                           "the statement changes or returns more than {} MiB of rows; divide it",
                           kMaxBufferedSize >> 20);
    }
  }
  for (; !updated_rows.empty(); updated_rows.pop_front()) {
    CO_RETURN_IF_ERROR(co_await changes.insert_rows(std::move(updated_rows.front())));
  }
  CO_RETURN_IF_ERROR(co_await changes.finish());
  co_return result;
}

}  // namespace fenceline
