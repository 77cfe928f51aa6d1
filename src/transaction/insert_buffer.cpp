#include "transaction/insert_buffer.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "block_storage/block_builder.h"
#include "common/concurrency.h"
#include "transaction/row_changes.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentProbes = 32;
constexpr std::size_t kMaxConcurrentTables = 16;

/// Fails if `table` stores the primary key of `row`.
Task<Status> check_key_unused(CacheReader cache, std::shared_ptr<const TableVersion> table,
                              const std::vector<ColumnVector>& columns, std::size_t row) {
  const TableDefinition& definition = *table->definition;
  std::vector<Value> key;
  ScanConstraints constraints;
  for (const ColumnId id : definition.primary_key) {
    key.push_back(columns[definition.get_column_index(id)].get_value(row));
    constraints.add_comparison(id, Comparison::kEqual, key.back());
  }
  const TableScan scan(cache, table, definition.primary_key, std::move(constraints));
  CO_ASSIGN_OR_RETURN(const auto locations, co_await scan.select_row_groups(scan.get_partitions()));
  CO_ASSIGN_OR_RETURN(const auto batches,
                      co_await scan.read_row_groups(locations, RequestClass::kUpload));
  for (const RowBatch& batch : batches) {
    for (std::size_t stored = batch.offset; stored < batch.offset + batch.row_count; ++stored) {
      const auto is_equal = [&](const Value& value, const auto& column) {
        return compare_values(value, column->get_value(stored)) == 0;
      };
      if (std::ranges::equal(key, std::span(batch.columns).first(key.size()), is_equal))
        co_return make_duplicate_error(definition, columns, row);
    }
  }
  co_return Status();
}

}  // namespace

struct InsertBuffer::TableRows {
  TableRows(Transaction& transaction, TableState table)
      : version(table.version), changes(transaction, std::move(table), false) {}

  /// Stays valid when `changes` writes, because no object is released until the buffer is empty.
  const std::shared_ptr<const TableVersion> version;
  RowChanges changes;
  absl::flat_hash_set<EncodedKey> keys;
};

InsertBuffer::InsertBuffer(Transaction& transaction) : transaction_(transaction) {}

InsertBuffer::~InsertBuffer() = default;

Task<Status> InsertBuffer::insert_rows(TableState table, RowBatch rows) {
  std::unique_ptr<TableRows>& buffered = tables_[table.entry.id];
  if (!buffered) buffered = std::make_unique<TableRows>(transaction_, std::move(table));
  CO_RETURN_IF_ERROR(co_await buffered->changes.insert_rows(rows));
  // Most transactions have one statement, and its write checks the keys without further reads.
  if (!std::exchange(has_inserted_, true) || buffered->version->definition->has_unique_index())
    co_return co_await flush_rows();

  const TableDefinition& definition = *buffered->version->definition;
  std::vector<ColumnVector> columns = make_empty_columns(definition);
  for (const auto& [column, source] : std::views::zip(columns, rows.columns))
    column.append_range(*source, rows.offset, rows.row_count);
  size_ += get_decoded_size(columns);
  if (!definition.primary_key.empty()) {
    CO_ASSIGN_OR_RETURN(const ColumnVector keys, encode_primary_keys(definition, columns));
    size_ += keys.bytes.size() + keys.size() * 2 * sizeof(EncodedKey);
    for (std::size_t row = 0; row < rows.row_count; ++row) {
      if (!buffered->keys.emplace(keys.get_bytes(row)).second)
        co_return make_duplicate_error(definition, columns, row);
    }
    const auto start_check = [&](std::size_t row) {
      return check_key_unused(transaction_.get_writer_services().cache, buffered->version, columns,
                              row);
    };
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(rows.row_count, kMaxConcurrentProbes, start_check));
  }
  if (size_ < get_write_memory_size() / 2 && memory_.resize(size_)) co_return Status();
  co_return co_await flush_rows();
}

Task<Status> InsertBuffer::flush_rows() {
  if (is_empty()) co_return Status();
  std::vector<std::unique_ptr<TableRows>> tables;
  std::ranges::move(std::views::values(tables_), std::back_inserter(tables));
  discard_rows();
  const auto start_write = [&](std::size_t index) { return tables[index]->changes.finish(); };
  co_return co_await run_concurrently(tables.size(), kMaxConcurrentTables, start_write);
}

void InsertBuffer::discard_rows() {
  tables_.clear();
  size_ = 0;
  memory_.shrink(0);
}

}  // namespace fenceline
