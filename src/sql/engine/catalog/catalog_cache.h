#pragma once

#include <memory>
#include <mutex>

#include "sql/engine/catalog/catalog_objects.h"

namespace fenceline {

/// Keeps the catalog objects of the last statement that saw only committed tables, because a client
/// describes one table with many statements. After a commit, only the changed tables are loaded,
/// and the objects are rebuilt only if a definition has changed. Thread-safe.
class CatalogCache {
 public:
  struct Entry {
    /// Compared by identity, because a snapshot of `make_catalog_context` has no LSN of its own.
    std::weak_ptr<const CatalogSnapshot> snapshot;
    std::shared_ptr<const SystemDefinition> system;
    std::vector<std::string> search_schemas;
    std::shared_ptr<const TableSummaries> summaries = std::make_shared<TableSummaries>();
    std::shared_ptr<const CatalogObjects> objects;
  };

  /// Computes on `executor`.
  Task<Result<std::shared_ptr<const Entry>>> load_entry(const StatementContext& context,
                                                        Executor executor);

 private:
  std::mutex mutex_;
  std::shared_ptr<const Entry> entry_;
};

}  // namespace fenceline
