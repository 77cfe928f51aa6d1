#include "transaction/unique_check.h"

#include <absl/container/flat_hash_set.h>

#include "block_storage/sorted_rows.h"
#include "common/checksum.h"
#include "common/memory_budget.h"
#include "transaction/row_buffer.h"
#include "transaction/row_search.h"
#include "transaction/row_visitor.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxKeysPerScan = 4096;
/// The search for one key costs about as much as reading this many rows.
constexpr std::size_t kRowsPerSearch = 32;

/// Calls `visit` on a compute thread, with the key of each row in the first `column_count` columns.
Task<Status> visit_keys(WriterServices services, const TableScan& scan, std::size_t column_count,
                        std::size_t partition, std::function<void(const EncodedKey&)> visit) {
  const auto indexes = std::views::iota(0UZ, column_count) | std::ranges::to<std::vector>();
  const auto start_visit = [&](std::span<const RowBatch> batches) {
    std::size_t size = 0;
    for (const RowBatch& batch : batches) size += batch.row_count * sizeof(EncodedKey);
    return services.compute(size, [&, batches] {
      EncodedKey key;
      for (const RowBatch& batch : batches) {
        for (std::size_t row = batch.offset; row < batch.offset + batch.row_count; ++row) {
          if (encode_unique_key(key, batch, indexes, row)) visit(key);
        }
      }
      return Status();
    });
  };
  const std::function<Task<Status>(std::span<const RowBatch>)> visitor = start_visit;
  co_return co_await visit_partition_rows(scan, partition, visitor);
}

std::unexpected<Error> make_unique_error(const TableDefinition& definition,
                                         const IndexDefinition& index, std::string_view key) {
  return make_duplicate_error(definition, index, decode_unique_key(key, definition, index.columns));
}

/// Sorts `hashes`, and keeps one of each that occurs more than once.
void keep_repeated_hashes(std::vector<std::uint64_t>& hashes) {
  std::ranges::sort(hashes);
  std::size_t count = 0;
  for (std::size_t index = 1; index < hashes.size(); ++index) {
    if (hashes[index] == hashes[index - 1] && (count == 0 || hashes[count - 1] != hashes[index]))
      hashes[count++] = hashes[index];
  }
  hashes.resize(count);
}

}  // namespace

bool encode_unique_key(EncodedKey& key, const RowBatch& batch, std::span<const std::size_t> indexes,
                       std::size_t row) {
  key.clear();
  for (const std::size_t index : indexes) {
    if (batch.columns[index]->is_null(row)) return false;
    append_key_value(key, *batch.columns[index], row);
  }
  return true;
}

std::vector<std::size_t> get_column_indexes(const TableDefinition& definition,
                                            std::span<const ColumnId> columns) {
  std::vector<std::size_t> indexes;
  for (const ColumnId id : columns) indexes.push_back(definition.get_column_index(id));
  return indexes;
}

Task<Status> count_stored_keys(WriterServices services, std::shared_ptr<const TableVersion> table,
                               std::span<const ColumnId> columns, UniqueKeyCounts& counts) {
  for (const auto chunk : counts | std::views::chunk(kMaxKeysPerScan)) {
    const auto values = chunk | std::views::keys | std::ranges::to<std::vector>();
    const MatchVisitor count_row = [&](const EncodedKey& value, const RowKey&) {
      ++counts.at(value);
      return true;
    };
    CO_RETURN_IF_ERROR(co_await visit_matching_rows(services, table, columns, values, count_row));
  }
  co_return Status();
}

