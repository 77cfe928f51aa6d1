#include "residency/omitted_indexes.h"

#include <limits>

namespace fenceline {
namespace {

/// A multiple of 64, so that an index has the bit of its column.
constexpr std::uint32_t kFirstIndexId = std::numeric_limits<std::uint32_t>::max() - 63;

bool is_index_entry(const ColumnSize& size) { return size.column.value >= kFirstIndexId; }

}  // namespace

ColumnMask get_omitted_indexes(const TablePlan& plan) {
  ColumnMask columns = 0;
  for (const ColumnSize& size : plan.column_sizes) {
    if (is_index_entry(size)) columns |= get_column_bit(size.column);
  }
  return columns;
}

void set_omitted_indexes(TablePlan& plan, ColumnMask columns) {
  for (std::uint32_t bit = 0; columns != 0; ++bit, columns >>= 1) {
    if ((columns & 1) != 0) plan.column_sizes.push_back({ColumnId{kFirstIndexId + bit}});
  }
}

std::vector<ColumnSize> list_column_sizes(const TablePlan& plan) {
  std::vector<ColumnSize> sizes = plan.column_sizes;
  std::erase_if(sizes, is_index_entry);
  return sizes;
}

}  // namespace fenceline
