#pragma once

#include "catalog/table_version.h"

namespace fenceline {

/// Checks that the rows of `source` can become a partition of `target`, and the reverse: the
/// columns and the primary key match by position. Errors: kDatatypeMismatch, naming `operation`.
[[nodiscard]] Status check_same_columns(const TableDefinition& target,
                                        const TableDefinition& source, std::string_view operation);

/// Checks that each value of `column` in `content` lies in `partition`. Reads only the blocks whose
/// summaries do not prove that. Errors: kCheckViolation.
Task<Status> check_partition_bounds(CacheReader cache, const TableDefinition& definition,
                                    const PartitionContent& content, ColumnId column,
                                    const Partition& partition);

/// Checks that no other partition of `partitions` accepts a value of `column` in `content`, as
/// their DEFAULT partition requires. Errors: kCheckViolation.
Task<Status> check_default_partition(CacheReader cache, const TableDefinition& definition,
                                     const PartitionContent& content, ColumnId column,
                                     const PartitionMap& partitions);

/// Whether each stored value of `source` is, unchanged, the same value of `target`.
bool is_stored_alike(const DataType& source, const DataType& target);

/// `rows` has every column of `table`. Errors: kNotNullViolation.
[[nodiscard]] Status check_not_null(std::string_view table_name, const TableDefinition& table,
                                    const RowBatch& rows);

/// Errors: kFeatureNotSupported.
[[nodiscard]] Status check_column_type(const ColumnDefinition& column);
/// Checks that an index, a key or a partition key can have `column`. Errors: kFeatureNotSupported.
[[nodiscard]] Status check_key_type(const ColumnDefinition& column, bool needs_order = false);

}  // namespace fenceline
