#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "catalog/catalog_snapshot.h"
#include "catalog/table_version.h"

namespace fenceline {

/// A table as one transaction sees it.
struct TableState {
  /// `entry.version` names the version that the transaction started from.
  TableEntry entry;
  std::shared_ptr<const TableVersion> version;
};

/// A table that a transaction has locked or created.
struct OpenTable {
  bool is_changed() const {
    return (base ? base->version : nullptr) != (current ? current->version : nullptr);
  }

  /// Absent for a table that the transaction created.
  std::optional<TableState> base;
  /// Absent for a table that it dropped.
  std::optional<TableState> current;
};

/// The open tables of one transaction, which replace their committed versions in its statements.
/// Performs no I/O. Versions are immutable, so a copy of this is a savepoint.
class WriteSet {
 public:
  const std::map<TableId, OpenTable>& get_tables() const { return tables_; }
  bool is_open(TableId table) const { return tables_.contains(table); }

  /// Like `CatalogSnapshot::find_relation`, with the changes applied.
  const TableEntry* find_relation(const CatalogSnapshot& snapshot, const QualifiedName& name) const;
  /// Like `CatalogSnapshot::list_tables`, with the changes applied.
  std::vector<const TableEntry*> list_tables(const CatalogSnapshot& snapshot) const;
  /// Returns null unless the table is open and not dropped.
  std::shared_ptr<const TableVersion> find_version(TableId table) const;

  /// Whether the transaction has created, altered or dropped the table.
  bool has_changed_definition(TableId table) const;
  /// The same, except for changes that keep its name and columns.
  bool has_changed_name_or_columns(TableId table) const;

  /// Adds a table that is not open.
  void open_table(TableState base);
  /// Replaces an open table, creates a new one or, without `state`, drops it.
  void set_state(TableId table, std::optional<TableState> state);

 private:
  std::map<TableId, OpenTable> tables_;
  /// The current names of `tables_`, and of their indexes.
  std::map<QualifiedName, TableId> names_;
};

}  // namespace fenceline
