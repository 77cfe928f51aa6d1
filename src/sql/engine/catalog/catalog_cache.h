#pragma once

#include <memory>
#include <mutex>

#include "sql/engine/catalog/catalog_objects.h"

namespace fenceline {

/// Keeps the catalog objects of the last statement that saw only committed tables, because a client
/// describes one table with many statements. After a commit, only the changed tables are loaded.
/// Thread-safe.
class CatalogCache {
 public:
  /// Computes on `executor`.
  Task<Result<std::shared_ptr<const CatalogObjects>>> load_objects(const StatementContext& context,
                                                                   Executor executor);

 private:
  struct Entry;

  std::mutex mutex_;
  std::shared_ptr<const Entry> entry_;
};

}  // namespace fenceline
