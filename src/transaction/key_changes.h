#pragma once

#include "transaction/row_buffer.h"
#include "transaction/row_search.h"
#include "transaction/transaction.h"

namespace fenceline {

/// The stored rows of a statement, by their IDs.
struct FoundRows {
  std::vector<RowId> deleted_rows;
  /// For each deleted row, the index of the new row that is its update, if there is one.
  std::vector<std::optional<std::size_t>> replacements;
  /// These are only locked FOR NO KEY UPDATE.
  std::vector<RowId> locked_rows;
};

/// Locks the keys of one statement's changes, checks that the new ones are unique, and adds them to
/// the pending rows of `table`. `found_rows` are in `table.version`. `reads_table` is false if the
/// statement does not depend on the table's rows. Errors: kUniqueViolation; those of `RowLocker`.
Task<Status> change_rows_by_key(Transaction& transaction, const TableState& table,
                                const FoundRows& found_rows, const RowBuffer& new_rows,
                                bool reads_table);

}  // namespace fenceline
