#pragma once

#include <map>
#include <mutex>

#include "catalog/catalog.h"
#include "sql/query/statement_context.h"
#include "sql/query/table_name.h"

namespace fenceline {

/// Whether `definition` is a past version of a view that has another query today.
bool is_replaced_view(const TableDefinition& definition);

/// The former positions that one execution of a statement reads. Thread-safe.
///
/// Invariant: a former version reaches a statement only with the owner and the grants that its
/// table has today, so each ordinary check of privileges applies those. A dropped table has
/// neither.
class PastTables {
 public:
  /// By `TableName::as_of`. The empty clause stands for fenceline.as_of.
  using Snapshots = std::map<std::string, std::shared_ptr<const CatalogSnapshot>, std::less<>>;

  /// `snapshots` are results of `HistoryService::load_snapshot`, and `history` was taken after
  /// them.
  PastTables(Snapshots snapshots, std::shared_ptr<const HistoryState> history,
             std::shared_ptr<const SystemDefinition> system = nullptr)
      : snapshots_(std::move(snapshots)),
        history_(std::move(history)),
        system_(std::move(system)) {}

  /// The schemas and users that the system catalogs show. Null for those of today.
  const std::shared_ptr<const SystemDefinition>& get_system() const { return system_; }

  /// Returns null if `name` denotes today's table.
  const CatalogSnapshot* find_snapshot(const TableName& name) const;
  /// Returns nothing for an entry of today.
  std::optional<Lsn> find_position(const TableEntry& entry) const;

  /// As in name_resolution.h, for an entry with a position.
  std::shared_ptr<const TableVersion> find_loaded_version(const StatementContext& context,
                                                          const TableEntry& entry) const;
  /// Errors: also kInvalidParameterValue for a purged version.
  Task<Result<std::shared_ptr<const TableVersion>>> load_version(const StatementContext& context,
                                                                 const TableEntry& entry) const;

 private:
  const Snapshots snapshots_;
  const std::shared_ptr<const HistoryState> history_;
  const std::shared_ptr<const SystemDefinition> system_;
  mutable std::mutex mutex_;
  /// Also by the position of their privileges, which a wait for a lock advances.
  mutable std::map<std::pair<const TableEntry*, Lsn>, std::shared_ptr<const TableVersion>>
      versions_;
};

}  // namespace fenceline
