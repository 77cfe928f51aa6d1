#pragma once

#include "catalog/partition_names.h"
#include "sql/query/statement_context.h"
#include "sql/query/table_name.h"

/// If the name of a partition table begins with that of its parent, no snapshot lists it: each
/// prefix of the name is tried as the parent. See journal/partition-tables.md.
namespace fenceline {

/// Returns, with their schemas, the tables that `find_parent_table` would load.
std::vector<TableName> list_possible_parents(const StatementContext& context,
                                             const TableName& name);

/// Returns nothing unless `name` resolves to a partition table.
Task<Result<std::optional<TableName>>> find_parent_table(const StatementContext& context,
                                                         const TableName& name);

/// Returns the definition with which a statement uses one partition of `parent`. It has no
/// `partition_method`, and its first CHECK has the name and the bounds of the partition. It equals
/// no stored definition, so a plan with it lasts for one snapshot.
/// Errors: kSerializationFailure if the partition no longer exists.
[[nodiscard]] Result<std::shared_ptr<const TableDefinition>> define_partition_table(
    const TableVersion& parent, std::string_view name);

/// Likewise for `ONLY parent`, which selects no partition.
std::shared_ptr<const TableDefinition> define_only_parent(const TableDefinition& parent);

/// Whether `definition` is the result of one of those two functions.
inline bool selects_partition(const TableDefinition& definition) {
  return definition.partition_method == PartitionMethod::kNone &&
         definition.partition_column != ColumnId();
}

inline bool is_only_parent(const TableDefinition& definition) {
  return selects_partition(definition) && definition.checks.front().name.empty();
}

/// Whether the name of each partition of `table` resolves to that partition. Otherwise the catalogs
/// show it as an ordinary table, which holds its rows itself, also for the `ONLY` of pg_dump.
Task<Result<bool>> has_only_partition_tables(const StatementContext& context, const TableName& name,
                                             const TableVersion& table);

/// Returns `parent` with rows only in the partition that `definition` selects. Row IDs stay valid.
std::shared_ptr<const TableVersion> hide_other_partitions(const TableVersion& parent,
                                                          const TableDefinition& definition);

/// Returns the bounds as they follow FOR VALUES.
std::string format_bounds(const Partition& partition, const DataType& type,
                          const FormatOptions& options);

/// Returns the bounds as a `CheckDefinition::expression` of the partition column.
std::string make_bounds_condition(const PartitionMap& partitions, std::size_t index,
                                  const DataType& type);

}  // namespace fenceline
