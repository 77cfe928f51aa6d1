#include "block_storage/row_selector.h"

#include <algorithm>
#include <ranges>

namespace fenceline {
namespace {

/// Narrows the sorted `rows` of `column` to those that equal the first value of `bound`, and
/// consumes that value. If there are none, the result is empty and starts at the first row above
/// it.
RowRange narrow_to_value(const ColumnVector& column, std::string_view& bound, RowRange rows) {
  const auto indexes = std::views::iota(rows.first, rows.end);
  const auto narrow = [&](const auto& value, auto get_value) {
    const auto equal_rows = std::ranges::equal_range(indexes, value, {}, get_value);
    rows = {rows.first + static_cast<std::size_t>(equal_rows.begin() - indexes.begin()),
            rows.first + static_cast<std::size_t>(equal_rows.end() - indexes.begin())};
  };
  if (column.physical_type == PhysicalType::kInteger) {
    // The cache misses of the first four steps of the search then overlap.
    for (std::size_t part = 1; rows.size() >= 128 && part < 16; ++part)
      __builtin_prefetch(&column.integers[rows.first + rows.size() * part / 16]);
    narrow(decode_integer_bound(bound), [&](std::size_t row) { return column.integers[row]; });
    bound.remove_prefix(std::min(bound.size(), sizeof(std::int64_t)));
    return rows;
  }
  EncodedKey key;
  narrow(0, [&](std::size_t row) {
    key.clear();
    append_key_value(key, column, row);
    return std::string_view(key).compare(bound.substr(0, key.size()));
  });
  if (rows.size() == 0) return rows;
  key.clear();
  append_key_value(key, column, rows.first);
  bound.remove_prefix(std::min(bound.size(), key.size()));
  return rows;
}

}  // namespace

RowRange find_key_range(const RowSelector& selector,
                        std::span<const std::shared_ptr<const ColumnVector>> columns,
                        std::size_t row_count) {
  const auto count_rows_below = [&](std::string_view bound) {
    // These rows equal the part of `bound` that is consumed.
    RowRange rows{0, row_count};
    for (const std::size_t position : selector.key_positions) {
      if (rows.size() == 0 || bound.empty()) break;
      rows = narrow_to_value(*columns[position], bound, rows);
    }
    return rows.first;
  };
  const std::size_t first = count_rows_below(selector.lower);
  return {first, std::max(first, selector.upper ? count_rows_below(*selector.upper) : row_count)};
}

RowRange find_candidate_rows(const RowSelector& selector, const ColumnVector& first_column) {
  const RowRange all{0, first_column.size()};
  const auto find_equal_rows = [&](std::string_view bound) {
    return bound.empty() ? all : narrow_to_value(first_column, bound, all);
  };
  const std::size_t first = find_equal_rows(selector.lower).first;
  return {first, std::max(first, find_equal_rows(selector.upper.value_or("")).end)};
}

std::vector<std::uint32_t> find_matching_rows(const ColumnVector& column, RowRange rows,
                                              std::span<const std::string_view> values) {
  std::vector<std::uint32_t> matches;
  const auto find_matches = [&](auto is_match) {
    for (auto row = static_cast<std::uint32_t>(rows.first); row < rows.end; ++row) {
      if (is_match(row) && !column.is_null(row)) matches.push_back(row);
    }
  };
  if (column.physical_type == PhysicalType::kInteger && values.size() == 1) {
    const std::int64_t value = decode_integer_bound(values.front());
    find_matches([&](std::size_t row) { return column.integers[row] == value; });
    return matches;
  }
  if (column.physical_type == PhysicalType::kBytes && values.size() == 1) {
    std::string_view encoded = values.front();
    const std::optional<Value> value = consume_key_value(encoded, PhysicalType::kBytes);
    if (!value || !encoded.empty()) return matches;
    const std::string_view bytes = std::get<std::string>(*value);
    find_matches([&](std::size_t row) { return column.get_bytes(row) == bytes; });
    return matches;
  }
  EncodedKey key;
  find_matches([&](std::size_t row) {
    key.clear();
    append_key_value(key, column, row);
    return std::ranges::binary_search(values, std::string_view(key));
  });
  return matches;
}

}  // namespace fenceline
