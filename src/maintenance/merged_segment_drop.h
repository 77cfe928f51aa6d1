#pragma once

#include "transaction/transaction.h"

/// A merged segment keeps the keys of rows that have left its table, so an erasure drops it. The
/// index job then merges the present segments again.
namespace fenceline {

/// `table` is exclusive.
Task<Status> drop_merged_segments(Transaction& transaction, const TableState& table);

/// Does so in a transaction of its own. Errors: kLockNotAvailable; those of a commit.
Task<Status> commit_merged_segment_drop(TransactionManager& transactions, TableEntry entry);

}  // namespace fenceline
