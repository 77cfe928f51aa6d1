#pragma once

#include <memory>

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
  /// spare store quota. A table that cannot be read keeps its layout until a later call.
  Task<> update_layouts();

  /// The pointer changes only if the layouts do.
  const std::shared_ptr<const TableLayouts>& get_layouts() const { return layouts_; }
  /// Whether `update_layouts` has ever succeeded for every table since `require_update`.
  bool is_complete() const { return is_complete_; }
  void require_update() { is_complete_ = false; }

 private:
  /// Reports a failure only through `has_failures`, so that the other tables are still measured.
  Task<Status> update_layout(TableId id, ObjectReference version, TableLayouts& layouts,
                             bool& has_failures);

  const Catalog& catalog_;
  ObjectCache& cache_;
  std::shared_ptr<const TableLayouts> layouts_ = std::make_shared<TableLayouts>();
  /// Also of the tables without a primary key, which have no layout.
  absl::flat_hash_map<TableId, ObjectId> measured_versions_;
  /// The last position at which every table was measured.
  Lsn measured_lsn_;
  bool is_complete_ = false;
};

}  // namespace fenceline
