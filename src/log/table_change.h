#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/object_reference.h"
#include "schema/table_definition.h"

namespace fenceline {

/// What the log records about one table: enough to resolve names without reading an object.
struct TableEntry {
  TableId id;
  QualifiedName name;
  /// The names of its indexes and primary key, which share the namespace of tables.
  std::vector<std::string> index_names;
  DefinitionVersion definition_version;
  /// The table version object. Changes with the rows too.
  ObjectReference version;
  /// The relations that its definition depends on, such as the tables of a view.
  std::vector<TableId> referenced_tables;

  friend bool operator==(const TableEntry&, const TableEntry&) = default;
};

struct TableChange {
  TableId id;
  /// The version object that must be current at the commit. Absent for CREATE TABLE.
  std::optional<ObjectReference> base_version;
  /// Absent for DROP TABLE.
  std::optional<TableEntry> new_entry;

  friend bool operator==(const TableChange&, const TableChange&) = default;
};

/// An object that no table references once its transaction commits.
struct Garbage {
  ObjectReference object;
  /// Everything reachable from `object` is garbage too. Dropping a partition or a table thereby
  /// costs the same at any size.
  bool is_recursive = false;

  friend bool operator==(const Garbage&, const Garbage&) = default;
};

}  // namespace fenceline
