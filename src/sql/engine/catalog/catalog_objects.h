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
#include "common/task.h"
#include "log/table_change.h"
#include "schema/object_identifier.h"
#include "sql/query/statement_context.h"
#include "sql/query/table_constraints.h"
#include "sql/query/table_name.h"

namespace fenceline {

inline constexpr Oid kCatalogSchemaOid = 11;
inline constexpr Oid kFirstSuperuserOid = 10;

/// PostgreSQL's `relkind`. pg_class shows 'p' for a kTable with partition tables.
enum class RelationKind : char { kTable = 'r', kIndex = 'i', kView = 'v', kSequence = 'S' };

struct FunctionCall;
struct SystemView;

struct PartitionSummary {
  std::string name;
  /// The FOR VALUES clause.
  std::string bound;
  /// See `make_bounds_condition`.
  std::string condition;

  friend bool operator==(const PartitionSummary&, const PartitionSummary&) = default;
};

/// What the catalogs show of one table version.
struct TableSummary {
  TableEntry entry;
  std::shared_ptr<const TableDefinition> definition;
  std::size_t partition_count = 0;
  std::uint64_t row_count = 0;
  std::uint64_t byte_count = 0;
  /// By the indexed column.
  std::map<ColumnId, IndexProgress> unfinished_indexes;
  std::vector<PartitionSummary> partition_tables;
};

/// Keeps the rows of views once they are computed. Thread-safe.
class ViewRowCache {
 public:
  RowBatch get_rows(const SystemView& view, const std::function<RowBatch()>& compute_rows);

 private:
  std::mutex mutex_;
  std::map<const SystemView*, RowBatch> rows_;
};

struct CatalogRelation {
  Oid oid = 0;
  QualifiedName name;
  RelationKind kind = RelationKind::kTable;
  Oid owner = kFirstSuperuserOid;
  /// The `attnum` of each is its index plus 1.
  std::vector<ColumnDefinition> columns;

  /// Null unless this is a table, a sequence or a stored view.
  std::shared_ptr<const TableDefinition> definition;
  /// Tables only. Its index in `TableSummaries::tables`.
  std::size_t summary_index = 0;

  /// For an index, or a sequence that a column owns. `key` has the `attnum` in the table of each
  /// column.
  Oid table = 0;
  std::vector<int> key;
  /// The constraint of a key has the same OID as its index.
  bool is_primary_key = false;
  bool is_unique = false;
  /// False while a partition lacks the index.
  bool is_valid = true;
  /// Only for a partition table, which has no `definition`, and for its indexes.
  Oid parent = 0;
  PartitionSummary partition;
  std::string comment;
  /// For a table and its indexes: whether partition tables hold all its rows.
  bool has_partitions = false;
  /// For an index. The other `columns` are those of INCLUDE.
  std::size_t key_column_count = 0;
  /// The defaults of `columns` have consecutive OIDs.
  Oid first_default_oid = 0;
};

/// An enum type or a domain.
struct CatalogType {
  const UserType* definition = nullptr;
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
  /// That of `table`, or of its parent.
  const TableDefinition* definition = nullptr;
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
  /// Each returns null if there is no such relation.
  const CatalogRelation* find_relation(Oid oid) const;
  const CatalogRelation* find_relation(const TableName& name) const;
  const CatalogRelation* find_relation(TableId id) const;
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

  /// Collects them at the first call, since most statements read none. Thread-safe.
  const std::map<Oid, CatalogConstraint>& get_constraints() const;

  std::map<std::string, Oid, std::less<>> schemas;
  std::map<std::string, Oid, std::less<>> users;
  std::map<UserId, std::string> user_names;
  std::map<QualifiedName, CatalogRelation> relations;
  std::map<QualifiedName, CatalogType> types;
  std::map<Oid, const UserType*> types_by_oid;
  std::map<Oid, DomainCheck> domain_checks;

  /// Starts with pg_catalog.
  std::vector<std::string> search_path;
  absl::flat_hash_map<Oid, const CatalogRelation*> relations_by_oid;
  std::map<TableId, const CatalogRelation*> relations_by_id;
  /// For `RowLifetime::kDefinitions`. Shared by the objects of all search paths.
  std::shared_ptr<ViewRowCache> definition_rows;

 private:
  mutable std::once_flag constraints_flag_;
  mutable std::map<Oid, CatalogConstraint> constraints_;
};

std::shared_ptr<CatalogObjects> collect_catalog_objects(const StatementContext& context,
                                                        const TableSummaries& summaries);

/// Argument `index` is an OID, for which the result may be null, or a name.
const CatalogRelation* resolve_relation(const FunctionCall& call, std::size_t index = 0);

}  // namespace fenceline
