#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "catalog/catalog_snapshot.h"
#include "catalog/table_version.h"
#include "transaction/pending_rows.h"
#include "transaction/write_history.h"

namespace fenceline {

/// A table as one transaction sees it.
struct TableState {
  /// `entry.version` names the version that the transaction started from.
  TableEntry entry;
  std::shared_ptr<const TableVersion> version;
};

/// A table whose other rows other transactions can change. Its definition and its list of
/// partitions are constant.
struct SharedTable {
  /// Of `OpenTable::base`.
  ReadPosition position;
  /// The contents of the partitions that the transaction has locked and written, by index.
  std::map<std::uint32_t, std::shared_ptr<const PartitionContent>> partitions;
  /// Whether an UPDATE has changed the primary key of a pending row.
  bool has_changed_keys = false;
};

/// A table that a transaction has locked or created.
struct OpenTable {
  bool is_changed() const;
  bool owns_partition(std::uint32_t index) const {
    return !shared || shared->partitions.contains(index);
  }

  /// Absent for a table that the transaction created.
  std::optional<TableState> base;
  /// Absent for a table that it dropped.
  std::optional<TableState> current;
  /// If it is present, `base` and `current` are only what the last statement has read; see
  /// `TableAccess::update_view`. Otherwise `current` lacks the pending rows.
  std::optional<SharedTable> shared;
  PendingRows pending_rows;
};

/// The open tables of one transaction, which replace their committed versions in its statements.
/// Performs no I/O. Versions are immutable, so a copy of this is a savepoint.
class WriteSet {
 public:
  const std::map<TableId, OpenTable>& get_tables() const { return tables_; }
  bool is_open(TableId table) const { return tables_.contains(table); }
  /// The reference is valid until a rollback.
  const OpenTable& get_table(TableId table) const { return tables_.at(table); }
  bool is_shared(TableId table) const { return is_open(table) && get_table(table).shared; }
  bool is_exclusive(TableId table) const { return is_open(table) && !get_table(table).shared; }
  /// The tables that have pending rows.
  const std::set<TableId>& get_pending_tables() const { return pending_tables_; }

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

  /// The memory of the definitions and partition maps that the transaction has made.
  std::size_t get_changed_size() const { return changed_size_; }
  /// The part of `get_changed_size` which `earlier`, a former state of this write set, does not
  /// share.
  std::size_t measure_changes_since(const WriteSet& earlier) const;

  /// Makes a table exclusive that is not. A shared one loses its changes.
  void open_table(TableState base);
  /// Adds a table that is not open.
  void open_shared_table(TableState base);
  /// Replaces an exclusive table, creates a new one or, without `state`, drops it.
  void set_state(TableId table, std::optional<TableState> state);

  /// These two are for a shared table.
  void set_view(TableState base, ReadPosition position, std::shared_ptr<const TableVersion> view);
  void set_partition(TableId table, std::uint32_t index, PartitionContent content);

  /// See `PendingRows::add_rows` and `SharedTable::has_changed_keys`.
  void add_pending_rows(TableId table, PendingRowList rows, bool changes_keys);
  /// Removes and returns the pending rows of the partitions that the transaction owns.
  PendingRowList take_owned_rows(TableId table);

 private:
  std::map<TableId, OpenTable> tables_;
  /// The current names of `tables_`, and of their indexes.
  std::map<QualifiedName, TableId> names_;
  std::set<TableId> pending_tables_;
  /// The terms of `changed_size_`.
  std::map<TableId, std::size_t> changed_sizes_;
  std::size_t changed_size_ = 0;
};

}  // namespace fenceline
