#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "catalog/table_version.h"
#include "common/task.h"
#include "log/table_change.h"
#include "schema/object_identifier.h"
#include "sql/query/statement_context.h"
#include "sql/query/table_name.h"

namespace fenceline {

inline constexpr Oid kCatalogSchemaOid = 11;
inline constexpr Oid kFirstSuperuserOid = 10;

/// PostgreSQL's `relkind`. A partitioned table is a kTable: its partitions are not relations.
enum class RelationKind : char { kTable = 'r', kIndex = 'i', kView = 'v' };

struct CatalogRelation {
  Oid oid = 0;
  QualifiedName name;
  RelationKind kind = RelationKind::kTable;
  Oid owner = kFirstSuperuserOid;
  /// The `attnum` of each is its index plus 1.
  std::vector<ColumnDefinition> columns;

  /// Tables only.
  TableEntry entry;
  std::shared_ptr<const TableVersion> version;

  /// Indexes only. `key` has the `attnum` in the table of each column.
  Oid table = 0;
  std::vector<int> key;
  /// The constraint of a primary key has the same OID as its index.
  bool is_primary_key = false;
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
  /// Whether its name resolves to `relation` without a schema.
  bool is_visible(const CatalogRelation& relation) const;
  /// Quoted where necessary, and qualified if `relation` is not visible.
  std::string format_name(const CatalogRelation& relation) const;
  /// Each returns an empty name if there is no such object.
  std::string_view find_schema_name(Oid oid) const;
  std::string_view find_user_name(Oid oid) const;

  std::map<std::string, Oid, std::less<>> schemas;
  std::map<std::string, Oid, std::less<>> users;
  std::map<UserId, std::string> user_names;
  std::map<QualifiedName, CatalogRelation> relations;
  /// Starts with pg_catalog.
  std::vector<std::string> search_path;
  absl::flat_hash_map<Oid, const CatalogRelation*> relations_by_oid;
};

/// Loads the version of every table.
Task<Result<std::shared_ptr<const CatalogObjects>>> load_catalog_objects(
    const StatementContext& context);

/// Returns the row count and byte count of all partitions.
PartitionContent sum_partitions(const TableVersion& version);

}  // namespace fenceline
