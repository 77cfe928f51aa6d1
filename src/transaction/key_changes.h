#pragma once

#include "transaction/row_buffer.h"
#include "transaction/row_search.h"
#include "transaction/transaction.h"

namespace fenceline {

/// Locks the keys of one statement's changes, checks that the new ones are unique, and adds them to
/// the pending rows of `table`. `deleted_rows` are IDs in `table.version`, and the rows that
/// replace them are in the same order in `new_rows`. `reads_table` is false if the statement does
/// not depend on the table's rows. Errors: kUniqueViolation; those of `RowLocker`.
Task<Status> change_rows_by_key(Transaction& transaction, const TableState& table,
                                std::span<const RowId> deleted_rows, const RowBuffer& new_rows,
                                bool reads_table);

}  // namespace fenceline
