#pragma once

#include "catalog/table_version.h"
#include "sql/query/query_plan.h"

namespace fenceline {

/// ON CONFLICT DO NOTHING for a table with several keys. Whether a row conflicts then depends on
/// which earlier rows were inserted, and no join can express that. The rows of `source` begin with
/// the columns of `target`, whose rows `table` has. `target` and `context` outlive the result.
std::unique_ptr<RowStream> skip_conflicting_rows(std::unique_ptr<RowStream> source,
                                                 const TableDependency& target,
                                                 std::shared_ptr<const TableVersion> table,
                                                 const StatementContext& context);

}  // namespace fenceline
