#include "block_storage/sorted_rows.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>
#include <ranges>
#include <utility>

#include "schema/key_encoding.h"
#include "schema/text_format.h"

namespace fenceline {
namespace {

/// A manifest holds two keys for each row group.
constexpr std::size_t kMaxKeySize = 8 << 10;

/// Sorts entries that carry the first 16 bytes of their key, so that most comparisons read no key.
void sort_by_key(const ColumnVector& keys, std::vector<std::uint32_t>& order) {
  struct Entry {
    std::array<std::uint64_t, 2> prefix;
    std::uint32_t row;
  };
  std::vector<Entry> entries;
  entries.reserve(order.size());
  for (const std::uint32_t row : order) {
    std::array<std::uint64_t, 2> prefix{};
    keys.get_bytes(row).copy(reinterpret_cast<char*>(prefix.data()), sizeof(prefix));
    entries.push_back({{std::byteswap(prefix[0]), std::byteswap(prefix[1])}, row});
  }
  boost::sort::pdqsort(entries.begin(), entries.end(), [&](const Entry& left, const Entry& right) {
    if (left.prefix[0] != right.prefix[0]) return left.prefix[0] < right.prefix[0];
    if (left.prefix[1] != right.prefix[1]) return left.prefix[1] < right.prefix[1];
    return keys.get_bytes(left.row) < keys.get_bytes(right.row);
  });
  std::ranges::transform(entries, order.begin(), &Entry::row);
}

std::vector<const ColumnVector*> select_key_columns(const TableDefinition& definition,
                                                    std::span<const ColumnVector> columns) {
  std::vector<const ColumnVector*> key_columns;
  for (const ColumnId id : definition.primary_key)
    key_columns.push_back(&columns[definition.get_column_index(id)]);
  return key_columns;
}

}  // namespace

std::unexpected<Error> make_duplicate_error(const TableDefinition& definition,
                                            const IndexDefinition& key,
                                            std::span<const Value> values) {
  std::vector<std::string> texts;
  for (const auto& [id, value] : std::views::zip(key.columns, values))
    texts.push_back(format_text(definition.get_column(id).type, value, {}));
  Error error{ErrorCode::kUniqueViolation,
              fmt::format("duplicate key value violates unique constraint \"{}\"", key.name),
              fmt::format("Key ({})=({}) already exists.",
                          fmt::join(definition.get_column_names(key.columns), ", "),
                          fmt::join(texts, ", "))};
  return add_subject(std::unexpected(std::move(error)), {.constraint = key.name});
}

std::unexpected<Error> make_duplicate_error(const TableDefinition& definition,
                                            std::span<const ColumnVector> columns,
                                            std::size_t row) {
  std::vector<Value> values;
  for (const ColumnId id : definition.primary_key)
    values.push_back(columns[definition.get_column_index(id)].get_value(row));
  return make_duplicate_error(definition, {definition.primary_key_name, definition.primary_key},
                              values);
}

Result<ColumnVector> encode_primary_keys(const TableDefinition& definition,
                                         std::span<const ColumnVector> columns,
                                         const KeyPrefixWriter& append_prefix) {
  const std::vector<const ColumnVector*> key_columns = select_key_columns(definition, columns);
  const std::size_t row_count = columns.front().size();
  ColumnVector keys(PhysicalType::kBytes);
  keys.reserve(row_count);
  keys.bytes.reserve(row_count * (key_columns.size() + 1) * sizeof(std::int64_t));
  for (std::size_t row = 0; row < row_count; ++row) {
    if (append_prefix) append_prefix(keys.bytes, row);
    const std::size_t start = keys.bytes.size();
    for (const ColumnVector* column : key_columns) append_key_value(keys.bytes, *column, row);
    if (const std::size_t size = keys.bytes.size() - start; size > kMaxKeySize) {
      return make_error(ErrorCode::kProgramLimitExceeded,
                        "index row size {} exceeds maximum {} for index \"{}\"", size, kMaxKeySize,
                        definition.primary_key_name);
    }
    keys.offsets.push_back(static_cast<std::uint32_t>(keys.bytes.size()));
  }
  return keys;
}

bool check_ascending_keys(const TableDefinition& definition, std::span<const ColumnVector> columns,
                          std::size_t first_row, std::string& last_key) {
  const std::vector<const ColumnVector*> key_columns = select_key_columns(definition, columns);
  if (key_columns.empty()) return true;
  const auto encode_key = [&](std::size_t row) {
    EncodedKey key;
    for (const ColumnVector* column : key_columns) append_key_value(key, *column, row);
    return key;
  };
  const std::size_t row_count = columns.front().size();
  if (std::exchange(last_key, encode_key(row_count - 1)) >= encode_key(first_row)) return false;
  for (std::size_t row = first_row + 1; row < row_count; ++row) {
    std::strong_ordering order = std::strong_ordering::equal;
    for (auto column = key_columns.begin(); order == 0 && column != key_columns.end(); ++column)
      order = compare_key_values(**column, row - 1, row);
    if (order >= 0) return false;
  }
  return true;
}

std::vector<std::uint32_t> sort_keys(const ColumnVector& keys) {
  std::vector<std::uint32_t> order(keys.size());
  std::iota(order.begin(), order.end(), 0);
  const auto get_key = [&](std::uint32_t row) { return keys.get_bytes(row); };
  // Stored rows that are followed by new ones are already sorted, and so is most bulk input.
  const auto sorted_end = std::ranges::is_sorted_until(order, {}, get_key);
  if (std::ranges::is_sorted(sorted_end, order.end(), {}, get_key)) {
    std::ranges::inplace_merge(order, sorted_end, {}, get_key);
  } else {
    sort_by_key(keys, order);
  }
  return order;
}

Result<SortedRows> sort_rows(const TableDefinition& definition, std::vector<ColumnVector> columns) {
  SortedRows rows{std::move(columns)};
  ASSIGN_OR_RETURN(rows.keys, encode_primary_keys(definition, rows.columns));
  rows.order = sort_keys(rows.keys);
  if (definition.primary_key.empty()) return rows;

  const auto get_key = [&](std::uint32_t row) { return rows.keys.get_bytes(row); };
  const auto duplicate = std::ranges::adjacent_find(rows.order, {}, get_key);
  if (duplicate != rows.order.end())
    return make_duplicate_error(definition, rows.columns, *duplicate);
  return rows;
}

std::vector<ColumnVector> gather_rows(std::span<const ColumnVector> columns,
                                      std::span<const std::uint32_t> rows) {
  std::vector<ColumnVector> gathered;
  for (const ColumnVector& column : columns)
    gathered.emplace_back(column.physical_type).append_rows(column, rows);
  return gathered;
}

std::vector<ColumnVector> make_empty_columns(const TableDefinition& definition) {
  std::vector<ColumnVector> columns;
  for (const ColumnDefinition& column : definition.columns) {
    columns.emplace_back(column.type.get_physical_type());
  }
  return columns;
}

}  // namespace fenceline
