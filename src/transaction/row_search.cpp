#include "transaction/row_search.h"

#include <algorithm>
#include <ranges>

#include "common/concurrency.h"
#include "transaction/row_visitor.h"
#include "transaction/unique_check.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 64;

/// Reads `columns` of the row groups that some items lie in, each row group once.
class KeyReader {
 public:
  KeyReader(CacheReader cache, const std::shared_ptr<const TableVersion>& table,
            std::span<const ColumnId> columns, std::size_t item_count)
      : cache_(cache),
        columns_(columns),
        scan_(cache, table, columns, exclude_partitions(*table->definition)),
        locations_(item_count) {}

  /// Finds the first row group of `partition` that `precedes(last_key, end_ordinal)` rejects.
  Task<Status> locate_item(std::size_t item, std::uint32_t partition, auto precedes) {
    const auto [listed, is_new] = manifest_entries_.try_emplace(partition);
    ManifestEntries& entries = listed->second;
    if (is_new) entries = scan_.get_table().partitions.get_view(partition).content.list_manifests();
    const auto* entry = std::ranges::partition_point(entries, [&](const ManifestEntry& other) {
      return !other.is_inline() && precedes(other.last_key, other.first_row + other.row_count);
    });
    if (entry == entries.end()) co_return Status();
    CO_ASSIGN_OR_RETURN(const auto manifest, co_await load_manifest(cache_, *entry));
    const auto part_precedes = [&](const auto& part) {
      return precedes(part.last_key, entry->first_row + part.first_row + part.row_count);
    };
    const auto stored = std::ranges::partition_point(manifest->blocks, part_precedes);
    if (stored == manifest->blocks.end()) co_return Status();
    const auto block_index = static_cast<std::size_t>(stored - manifest->blocks.begin());
    CO_ASSIGN_OR_RETURN(const auto block, open_block(*cache_, manifest, block_index));
    const auto group = std::ranges::partition_point(block->row_groups, part_precedes);
    FENCELINE_ASSERT(group != block->row_groups.end());
    locations_[item] = {partition, block, &*group, entry->first_row};
    co_return Status();
  }

  /// `rows` are the items.
  Task<Status> locate_rows(std::span<const RowId> rows) {
    const auto start_search = [&](std::size_t item) {
      const auto precedes = [row = rows[item]](std::string_view, std::uint64_t end_ordinal) {
        return end_ordinal <= get_row_ordinal(row);
      };
      return locate_item(item, get_row_partition(rows[item]), precedes);
    };
    co_return co_await run_concurrently(rows.size(), kMaxConcurrentReads, start_search);
  }

  /// Calls `visit(item, location, batch)` for each item that has a row group.
  Task<Status> visit_items(auto visit) const {
    std::map<RowId, std::vector<std::size_t>> items_by_group;
    for (std::size_t item = 0; item < locations_.size(); ++item) {
      if (locations_[item].block) items_by_group[locations_[item].get_row_id(0)].push_back(item);
    }
    const auto start_read = [&](std::size_t) {
      return read_row_group(std::move(items_by_group.extract(items_by_group.begin()).mapped()),
                            visit);
    };
    co_return co_await run_concurrently(items_by_group.size(), kMaxConcurrentReads, start_read);
  }

 private:
  /// Spares the scan its selection of partitions, which is not used.
  static ScanConstraints exclude_partitions(const TableDefinition& definition) {
    ScanConstraints constraints;
    if (definition.partition_method != PartitionMethod::kNone)
      constraints.intersect({definition.partition_column});
    return constraints;
  }

  Task<Status> read_row_group(std::vector<std::size_t> items, const auto& visit) const {
    const RowGroupLocation& location = locations_[items.front()];
    const RequestOptions options{RequestClass::kUpload};
    CO_ASSIGN_OR_RETURN(const RowBatch batch,
                        co_await scan_.get_reader().read_row_group(
                            *location.block, *location.row_group, scan_.compute_placement(location),
                            columns_, options));
    for (const std::size_t item : items) visit(item, location, batch);
    co_return Status();
  }

  const CacheReader cache_;
  const std::span<const ColumnId> columns_;
  const TableScan scan_;
  std::vector<RowGroupLocation> locations_;
  std::map<std::uint32_t, ManifestEntries> manifest_entries_;
};

EncodedKey encode_key(const RowBatch& batch, std::size_t row) {
  EncodedKey key;
  for (const auto& column : batch.columns) append_key_value(key, *column, row);
  return key;
}

/// Each constraint holds the values that one column has in `values`.
ScanConstraints make_value_lists(const TableDefinition& definition,
                                 std::span<const ColumnId> columns,
                                 std::span<const EncodedKey> values) {
  std::vector<std::vector<Value>> lists(columns.size());
  for (const EncodedKey& key : values) {
    for (auto&& [list, value] : std::views::zip(lists, decode_unique_key(key, definition, columns)))
      list.push_back(std::move(value));
  }
  ScanConstraints constraints;
  for (const auto& [column, list] : std::views::zip(columns, lists))
    constraints.add_value_list(column, list);
  return constraints;
}

}  // namespace

