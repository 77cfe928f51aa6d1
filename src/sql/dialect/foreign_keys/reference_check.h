#pragma once

#include "catalog/scan_constraint.h"
#include "sql/dialect/foreign_keys/reference_event.h"
#include "sql/query/statement_context.h"

/// Invariant: at every log position, the referenced table has each value of a validated foreign
/// key.
///
/// The race: one transaction adds a reference while another removes its key. So the first locks the
/// referenced row FOR KEY SHARE until its commit is decided. The second has that row's exclusive
/// lock before it searches the newest state of the referencing table, at every isolation level.
/// See journal/foreign-keys.md.
namespace fenceline {

inline constexpr RelationLock kReferenceLock{LockMode::kRowShare, true};

/// Returns `context` without the snapshot of REPEATABLE READ, and without past tables.
StatementContext make_newest_context(StatementContext context);

struct TableReference {
  TableId referencing_table;
  ForeignKeyDefinition foreign_key;
};

/// Returns the foreign keys that refer to `table`, which must be locked.
Task<Result<std::vector<TableReference>>> list_references(const StatementContext& context,
                                                          TableId table);

/// The searches for one foreign key. They lock both tables, need no privilege, and may run only
/// between statements. Errors: kForeignKeyViolation; those of lock waits.
class ReferenceCheck {
 public:
  ReferenceCheck(StatementContext context, TableId referencing_table, ForeignKeyDefinition key);

  /// `may_be_outdated` is true if the new rows may have been changed again.
  Task<Status> check_new_references(const ReferenceEvent& event, bool may_be_outdated);
  /// Fails if a row refers to one of `keys`. Unless `action` is kRestrict, exempts those that the
  /// referenced table has again. Errors: kRestrictViolation too.
  Task<Status> check_removed_keys(const KeySet& keys, ReferentialAction action);
  /// Checks the rows of `table`, a part of the referencing table, that satisfy `constraints`.
  Task<Status> validate_rows(std::shared_ptr<const TableVersion> table,
                             ScanConstraints constraints);
  /// Returns the newest rows of the referencing table, with the transaction's own changes.
  Task<Result<TableState>> read_referencing_table();

 private:
  /// Locks the referenced rows. Returns those of `keys` that have none.
  Task<Result<std::vector<EncodedKey>>> lock_referenced_rows(std::vector<EncodedKey> keys);
  /// Returns one of `keys` that a row refers to. `locks_row` awaits a transaction that deletes that
  /// row.
  Task<Result<std::optional<EncodedKey>>> find_reference(std::span<const EncodedKey> keys,
                                                         bool locks_row);
  Task<Status> check_keys_exist(const KeySet& keys, bool may_be_outdated);
  Task<Status> check_full_match(std::shared_ptr<const TableVersion> table);

  /// `table` is open.
  const TableState& get_state(TableId table) const;
  /// Such as "Key (id)=(7)", or only "Key" if the user may not read `table`.
  std::string describe_key(TableId table, const std::vector<ColumnId>& columns,
                           const EncodedKey& key) const;
  std::unexpected<Error> make_missing_key_error(std::string detail) const;
  std::unexpected<Error> add_constraint_subject(Error error) const;

  StatementContext context_;
  /// Its snapshot keeps the blocks of the referencing table from being collected.
  StatementContext newest_context_ = make_newest_context(context_);
  Transaction& transaction_;
  const TableId referencing_table_;
  const ForeignKeyDefinition key_;
};

}  // namespace fenceline
