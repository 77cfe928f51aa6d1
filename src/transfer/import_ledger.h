#pragma once

#include "transfer/object_input.h"
#include "transfer/sql_client.h"

namespace fenceline::transfer {

/// One table's entries in `fenceline_imported_files`, an ordinary table in its schema. Immutable.
///
/// Invariant: an object has an entry exactly if its rows were committed, because one transaction
/// writes both.
///
/// Race: an attempt begins while an earlier one, whose outcome is unknown, can still commit. Both
/// insert the same primary key, so at most one of them loads the object.
class ImportLedger {
 public:
  /// Creates `fenceline_imported_files` if it is absent.
  static Result<ImportLedger> open(SqlClient& client, const std::string& quoted_table_name);

  /// Removes the objects that have an entry. Fails if one had another content then, or if the table
  /// has lost all their rows, or may have the rows of the others.
  [[nodiscard]] Status remove_imported_objects(SqlClient& client,
                                               std::vector<ObjectInput>& objects) const;
  /// Inserts the missing entries of `objects` in the open transaction, and returns their files.
  Result<std::vector<InputFile>> insert_entries(SqlClient& client,
                                                std::span<const ObjectInput> objects) const;
  /// Fails if the name now refers to another table. The open transaction must have locked it.
  [[nodiscard]] Status check_table_identity(SqlClient& client) const;

 private:
  /// Fails if this table has no entry, and another table, from which it may have its rows, has one
  /// for any of `objects`.
  [[nodiscard]] Status check_other_tables(SqlClient& client,
                                          std::span<const ObjectInput> objects) const;

  std::string quoted_name_;
  std::string quoted_table_name_;
  std::string table_oid_;
};

}  // namespace fenceline::transfer