Task<Result<std::vector<std::optional<RowId>>>> find_row_ids(
    CacheReader cache, std::shared_ptr<const TableVersion> table, std::span<const RowKey> keys) {
  std::vector<std::optional<RowId>> rows(keys.size());
  if (keys.empty()) co_return rows;
  KeyReader reader(cache, table, table->definition->primary_key, keys.size());
  const auto start_search = [&](std::size_t item) {
    const auto precedes = [&key = keys[item].key](std::string_view last_key, std::uint64_t) {
      return last_key < key;
    };
    return reader.locate_item(item, keys[item].partition, precedes);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(keys.size(), kMaxConcurrentReads, start_search));
  const auto search = [&](std::size_t item, const RowGroupLocation& group, const RowBatch& batch) {
    const auto matches =
        std::ranges::equal_range(std::views::iota(0U, group.row_group->row_count), keys[item].key,
                                 {}, [&](std::size_t row) { return encode_key(batch, row); });
    if (!matches.empty()) rows[item] = group.get_row_id(matches.front());
  };
  CO_RETURN_IF_ERROR(co_await reader.visit_items(search));
  co_return rows;
}

Task<Result<std::vector<RowKey>>> read_row_keys(CacheReader cache,
                                                std::shared_ptr<const TableVersion> table,
                                                std::span<const RowId> rows) {
  std::vector<RowKey> keys(rows.size());
  if (rows.empty()) co_return keys;
  KeyReader reader(cache, table, table->definition->primary_key, rows.size());
  CO_RETURN_IF_ERROR(co_await reader.locate_rows(rows));
  const auto read = [&](std::size_t item, const RowGroupLocation& group, const RowBatch& batch) {
    const auto row = static_cast<std::size_t>(rows[item] - group.get_row_id(0));
    keys[item] = {get_row_partition(rows[item]), encode_key(batch, row)};
  };
  CO_RETURN_IF_ERROR(co_await reader.visit_items(read));
  FENCELINE_ASSERT(std::ranges::none_of(keys, &EncodedKey::empty, &RowKey::key));
  co_return keys;
}

Task<Result<std::vector<std::vector<Value>>>> read_row_values(
    CacheReader cache, std::shared_ptr<const TableVersion> table, std::span<const RowId> rows,
    std::span<const ColumnId> columns) {
  std::vector<std::vector<Value>> values(rows.size());
  if (rows.empty()) co_return values;
  KeyReader reader(cache, table, columns, rows.size());
  CO_RETURN_IF_ERROR(co_await reader.locate_rows(rows));
  const auto read = [&](std::size_t item, const RowGroupLocation& group, const RowBatch& batch) {
    for (const auto& column : batch.columns)
      values[item].push_back(
          column->get_value(static_cast<std::size_t>(rows[item] - group.get_row_id(0))));
  };
  CO_RETURN_IF_ERROR(co_await reader.visit_items(read));
  FENCELINE_ASSERT(std::ranges::none_of(values, &std::vector<Value>::empty));
  co_return values;
}

std::vector<Value> decode_unique_key(std::string_view key, const TableDefinition& definition,
                                     std::span<const ColumnId> columns) {
  std::vector<Value> values;
  for (const ColumnId id : columns)
    values.push_back(
        consume_key_value(key, definition.get_column(id).type.get_physical_type()).value());
  return values;
}

Task<Status> visit_matching_rows(WriterServices services, std::shared_ptr<const TableVersion> table,
                                 std::span<const ColumnId> columns,
                                 std::span<const EncodedKey> values, const MatchVisitor& visit) {
  const TableDefinition& definition = *table->definition;
  const auto value_indexes = std::views::iota(0UZ, columns.size()) | std::ranges::to<std::vector>();
  auto read_columns = std::ranges::to<std::vector>(columns);
  std::vector<std::size_t> key_indexes;
  for (const ColumnId id : definition.primary_key) {
    if (!std::ranges::contains(read_columns, id)) read_columns.push_back(id);
    key_indexes.push_back(std::ranges::find(read_columns, id) - read_columns.begin());
  }
  TableScan scan(services.cache, table, read_columns,
                 make_value_lists(definition, columns, values));
  if (scan.can_apply_index()) CO_RETURN_IF_ERROR(co_await scan.apply_index());
  bool is_searching = true;
  for (const std::size_t partition : scan.get_partitions()) {
    const auto search_batches = [&](std::span<const RowBatch> batches) {
      EncodedKey value;
      for (const RowBatch& batch : batches) {
        for (std::size_t row = batch.offset; is_searching && row < batch.offset + batch.row_count;
             ++row) {
          if (!encode_unique_key(value, batch, value_indexes, row) ||
              !std::ranges::binary_search(values, value))
            continue;
          RowKey key{static_cast<std::uint32_t>(partition)};
          encode_unique_key(key.key, batch, key_indexes, row);
          is_searching = visit(value, std::move(key));
        }
      }
      // Only an error ends the scan of a partition.
      return is_searching ? Status() : std::unexpected(Error());
    };
    const std::function<Task<Status>(std::span<const RowBatch>)> start_search =
        [&](std::span<const RowBatch> batches) {
          std::size_t size = 0;
          for (const RowBatch& batch : batches) size += batch.row_count * sizeof(EncodedKey);
          return services.compute(size, [&, batches] { return search_batches(batches); });
        };
    const Status status = co_await visit_partition_rows(scan, partition, start_search);
    if (!is_searching) break;
    CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

}  // namespace fenceline
