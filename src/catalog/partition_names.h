#pragma once

#include "catalog/table_version.h"

/// A *partition table* is a partition that statements can name as a table. It becomes one only
/// under the lock of its name, and while no relation and no other partition table has that name.
namespace fenceline {

bool is_partition_table(std::string_view parent_name, const TableDefinition& parent,
                        const PartitionView& partition);

/// Whether `parent` has a partition table with `name`.
bool has_partition_table(std::string_view parent_name, const TableDefinition& parent,
                         const PartitionMap& partitions, std::string_view name);

}  // namespace fenceline
