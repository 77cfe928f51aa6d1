#pragma once

#include "sql/ddl/ddl_execution.h"

/// A partition has no CHECK of its own. A dump gives it one before ATTACH if it is newer than its
/// table's NOT VALID constraint, which follows only after the rows. In a restore, the table
/// therefore takes such a CHECK as a *bounded* one, which applies within the partition's bounds:
///
///     CASE WHEN bounds THEN false ... ELSE true END OR (condition)
namespace fenceline::ddl {

/// Gives `parent` the constraints of `table` as bounded ones, and removes them from `checks`, which
/// are those that `parent` lacks. `index` is the partition that `table` becomes. Only a restore
/// creates one, and the default partition, whose bounds change, gets none.
Task<Status> add_bounded_checks(Environment& environment, TableEditor& parent, std::size_t index,
                                const TableDefinition& table, std::vector<CheckDefinition>& checks);

/// Returns the constraints of the partition `index` as a table. Of the bounded ones it has only
/// its own, without their bounds.
Task<Result<std::vector<CheckDefinition>>> list_detached_checks(Environment& environment,
                                                                const TableEditor& parent,
                                                                std::size_t index);

/// In a restore, drops the bounded constraint with the name and the condition of `check`.
void drop_bounded_check(const Environment& environment, TableEditor& table,
                        const CheckDefinition& check);

}  // namespace fenceline::ddl
