#pragma once

#include <map>

#include "catalog/table_scan.h"
#include "transaction/row_buffer.h"
#include "transaction/transaction.h"

/// Invariant: pending rows add no duplicate to a unique index, whichever version they are applied
/// to.
///
/// The race: two transactions give one value to rows with different primary keys. So each locks the
/// values that its rows gain or lose, and only then searches the newest version for them.
namespace fenceline {

struct KeyChange {
  /// Indexes in the statement's deleted rows and in its new rows.
  std::optional<std::size_t> old_row;
  std::optional<std::size_t> new_row;
  bool changes_unique_value = false;
};

using KeyChanges = std::map<RowKey, KeyChange>;

/// The values of unique indexes that one statement changes under key locks.
class UniqueChanges {
 public:
  UniqueChanges(Transaction& transaction, const TableState& table, KeyChanges& changes)
      : transaction_(transaction), table_(table), changes_(changes) {}

  /// Sets `changes_unique_value`, and determines the locks.
  Task<Status> compare_rows(std::span<const RowId> deleted_rows, const RowBuffer& new_rows);
  std::span<const LockTarget> get_locks() const { return locks_; }
  /// The transaction has those locks. Errors: kUniqueViolation.
  Task<Status> check_new_values();

 private:
  struct IndexChanges {
    const IndexDefinition* index = nullptr;
    /// Sorted.
    std::vector<EncodedKey> gained_values;
    /// The number of rows with each value of the new rows.
    std::map<EncodedKey, std::size_t> row_counts;
    /// Whether the transaction had locked one of `gained_values` before, so a pending row may have
    /// it.
    bool may_be_pending = false;
  };

  Task<Status> compare_values(const IndexDefinition& index, std::span<const RowId> deleted_rows,
                              const RowBuffer& new_rows);
  Task<Status> count_other_rows(IndexChanges& values) const;

  Transaction& transaction_;
  const TableState& table_;
  KeyChanges& changes_;
  std::vector<IndexChanges> indexes_;
  std::vector<LockTarget> locks_;
};

}  // namespace fenceline
