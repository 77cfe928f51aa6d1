#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "schema/object_identifier.h"
#include "schema/table_definition.h"

namespace fenceline {

inline constexpr Oid kFirstSuperuserOid = 10;

/// PostgreSQL's `relkind`. pg_class shows 'p' for a kTable with partition tables.
enum class RelationKind : char { kTable = 'r', kIndex = 'i', kView = 'v', kSequence = 'S' };

struct CatalogRelation {
  void set_columns(std::vector<ColumnDefinition> new_columns) {
    own_columns = std::make_shared<const std::vector<ColumnDefinition>>(std::move(new_columns));
    columns = *own_columns;
  }

  Oid oid = 0;
  QualifiedName name;
  RelationKind kind = RelationKind::kTable;
  Oid owner = kFirstSuperuserOid;
  /// Those of `definition`, of `own_columns`, or of the parent with its comments. The `attnum` of
  /// each is its index plus 1.
  std::span<const ColumnDefinition> columns;

  /// Null unless this is a table, a sequence or a stored view.
  std::shared_ptr<const TableDefinition> definition;
  /// Tables only. Its index in `TableSummaries::tables`.
  std::size_t summary_index = 0;
  std::shared_ptr<const std::vector<ColumnDefinition>> own_columns;

  /// For an index, or a sequence that a column owns. `key` has the `attnum` in the table of each
  /// column.
  Oid table = 0;
  std::vector<int> key;
  /// The constraint of a key has the same OID as its index.
  bool is_primary_key = false;
  bool is_constraint = false;
  bool is_unique = false;
  /// False while a partition lacks the index.
  bool is_valid = true;
  /// Only for a partition table, which has no `definition`, and for its indexes.
  Oid parent = 0;
  std::string comment;
  /// For a table and its indexes: whether partition tables hold all its rows.
  bool has_partitions = false;
  /// For an index. The other `columns` are those of INCLUDE.
  std::size_t key_column_count = 0;
  /// The defaults of `columns` have consecutive OIDs.
  Oid first_default_oid = 0;
};

/// Returns the first OID from the hash of `identity` on for which `accept` returns true.
Oid choose_oid(std::string_view identity, absl::FunctionRef<bool(Oid)> accept);

}  // namespace fenceline
