#pragma once

#include <vector>

#include "capacity_simulator/simulation.h"

namespace fenceline::capacity_simulator {

struct PartitionChange {
  std::size_t table_index = 0;
  /// Of the partition to exchange. Nothing adds a month and drops the oldest.
  std::optional<std::size_t> age;
};

/// The load generator's job: 200 exchanges, of which 20 replace the newest month of the most
/// popular tables, and 200 added months. Fewer tables get proportionally fewer, but at least two.
inline std::vector<PartitionChange> plan_hourly_job(std::size_t table_count) {
  std::vector<PartitionChange> changes;
  const std::size_t count = std::clamp<std::size_t>(table_count / 45, 2, 200);
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t table = (index * 45 + 22) % table_count;
    changes.push_back(index % 10 == 0 ? PartitionChange{index / 10, 0}
                                      : PartitionChange{table, index % 3});
    changes.emplace_back((table + 22) % table_count);
  }
  return changes;
}

inline std::vector<PartitionChange> plan_new_month(std::size_t table_count) {
  std::vector<PartitionChange> changes;
  for (std::size_t table = 0; table < table_count; ++table) changes.emplace_back(table);
  return changes;
}

/// Stages the new rows during `staging_time`, whose statistics it returns, and then commits all.
inline Statistics run_changes(Simulation& simulation, std::span<const PartitionChange> changes,
                              Duration staging_time) {
  Pool& pool = simulation.get_pool();
  double bytes = 0;
  for (const PartitionChange& change : changes) {
    const Table& table = pool.get_table(change.table_index);
    bytes += table.block_bytes + table.manifest_bytes + table.index_bytes;
  }
  const Statistics statistics = simulation.run_staging(staging_time, bytes);
  for (const auto& [table_index, age] : changes) {
    age ? pool.exchange_partition(table_index, *age, simulation.get_staged_fraction())
        : pool.add_month(table_index, simulation.get_staged_fraction());
  }
  return statistics;
}

}  // namespace fenceline::capacity_simulator
