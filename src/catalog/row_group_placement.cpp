#include "catalog/row_group_placement.h"

#include <array>
#include <bit>

#include "block_storage/block_builder.h"
#include "common/byte_order.h"
#include "common/checksum.h"

namespace fenceline {
namespace {

/// A group has 4 to 8 partitions. A cold query takes that many requests from one owner's quota.
constexpr int kGroupSizeBitCount = 2;
/// Bounds the stored bytes that one partition adds to a placement.
constexpr std::size_t kMaxRowSize = 1024;

}  // namespace

Placement compute_placement(const TableVersion& table, std::size_t partition_index,
                            const RowGroup& row_group, std::uint64_t manifest_first_row) {
  const PartitionView partition = table.partitions.get_view(partition_index);
  const bool has_integer_bounds = !partition.is_list() &&
                                  partition.lower_bound.size() == sizeof(std::uint64_t) &&
                                  partition.upper_bound.size() == sizeof(std::uint64_t);
  const bool has_wide_rows = row_group.extent.size > row_group.row_count * kMaxRowSize;
  if (!has_integer_bounds || has_wide_rows || table.table_id == TableId())
    return get_default_placement(row_group.extent);

  const auto lower = load_big_endian<std::uint64_t>(partition.lower_bound.data());
  const auto upper = load_big_endian<std::uint64_t>(partition.upper_bound.data());
  const int shift = std::min(std::bit_width(upper - lower - 1) + kGroupSizeBitCount, 63);
  const std::uint64_t first_row = manifest_first_row + row_group.first_row;
  const std::array<std::uint64_t, 4> fields = {table.table_id.value,
                                               static_cast<std::uint64_t>(shift), lower >> shift,
                                               (first_row + kRowsPerGroup / 2) / kRowsPerGroup};
  return Placement{
      compute_checksum({reinterpret_cast<const char*>(fields.data()), sizeof(fields)}).value};
}

}  // namespace fenceline
