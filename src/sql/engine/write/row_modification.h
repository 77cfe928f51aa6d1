#pragma once

#include <memory>

#include "sql/query/query_plan.h"

namespace fenceline {

/// Applies a row change to the locked target of `plan`. `source` yields the columns of
/// `TranslatedStatement::duckdb_sql`. Returns the RETURNING list, or the rows of a locking SELECT.
Task<Result<std::unique_ptr<RowStream>>> modify_rows(const QueryPlan& plan, bool has_row_ids,
                                                     RowStream& source,
                                                     const StatementContext& context);

}  // namespace fenceline
