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

/// `rows` has every column of `table`. Errors: kNotNullViolation.
[[nodiscard]] Status check_not_null(std::string_view table_name, const TableDefinition& table,
                                    const RowBatch& rows);

}  // namespace fenceline
