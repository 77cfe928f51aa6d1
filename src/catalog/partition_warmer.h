#pragma once

#include "catalog/catalog.h"

namespace fenceline {

/// Reads the partitions that a pending structure change swaps into a table, with spare store quota,
/// so that the first lookups after its commit find them cached. Every replica reads only the row
/// groups that it owns, and only for tables that it has in memory. See journal/warming.md.
class PartitionWarmer {
 public:
  /// `executor` is single-threaded.
  PartitionWarmer(const Catalog& catalog, ObjectCache& cache, Executor executor)
      : catalog_(catalog), cache_(cache), executor_(std::move(executor)) {}

  /// Returns at once. Ignores the change if too many are in progress. Thread-safe.
  void start_warming(const TableChange& change);

 private:
  Task<> run_warming(std::shared_ptr<const TableVersion> base, ObjectReference version);
  Task<Status> warm_new_partitions(const TableVersion& base, ObjectReference version);
  Task<Status> warm_partition(const TableVersion& table, std::size_t partition_index);

  const Catalog& catalog_;
  ObjectCache& cache_;
  Executor executor_;
  std::atomic<std::size_t> running_count_ = 0;
};

}  // namespace fenceline
