#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "catalog/index_progress.h"
#include "catalog/table_version.h"
#include "common/memory_budget.h"
#include "common/task.h"
#include "log/table_change.h"
#include "schema/object_identifier.h"
#include "sql/engine/catalog/partition_relations.h"
#include "sql/query/statement_context.h"
#include "sql/query/table_constraints.h"
#include "sql/query/table_name.h"

namespace fenceline {

inline constexpr Oid kCatalogSchemaOid = 11;

struct FunctionCall;
struct SystemView;

/// What the catalogs show of one table version.
struct TableSummary {
  bool has_only_partition_tables() const {
    return definition->partition_method != PartitionMethod::kNone &&
           partition_tables.size() == partition_count;
  }

  TableEntry entry;
  std::shared_ptr<const TableDefinition> definition;
  std::size_t partition_count = 0;
  std::uint64_t row_count = 0;
  std::uint64_t byte_count = 0;
  /// By the indexed column.
  std::map<ColumnId, IndexProgress> unfinished_indexes;
  /// The partitions that are tables, without their content.
  PartitionMap partition_tables;
};

/// Keeps the rows of views once they are computed. Thread-safe.
class ViewRowCache {
 public:
  Result<RowBatch> get_rows(const SystemView& view,
                            const std::function<Result<RowBatch>()>& compute_rows);

 private:
  std::mutex mutex_;
  std::map<const SystemView*, RowBatch> rows_;
};

/// An enum type or a domain.
struct CatalogType {
  UserTypePointer definition;
  Oid owner = kFirstSuperuserOid;
  std::string comment;
  std::vector<Oid> label_oids;
};

/// A CHECK constraint of a domain.
struct DomainCheck {
  const UserType* domain = nullptr;
  const CheckDefinition* check = nullptr;
};

struct CatalogConstraint : TableConstraint {
  const CatalogRelation* table = nullptr;
  const TableDefinition* definition = nullptr;
  Oid oid = 0;
};

/// The CHECK, NOT NULL and foreign key constraints that each partition of one table repeats.
struct InheritedConstraints {
  Oid get_oid(std::size_t partition_index, std::size_t index) const {
    return static_cast<Oid>(first_oid + partition_index * constraints.size() + index);
  }

  std::vector<const CatalogConstraint*> constraints;
  Oid first_oid = 0;
};

/// The part of the catalogs that changes with the rows of tables.
struct TableSummaries {
  const TableSummary& get_summary(const CatalogRelation& table) const {
    return *tables[table.summary_index];
  }

  /// In the order of their IDs.
  std::vector<std::shared_ptr<const TableSummary>> tables;
  /// For the views that have `SystemView::update_rows`.
  mutable ViewRowCache view_rows;
};

/// The schemas, users and relations that one statement sees, with their OIDs. Immutable once
/// loaded.
///
/// No OID is stored. Each is a hash of the object's identity, so it is the same on every server,
/// and changes only if an object whose hash collides with it is created or dropped.
struct CatalogObjects {
  /// Each returns null if there is no such relation, or if it is in `partitions`.
  const CatalogRelation* find_relation(Oid oid) const;
  const CatalogRelation* find_relation(const TableName& name) const;
  const CatalogRelation* find_relation(TableId id) const;
  /// These two also search `partitions`.
  std::optional<CatalogRelation> describe_relation(Oid oid) const;
  std::optional<CatalogRelation> describe_relation(const TableName& name) const;
  /// Whether its name resolves to `relation` without a schema.
  bool is_visible(const CatalogRelation& relation) const;
  /// Quoted where necessary, and qualified if `relation` is not visible.
  std::string format_name(const CatalogRelation& relation) const;
  /// Each returns null if there is no such enum type or domain. `oid` may be that of its array
  /// type.
  const UserType* find_user_type(Oid oid) const;
  const UserType* find_user_type(const TableName& name) const;
  /// Each returns an empty name if there is no such object.
  std::string_view find_schema_name(Oid oid) const;
  std::string_view find_user_name(Oid oid) const;
  /// A dropped user has the OID of the first superuser.
  Oid get_user_oid(UserId id) const;

  /// Collects them at the first call, since most statements read none. Omits those of `partitions`.
  /// Thread-safe.
  const std::map<Oid, CatalogConstraint>& get_constraints() const;
  const InheritedConstraints& get_inherited_constraints(const PartitionedTable& table) const;
  /// For a constraint of a partition table, returns that of its parent. May return null.
  const CatalogConstraint* find_constraint(Oid oid) const;

  std::map<std::string, Oid, std::less<>> schemas;
  std::map<std::string, Oid, std::less<>> users;
  std::map<UserId, std::string> user_names;
  /// Without those of `partitions`.
  std::map<QualifiedName, CatalogRelation> relations;
  /// Shared by the objects of all search paths.
  std::shared_ptr<const PartitionRelations> partitions;
  std::map<QualifiedName, CatalogType> types;
  std::map<Oid, const UserType*> types_by_oid;
  std::map<Oid, DomainCheck> domain_checks;

  /// Starts with pg_catalog.
  std::vector<std::string> search_path;
  absl::flat_hash_map<Oid, const CatalogRelation*> relations_by_oid;
  std::map<TableId, const CatalogRelation*> relations_by_id;
  /// For `RowLifetime::kDefinitions`. Shared by the objects of all search paths.
  std::shared_ptr<ViewRowCache> definition_rows;
  /// Charges `partitions` to the statement that has built them, unless they are cached.
  MemoryReservation memory{"the system catalogs"};

 private:
  void collect_inherited_constraints() const;

  mutable std::once_flag constraints_flag_;
  mutable std::map<Oid, CatalogConstraint> constraints_;
  mutable std::once_flag inheritance_flag_;
  /// Indexed like the tables of `partitions`. The map has the index for each `first_oid`.
  mutable std::vector<InheritedConstraints> inherited_constraints_;
  mutable std::map<Oid, std::size_t> inherited_oid_ranges_;
};

/// `partitions` is null, or that of an earlier result for the same definitions.
/// Errors: kOutOfMemory.
Result<std::shared_ptr<CatalogObjects>> collect_catalog_objects(
    const StatementContext& context, const TableSummaries& summaries,
    std::shared_ptr<const PartitionRelations> partitions);

/// Argument `index` is an OID, for which the result may be absent, or a name.
std::optional<CatalogRelation> resolve_relation(const FunctionCall& call, std::size_t index = 0);

}  // namespace fenceline