Task<Status> check_unique_partition(WriterServices services,
                                    std::shared_ptr<const TableVersion> table,
                                    const IndexDefinition& index, std::size_t partition) {
  const std::uint64_t row_count = table->partitions.get_view(partition).content.row_count;
  if (row_count < 2) co_return Status();
  // A scan of the whole table would visit every partition in its constructor.
  const TableScan scan(services.cache, select_partition(*table, partition), index.columns, {});
  // Each pass sorts a part of the hashes of the keys. Only equal hashes need the keys themselves.
  const std::size_t pass_count =
      1 + row_count * sizeof(std::uint64_t) / (get_write_memory_size() / 4);
  std::vector<std::uint64_t> hashes;
  const std::size_t capacity = std::min(row_count, row_count / pass_count * 9 / 8);
  MemoryReservation memory("the check of a unique index");
  CO_RETURN_IF_ERROR(memory.resize(capacity * sizeof(std::uint64_t)));
  hashes.reserve(capacity);
  for (std::size_t pass = 0; pass < pass_count; ++pass) {
    hashes.clear();
    const std::function add_hash = [&](const EncodedKey& key) {
      if (const std::uint64_t hash = compute_checksum(key).value; hash % pass_count == pass)
        hashes.push_back(hash);
    };
    CO_RETURN_IF_ERROR(co_await visit_keys(services, scan, index.columns.size(), 0, add_hash));
    const auto sort = [&] {
      keep_repeated_hashes(hashes);
      return hashes.size();
    };
    co_await services.compute(std::span(hashes).size_bytes(), sort);
    for (const std::uint64_t hash : hashes) {
      absl::flat_hash_set<EncodedKey> keys;
      std::optional<EncodedKey> duplicate;
      const std::function compare_key = [&](const EncodedKey& key) {
        if (compute_checksum(key).value == hash && !keys.insert(key).second) duplicate = key;
      };
      CO_RETURN_IF_ERROR(co_await visit_keys(services, scan, index.columns.size(), 0, compare_key));
      if (duplicate) co_return make_unique_error(*table->definition, index, *duplicate);
    }
  }
  co_return Status();
}

void UniqueCheck::add_rows(const TableDefinition& definition, const RowBatch& rows) {
  for (const IndexDefinition& index : definition.indexes) {
    if (!index.is_unique()) continue;
    const std::vector<std::size_t> indexes = get_column_indexes(definition, index.columns);
    UniqueKeyCounts& keys = keys_[index.name];
    EncodedKey key;
    for (std::size_t row = rows.offset;
         row < rows.offset + rows.row_count && keys_size_ <= kMaxKeysSize; ++row) {
      if (encode_unique_key(key, rows, indexes, row) && keys.try_emplace(key).second)
        keys_size_ += key.size() + kKeyOverheadSize;
    }
  }
  if (keys_size_ > kMaxKeysSize) keys_.clear();
}

Task<Status> UniqueCheck::check_table(
    WriterServices services, const TableVersion& table,
    const std::map<std::size_t, std::uint64_t>& inserted_row_counts) {
  if (keys_size_ == 0) co_return Status();
  const auto version = std::make_shared<const TableVersion>(table);
  std::vector<std::size_t> partitions;
  std::uint64_t row_count = 0;
  for (const auto& [partition, inserted_count] : inserted_row_counts) {
    if (inserted_count == 0) continue;
    partitions.push_back(partition);
    row_count += table.partitions.get_view(partition).content.row_count;
  }
  for (const IndexDefinition& index : table.definition->indexes) {
    if (!index.is_unique()) continue;
    UniqueKeyCounts& keys = keys_[index.name];
    if (keys_size_ > kMaxKeysSize || row_count <= keys.size() * kRowsPerSearch) {
      for (const std::size_t partition : partitions)
        CO_RETURN_IF_ERROR(co_await check_unique_partition(services, version, index, partition));
      continue;
    }
    CO_RETURN_IF_ERROR(co_await count_stored_keys(services, version, index.columns, keys));
    for (const auto& [key, count] : keys) {
      if (count > 1) co_return make_unique_error(*table.definition, index, key);
      if (count == 0)
        co_return make_error(ErrorCode::kInternal, "index \"{}\" lacks an inserted row",
                             index.name);
    }
  }
  co_return Status();
}

}  // namespace fenceline
