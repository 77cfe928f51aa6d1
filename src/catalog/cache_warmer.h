#pragma once

#include "catalog/catalog.h"

namespace fenceline {

/// Reads, with spare store quota, what lookups are about to need. Every replica reads only what it
/// owns in the pool. See journal/warming.md. Thread-safe.
class CacheWarmer {
 public:
  /// `executor` is single-threaded.
  CacheWarmer(const Catalog& catalog, ObjectCache& cache, Executor executor)
      : catalog_(catalog), cache_(cache), executor_(std::move(executor)) {}

  /// Reads the partitions that the pending `change` swaps into a table that is in memory: all that
  /// fit into unused cache space, and otherwise those that replace a cached one. Demotes the
  /// partitions that it removes. Returns at once, and ignores the change if too many are in
  /// progress.
  void start_partition_warming(const TableChange& change);

  /// Loads the table versions that are not in memory, so that the first lookup in a table needs no
  /// further request. Returns at once. Call it when the members of the pool have changed.
  void start_loading_tables();

 private:
  Task<> load_tables(std::uint64_t pass);
  Task<Status> load_owned_table(TableId id, std::uint64_t pass);
  Task<> run_warming(ObjectReference base_version, ObjectReference new_version);
  Task<Status> warm_new_partitions(const TableVersion& base, const TableVersion& table);
  /// Returns the row groups that this server owns of a partition, if its manifests are in memory.
  Task<Result<std::vector<Extent>>> find_owned_row_groups(const TableVersion& table,
                                                          std::size_t partition_index);
  Task<Result<std::vector<Extent>>> load_owned_row_groups(const TableVersion& table,
                                                          std::size_t partition_index);
  bool is_mostly_cached(std::span<const Extent> extents);
  Task<Status> warm_manifests(ContentView content);
  Task<Status> warm_row_groups(const TableVersion& table, std::size_t partition_index);
  Task<Status> prefetch_extents(std::vector<Extent> extents);
  Task<Status> prefetch_range(std::span<const Extent> extents);

  const Catalog& catalog_;
  ObjectCache& cache_;
  Executor executor_;
  std::atomic<std::size_t> running_count_ = 0;
  /// The calls of `prefetch_range` that read, and an event that the next one to end sets.
  std::size_t read_count_ = 0;
  std::shared_ptr<Event> read_ended_ = std::make_shared<Event>();
  /// A pass over the tables ends when the next one starts.
  std::atomic<std::uint64_t> current_pass_ = 0;
};

}  // namespace fenceline
