#pragma once

#include <map>
#include <set>

#include "transfer/import_target.h"
#include "transfer/object_input.h"

namespace fenceline::transfer {

/// One table's entries in `fenceline_imported_files`, an ordinary table in its schema. The const
/// functions are thread-safe.
///
/// Invariant: an object has an entry exactly if its rows were committed, because one transaction
/// writes both.
///
/// Race: an attempt begins while an earlier one, whose outcome is unknown, can still commit. Both
/// insert the same primary key, so at most one of them loads the object.
///
/// Entries stay when rows move to another table, and an OID can pass to another table. An object
/// that has only a *foreign* entry therefore loads only with a proof that this table lacks its
/// rows.
///
/// Users delete a table's entries to load its files again. Each entry therefore has an *archived*
/// copy, which only other tables heed. Its `table_oid` is its time in negative microseconds, its
/// `url` begins with '#', and its `table_identity` is the table's OID, identity and name.
class ImportLedger {
 public:
  /// Creates `fenceline_imported_files` if it is absent.
  static Result<ImportLedger> open(SqlClient& client, const std::string& quoted_table_name);

  const ImportTarget& get_target() const { return target_; }

  /// Removes the objects that have an entry. Fails if one had another content then, or if the table
  /// has lost all their rows, or may have the rows of the others. No transaction may be open.
  [[nodiscard]] Status remove_imported_objects(SqlClient& client,
                                               std::vector<ObjectInput>& objects);
  /// Moves the objects that must load in the first transaction to the front, and returns their
  /// number. They have a foreign entry, and no history can tell this table's batches from other
  /// commits, so only a table without any other rows is known to lack theirs.
  Result<std::size_t> select_initial_objects(SqlClient& client,
                                             std::vector<ObjectInput>& objects) const;
  /// Inserts the missing entries of `objects` in the open transaction, and returns their objects.
  /// Fails if another entry has another entity tag.
  Result<std::vector<ObjectInput>> insert_entries(SqlClient& client,
                                                  std::span<const ObjectInput> objects) const;
  /// Follows the load of `objects`, the result of `insert_entries`.
  /// Gives the transaction a name in `fenceline.history` that refers to those entries.
  [[nodiscard]] Status finish_batch(SqlClient& client, std::span<const ObjectInput> objects) const;
  /// Records, in the open transaction, that `objects` replace the rows of a partition.
  [[nodiscard]] Status replace_entries(SqlClient& client,
                                       std::span<const ObjectInput> objects) const;
  /// Fails if the name now refers to another table. The open transaction must have locked it.
  [[nodiscard]] Status check_table_identity(SqlClient& client) const;
  /// Fails if the table can have received the rows of `objects` from another one since `open`.
  /// Follows `finish_batch`. The open transaction has loaded `row_count` rows.
  [[nodiscard]] Status check_moved_rows(SqlClient& client, std::span<const ObjectInput> objects,
                                        std::uint64_t row_count) const;

 private:
  struct ForeignEntry {
    std::string url;
    /// The SQL condition of the entries of its table.
    std::string table_condition;
    /// The text of a timestamptz, and its value.
    std::string imported_at;
    std::int64_t microseconds = 0;
    std::string quoted_ledger_name;
    bool is_archived = false;
    /// Equal for entries between whose URLs the ledger has none of another object.
    std::size_t range_index = 0;
  };

  [[nodiscard]] Status prepare_table(SqlClient& client);
  /// An import into a partition writes a pair of entries, and the parent's has the partition's OID
  /// after its identity. A user who deletes one of them means both.
  [[nodiscard]] Status delete_unpaired_entries(SqlClient& client) const;
  /// Returns the entity tag of each URL that has an entry with `condition`.
  Result<std::map<std::string, std::string>> fetch_entity_tags(SqlClient& client,
                                                               const std::string& condition) const;
  /// Returns the URLs of the rows that the statement has written.
  Result<std::set<std::string>> write_entries(SqlClient& client,
                                              std::span<const ObjectInput> objects,
                                              bool is_for_parent,
                                              std::string_view conflict_action) const;
  /// As `insert_entries`, for as many objects as one statement can take.
  Result<std::vector<ObjectInput>> insert_entry_chunk(SqlClient& client,
                                                      std::span<const ObjectInput> objects) const;
  [[nodiscard]] Status archive_entries(SqlClient& client,
                                       std::span<const ObjectInput> objects) const;
  /// Fails if an entry that the table has inherited with its OID has the key of one of `objects`.
  [[nodiscard]] Status check_inherited_entries(SqlClient& client,
                                               std::span<const ObjectInput> objects) const;
  /// An entry of release 3 or of another database has only the table's OID, and at best its name.
  /// Fails if the table was created or emptied after such entries, or if a later one had its name.
  [[nodiscard]] Status check_uncertain_entries(SqlClient& client) const;
  /// Fails if one of `urls` was imported into a partition that only had the name of the target.
  /// The user's confirmation appends the LSN of that partition's removal to `table_identity`.
  [[nodiscard]] Status check_former_partition(SqlClient& client,
                                              const std::set<std::string>& urls) const;
  /// Searches every ledger that the user may read. Omits the entries that are older than the
  /// table's entry with an empty URL. The oldest comes first.
  Result<std::vector<ForeignEntry>> fetch_foreign_entries(
      SqlClient& client, std::span<const ObjectInput> objects) const;
  /// The same without those of a partition's parent, which `insert_entries` writes.
  Result<std::vector<ForeignEntry>> fetch_moved_entries(SqlClient& client,
                                                        std::span<const ObjectInput> objects) const;
  /// Returns the SQL condition of the entries in `quoted_ledger_name` that belong to another table.
  std::string make_foreign_condition(const std::string& quoted_ledger_name, bool is_archived) const;
  /// Whether the history proves that only this table's own batches gave it rows from `since` on.
  Result<bool> has_only_own_batches(SqlClient& client, const std::string& since) const;
  std::unexpected<Error> make_foreign_entry_error(std::span<const ForeignEntry> entries) const;
  std::unexpected<Error> make_change_error(std::string_view url) const;

  ImportTarget target_;
  std::string quoted_name_;
  /// False for a ledger of release 3, until its owner imports.
  bool has_identity_columns_ = false;
  /// The SQL conditions of this table's entries, and of other tables' entries with its OID.
  std::string own_condition_;
  std::string inherited_condition_;
  /// For a partition: the entries of its parent that `remove_imported_objects` has seen.
  std::map<std::string, std::string> parent_entity_tags_;
};

}  // namespace fenceline::transfer
