#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "catalog/partition_map.h"

namespace fenceline {

/// Speeds up the searches of a partition map that take linear time. It builds hash tables once a
/// statement has searched often, so that one clause and 100,000 clauses are both cheap. Each call
/// concerns the same map, and each change of that map is reported.
class PartitionDirectory {
 public:
  std::optional<std::size_t> find_by_name(const PartitionMap& map, std::string_view name);
  std::optional<std::size_t> find_by_list_value(const PartitionMap& map, std::string_view value);

  void add_partition(const Partition& partition);
  void remove_partition(const Partition& partition);

 private:
  /// Counts a search, and returns whether the hash tables are to answer it.
  bool prepare_search(const PartitionMap& map);

  std::size_t search_count_ = 0;
  bool is_built_ = false;
  /// A partition's index shifts, so these hold its lower bound.
  absl::flat_hash_map<std::string, EncodedKey> by_name_;
  absl::flat_hash_map<EncodedKey, EncodedKey> by_list_value_;
};

}  // namespace fenceline
