#include "block_storage/row_delta.h"

#include <algorithm>
#include <ranges>

namespace fenceline {
namespace {

template <typename T>
std::span<const T> take_prefix(std::span<const T>& values, auto predicate) {
  const auto prefix = std::span(values.begin(), std::ranges::partition_point(values, predicate));
  values = values.subspan(prefix.size());
  return prefix;
}

}  // namespace

RowDelta RowDelta::take_before(std::string_view key, std::uint64_t ordinal) {
  const auto is_inserted_before = [&](std::uint32_t row) {
    return new_rows->keys.get_bytes(row) < key;
  };
  const auto is_deleted_before = [&](std::uint64_t row) { return row < ordinal; };
  return {new_rows, take_prefix(inserted, is_inserted_before),
          take_prefix(deleted, is_deleted_before)};
}

void RowDelta::extend(const RowDelta& later) {
  inserted = {inserted.data(), later.inserted.data() + later.inserted.size()};
  deleted = {deleted.data(), later.deleted.data() + later.deleted.size()};
}

void RowDelta::append_surviving_rows(std::vector<ColumnVector>& columns,
                                     std::span<const ColumnVector> stored,
                                     std::uint64_t first_row) const {
  const std::size_t row_count = stored.front().size();
  std::vector<std::uint32_t> rows;
  auto next_deleted = std::ranges::lower_bound(deleted, first_row);
  for (std::uint32_t row = 0; row < row_count; ++row) {
    if (next_deleted != deleted.end() && *next_deleted == first_row + row) {
      ++next_deleted;
    } else {
      rows.push_back(row);
    }
  }
  for (const auto& [column, source] : std::views::zip(columns, stored))
    column.append_rows(source, rows);
}

void RowDelta::append_inserted_rows(std::vector<ColumnVector>& columns) const {
  for (const auto& [column, source] : std::views::zip(columns, new_rows->columns))
    column.append_rows(source, inserted);
}

}  // namespace fenceline
