#pragma once

#include <memory>
#include <set>

#include "catalog/catalog.h"
#include "residency/table_layout.h"

namespace fenceline {

/// Returns what residency would take for each partition, including the empty ones.
std::vector<PartitionSize> measure_partitions(const PartitionMap& partitions);

/// Keeps the sizes of all partitions for the planner. It pins no snapshot while it waits, so it
/// never defers garbage collection. Not thread-safe.
class LayoutTracker {
 public:
  LayoutTracker(const Catalog& catalog, ObjectCache& cache) : catalog_(catalog), cache_(cache) {}

  /// Measures the tables that have changed, and reads those versions that are not in memory, with
  /// spare store quota. A table that cannot be read keeps its layout until a later call, unless
  /// that layout predates `require_update`.
  Task<> update_layouts();

  /// The pointer changes only if the layouts do.
  const std::shared_ptr<const TableLayouts>& get_layouts() const { return layouts_; }
  /// The tables that exist, but have no layout because their versions could not be read.
  const std::set<TableId>& get_unreadable_tables() const { return unreadable_tables_; }
  /// Whether a call of `update_layouts` has started and ended since `require_update`. Until then, a
  /// table can be absent from both results above.
  bool is_current() const { return finished_generation_ == required_generation_; }
  void require_update() { ++required_generation_; }

 private:
  /// Reports a failure only through `failed_tables`, so that the other tables are still measured.
  Task<Status> update_layout(TableId id, ObjectReference version, TableLayouts& layouts,
                             std::set<TableId>& failed_tables);

  const Catalog& catalog_;
  ObjectCache& cache_;
  std::shared_ptr<const TableLayouts> layouts_ = std::make_shared<TableLayouts>();
  /// Also of the tables without a primary key, which have no layout.
  absl::flat_hash_map<TableId, ObjectId> measured_versions_;
  std::set<TableId> unreadable_tables_;
  /// The position of the last update, if it measured every table.
  std::optional<Lsn> measured_lsn_;
  std::uint64_t required_generation_ = 1;
  std::uint64_t finished_generation_ = 0;
};

}  // namespace fenceline
