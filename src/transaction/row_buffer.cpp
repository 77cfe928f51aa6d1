#include "transaction/row_buffer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "block_storage/block_builder.h"
#include "common/byte_order.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxWriteMemorySize = std::size_t{1} << 30;
/// Smaller buffers would make too many runs, or rewrite the last block too often.
constexpr std::size_t kMinFullSize = std::size_t{4} << 20;
/// Sorting a row needs its key, an entry with the key's prefix, and row numbers.
constexpr std::size_t kRowOverhead = 32;
/// The rows are copied once, to divide them among partitions or to make their keys.
constexpr std::size_t kCopyCount = 2;

}  // namespace

std::size_t get_write_memory_size() {
  return std::min(get_memory_budget() / 2, kMaxWriteMemorySize);
}

std::size_t RowBuffer::get_size() const {
  return get_decoded_size(columns) + partitions.size() * kRowOverhead;
}

void RowBuffer::reserve_like(const RowBuffer& other) {
  const auto add_margin = [](std::size_t size) { return size + size / 8; };
  partitions.reserve(add_margin(other.partitions.size()));
  for (std::size_t index = 0; index < columns.size(); ++index) {
    columns[index].reserve(partitions.capacity());
    columns[index].bytes.reserve(add_margin(other.columns[index].bytes.size()));
  }
}

std::vector<PartitionRows> RowBuffer::group_by_partition() const {
  std::vector<PartitionRows> groups;
  absl::flat_hash_map<std::uint32_t, std::size_t> group_indexes;
  for (std::uint32_t row = 0; row < partitions.size(); ++row) {
    const auto [entry, is_new] = group_indexes.try_emplace(partitions[row], groups.size());
    if (is_new) groups.push_back({partitions[row]});
    groups[entry->second].rows.push_back(row);
  }
  std::ranges::sort(groups, {}, &PartitionRows::partition);
  return groups;
}

Result<ColumnVector> RowBuffer::encode_sort_keys(
    const TableDefinition& definition, std::optional<std::uint64_t> first_row_number) const {
  const bool is_numbered = definition.primary_key.empty() && first_row_number;
  return encode_primary_keys(definition, columns, [&](std::string& key, std::size_t row) {
    append_partition(key, partitions[row]);
    if (is_numbered) append_big_endian(key, *first_row_number + row);
  });
}

void RowBuffer::append_partition(EncodedKey& sort_key, std::uint32_t partition) {
  append_big_endian(sort_key, partition);
}

std::uint32_t RowBuffer::decode_partition(std::string_view sort_key) {
  return load_big_endian<std::uint32_t>(sort_key.data());
}

bool RowBuffer::make_memory_optional() {
  if (!optional_memory_.resize(get_size() * kCopyCount)) return false;
  required_memory_.shrink(0);
  return true;
}

Result<bool> RowBuffer::reserve_memory(std::size_t capacity) {
  const std::size_t size = get_size();
  const std::size_t required_size = std::min(size, kMinFullSize);
  RETURN_IF_ERROR(required_memory_.resize(required_size * kCopyCount));
  return optional_memory_.resize((size - required_size) * kCopyCount) && size < capacity;
}

}  // namespace fenceline
