#pragma once

#include "catalog/catalog.h"

namespace fenceline {

/// Loads, with spare store quota, the table versions that this replica owns in the pool, so that
/// the first lookup in a table needs no further request. See journal/warming.md. Thread-safe.
class TableLoader {
 public:
  TableLoader(const Catalog& catalog, ObjectCache& cache, Executor executor)
      : catalog_(catalog), cache_(cache), executor_(std::move(executor)) {}

  /// Returns at once. Call it when the members of the pool have changed.
  void start_loading_tables();

 private:
  Task<> load_tables(std::uint64_t pass);
  Task<Status> load_owned_table(TableId id, std::uint64_t pass);

  const Catalog& catalog_;
  ObjectCache& cache_;
  Executor executor_;
  /// A pass over the tables ends when the next one starts.
  std::atomic<std::uint64_t> current_pass_ = 0;
};

}  // namespace fenceline
