#include "transaction/partition_directory.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxLinearSearchCount = 32;

std::optional<std::size_t> find_partition(
    const PartitionMap& map, const absl::flat_hash_map<std::string, EncodedKey>& lower_bounds,
    std::string_view key) {
  const auto entry = lower_bounds.find(key);
  if (entry == lower_bounds.end()) return std::nullopt;
  return entry->second == kDefaultPartitionBound ? map.find_default()
                                                 : map.find_by_value(entry->second);
}

}  // namespace

bool PartitionDirectory::prepare_search(const PartitionMap& map) {
  if (search_count_++ == kMaxLinearSearchCount) {
    is_built_ = true;
    for (std::size_t index = 0; index < map.size(); ++index) add_partition(map[index]);
  }
  return is_built_;
}

std::optional<std::size_t> PartitionDirectory::find_by_name(const PartitionMap& map,
                                                            std::string_view name) {
  return prepare_search(map) ? find_partition(map, by_name_, name) : map.find_by_name(name);
}

std::optional<std::size_t> PartitionDirectory::find_by_list_value(const PartitionMap& map,
                                                                  std::string_view value) {
  return prepare_search(map) ? find_partition(map, by_list_value_, value)
                             : map.find_by_value(value);
}

void PartitionDirectory::add_partition(const Partition& partition) {
  if (!is_built_) return;
  by_name_.emplace(partition.name, partition.bounds.lower);
  for (const EncodedKey& value : partition.list_values)
    by_list_value_.emplace(value, partition.bounds.lower);
}

void PartitionDirectory::remove_partition(const Partition& partition) {
  by_name_.erase(partition.name);
  for (const EncodedKey& value : partition.list_values) by_list_value_.erase(value);
}

}  // namespace fenceline
