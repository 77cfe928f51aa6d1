#include "sql/engine/row_modification.h"

#include "sql/engine/buffered_stream.h"
#include "transaction/row_changes.h"

namespace fenceline {
namespace {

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
  RowChanges changes(transaction, std::move(table), has_row_ids);
  auto result = std::make_unique<BufferedStream>();
  std::size_t returned_size = 0;
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<RowBatch> batch, co_await source.fetch_batch());
    if (!batch) break;
    result->affected_row_count += batch->row_count;
    if (batch->columns.size() > first_returned) {
      result->batches.push_back(
          select_columns(*batch, first_returned, batch->columns.size() - first_returned));
      for (const auto& column : result->batches.back().columns)
        returned_size += column->get_memory_size();
      CO_RETURN_IF_ERROR(result->memory.resize(returned_size));
    }
    for (std::size_t row = 0; has_row_ids && row < batch->row_count; ++row) {
      const ColumnVector& row_ids = *batch->columns[0];
      if (!row_ids.is_null(row)) CO_RETURN_IF_ERROR(changes.delete_row(row_ids.integers[row]));
    }
    if (kind == QueryKind::kDelete) continue;
    CO_RETURN_IF_ERROR(
        co_await changes.insert_rows(select_columns(*batch, row_id_count, new_column_count)));
  }
  CO_RETURN_IF_ERROR(co_await changes.finish());
  co_return result;
}

}  // namespace fenceline
