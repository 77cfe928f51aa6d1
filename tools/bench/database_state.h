#pragma once

#include <cstdint>
#include <vector>

#include "bench/dataset.h"

namespace fenceline::bench {

/// The generation of every partition at one moment.
class DatabaseState {
 public:
  /// The state after the initial load.
  explicit DatabaseState(const Dataset& dataset);

  Generation get_generation(std::uint32_t table, std::uint32_t partition) const;
  void set_generation(const PartitionContent& content);

  std::uint32_t find_oldest_partition(std::uint32_t table) const;
  /// Returns the index after that of the newest partition that `table` ever had.
  std::uint32_t get_end_partition(std::uint32_t table) const { return generations_[table].size(); }
  Generation get_highest_generation() const { return highest_generation_; }

  /// Returns the partitions whose generation is another in `other`, with their generation here.
  std::vector<PartitionContent> find_differences(const DatabaseState& other) const;

 private:
  std::vector<std::vector<Generation>> generations_;
  Generation highest_generation_ = 0;
};

}  // namespace fenceline::bench
