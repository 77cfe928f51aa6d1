#pragma once

#include "transaction/transaction.h"

namespace fenceline {

/// Opens the newest version of the table `entry` for a kStorageLayout change of `partition_names`.
/// It awaits DDL and the owner of one of these partitions, but no holder of keys, and leaves those
/// unlocked that are then busy. Returns nothing if `entry` no longer names the same table.
Task<Result<std::optional<TableState>>> open_table_for_steps(
    Transaction& transaction, const TableEntry& entry, std::vector<std::string> partition_names);

/// Whether `open_table_for_steps` has locked the partition `name`.
bool holds_partition_lock(Transaction& transaction, const TableEntry& entry, std::string name);

}  // namespace fenceline
