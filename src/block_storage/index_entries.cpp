#include "block_storage/index_entries.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "block_storage/partition_index.h"

namespace fenceline {
namespace {

/// The first and the last row of a row group that have one hash.
struct Occurrence {
  std::uint64_t hash = 0;
  std::uint32_t first_row = 0;
  std::uint32_t last_row = 0;
};

std::vector<Occurrence> list_occurrences(const ColumnVector& column, RowList rows) {
  std::vector<Occurrence> occurrences;
  absl::flat_hash_map<std::uint64_t, std::size_t> indexes;
  indexes.reserve(rows.size());
  EncodedKey value;
  std::size_t index = 0;
  for (const std::uint32_t row : rows) {
    if (column.is_null(row)) continue;
    value.clear();
    append_key_value(value, column, row);
    const std::uint64_t hash = hash_index_value(value);
    if (occurrences.empty() || occurrences[index].hash != hash) {
      index = indexes.try_emplace(hash, occurrences.size()).first->second;
      if (index == occurrences.size()) occurrences.push_back({hash, row});
    }
    occurrences[index].last_row = row;
  }
  return occurrences;
}

/// `rows` are in key order, and belong to `group`.
void add_group_entries(const RowGroup& group, const ColumnVector& keys, const ColumnVector& column,
                       RowList rows, EntryList& entries) {
  for (const Occurrence& occurrence : list_occurrences(column, rows)) {
    const std::string_view first = keys.get_bytes(occurrence.first_row);
    const std::string_view last = keys.get_bytes(occurrence.last_row);
    std::size_t size = 1 + std::max(count_common_bytes(first, group.first_key),
                                    count_common_bytes(last, group.last_key));
    // One more byte completes a leading integer column, whose rows are cheaper to find and cache.
    if (size == sizeof(std::int64_t) - 1 && count_common_bytes(first, last) > size) ++size;
    entries.add_entry({occurrence.hash, first.substr(0, size), last.substr(0, size)});
  }
}

Result<ColumnVector> decode_keys(const BlockReader& reader, const Block& block,
                                 const RowGroup& group, std::string_view group_bytes) {
  std::vector<ColumnVector> columns;
  for (const ColumnId id : reader.get_definition().primary_key) {
    ASSIGN_OR_RETURN(ColumnVector column, reader.decode_column(block, group, id, group_bytes));
    columns.push_back(std::move(column));
  }
  ColumnVector keys(PhysicalType::kBytes);
  EncodedKey key;
  for (std::size_t row = 0; row < group.row_count && !columns.empty(); ++row) {
    key.clear();
    for (const ColumnVector& column : columns) append_key_value(key, column, row);
    keys.append_bytes(key);
  }
  return keys;
}

}  // namespace

void EntryList::add_entry(const IndexEntry& entry) {
  const std::string_view last = entry.last == entry.first ? std::string_view() : entry.last;
  entries_.push_back({entry.hash, static_cast<std::uint32_t>(entry.first.size()),
                      static_cast<std::uint32_t>(last.size())});
  keys_.append(entry.first).append(last);
}

EncodedKey make_row_group_key(const Block& block, std::size_t ordinal) {
  EncodedKey key;
  append_big_endian(key, block.object.id.transaction.epoch.value);
  append_big_endian(key, block.object.id.transaction.sequence);
  append_big_endian(key, block.object.id.counter);
  append_big_endian(key, static_cast<std::uint32_t>(ordinal));
  return key;
}

EntryList list_row_entries(const Block& block, const SortedRows& rows, std::size_t column_index) {
  const auto get_key = [&](std::uint32_t row) { return rows.keys.get_bytes(row); };
  EntryList entries;
  auto first =
      std::ranges::lower_bound(rows.order, block.row_groups.front().first_key, {}, get_key);
  for (const RowGroup& group : block.row_groups) {
    const auto end = std::ranges::upper_bound(first, rows.order.end(), group.last_key, {}, get_key);
    add_group_entries(group, rows.keys, rows.columns[column_index], {first, end}, entries);
    first = end;
  }
  return entries;
}

Result<std::vector<EntryList>> list_block_entries(const BlockReader& reader, const Block& block,
                                                  std::string_view bytes,
                                                  std::span<const ColumnId> columns) {
  std::vector<EntryList> lists(columns.size());
  for (std::size_t ordinal = 0; ordinal < block.row_groups.size(); ++ordinal) {
    const RowGroup& group = block.row_groups[ordinal];
    const std::string_view group_bytes = block.get_row_group_bytes(group, bytes);
    ASSIGN_OR_RETURN(const ColumnVector keys, decode_keys(reader, block, group, group_bytes));
    std::vector<std::uint32_t> rows(group.row_count);
    std::iota(rows.begin(), rows.end(), 0);
    for (const auto& [id, entries] : std::views::zip(columns, lists)) {
      ASSIGN_OR_RETURN(const ColumnVector column,
                       reader.decode_column(block, group, id, group_bytes));
      if (!reader.get_definition().primary_key.empty()) {
        add_group_entries(group, keys, column, rows, entries);
        continue;
      }
      const EncodedKey key = make_row_group_key(block, ordinal);
      for (const Occurrence& occurrence : list_occurrences(column, rows))
        entries.add_entry({occurrence.hash, key, key});
    }
  }
  return lists;
}

}  // namespace fenceline
