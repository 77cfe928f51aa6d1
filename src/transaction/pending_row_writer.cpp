#include "transaction/pending_row_writer.h"

#include <algorithm>
#include <ranges>

#include "block_storage/partition_writer.h"
#include "transaction/row_search.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentPartitions = 16;

Task<Status> write_partition(WriterServices services, std::shared_ptr<const TableVersion> table,
                             PendingRowSpan rows, TableVersion& successor) {
  const TableDefinition& definition = *table->definition;
  std::vector<RowKey> keys;
  std::vector<ColumnVector> inserted = make_empty_columns(definition);
  for (const auto& row : rows) {
    if (!definition.primary_key.empty()) keys.push_back(get_row_key(row));
    for (const auto& [column, value] : std::views::zip(inserted, row->values))
      column.append_value(value);
  }
  CO_ASSIGN_OR_RETURN(const auto stored_rows, co_await find_row_ids(services.cache, table, keys));
  std::vector<std::uint64_t> deleted;
  for (const std::optional<RowId>& row : stored_rows) {
    if (row) deleted.push_back(get_row_ordinal(*row));
  }
  if (deleted.empty() && inserted.front().size() == 0) co_return Status();
  std::ranges::sort(deleted);
  const std::size_t index = rows.front()->partition;
  const PartitionWriter writer(services, definition);
  CO_ASSIGN_OR_RETURN(
      PartitionContent content,
      co_await writer.change_rows(table->partitions[index].content, std::move(inserted), deleted));
  successor.partitions.set_content(index, std::move(content));
  co_return Status();
}

}  // namespace

Task<Result<std::shared_ptr<TableVersion>>> write_pending_rows(
    WriterServices services, std::shared_ptr<const TableVersion> table, PendingRowSpan rows) {
  auto successor = std::make_shared<TableVersion>(*table);
  successor->origin.reset();
  const std::vector<PendingRowSpan> parts = divide_by_partition(rows);
  const auto start_write = [&](std::size_t index) {
    return write_partition(services, table, parts[index], *successor);
  };
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(parts.size(), kMaxConcurrentPartitions, start_write));
  co_return successor;
}

}  // namespace fenceline
