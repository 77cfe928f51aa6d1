#include "bench/database_state.h"

#include <algorithm>

namespace fenceline::bench {

DatabaseState::DatabaseState(const Dataset& dataset) {
  for (std::uint32_t table = 0; table < dataset.get_table_count(); ++table) {
    generations_.emplace_back(dataset.get_partition_count(table), 0);
  }
}

Generation DatabaseState::get_generation(std::uint32_t table, std::uint32_t partition) const {
  return partition < get_end_partition(table) ? generations_[table][partition] : kAbsent;
}

void DatabaseState::set_generation(const PartitionContent& content) {
  if (content.generation == get_generation(content.table, content.partition)) return;
  std::vector<Generation>& generations = generations_[content.table];
  if (content.partition >= generations.size()) generations.resize(content.partition + 1, kAbsent);
  generations[content.partition] = content.generation;
  highest_generation_ = std::max(highest_generation_, content.generation);
}

std::uint32_t DatabaseState::find_oldest_partition(std::uint32_t table) const {
  const std::vector<Generation>& generations = generations_[table];
  const auto is_present = [](Generation generation) { return generation != kAbsent; };
  return std::ranges::find_if(generations, is_present) - generations.begin();
}

std::vector<PartitionContent> DatabaseState::find_differences(const DatabaseState& other) const {
  std::vector<PartitionContent> differences;
  for (std::uint32_t table = 0; table < generations_.size(); ++table) {
    const std::uint32_t end = std::max(get_end_partition(table), other.get_end_partition(table));
    for (std::uint32_t partition = 0; partition < end; ++partition) {
      const Generation generation = get_generation(table, partition);
      if (generation != other.get_generation(table, partition)) {
        differences.push_back({table, partition, generation});
      }
    }
  }
  return differences;
}

}  // namespace fenceline::bench
