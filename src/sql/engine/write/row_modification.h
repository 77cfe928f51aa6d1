#pragma once

#include <memory>

#include "sql/query/query_plan.h"

namespace fenceline {

/// Applies an INSERT, UPDATE or DELETE to the locked target of `plan`. `source` yields the row ID
/// (if `has_row_ids`), the new row (unless it is a DELETE) and the RETURNING list, which this
/// returns.
Task<Result<std::unique_ptr<RowStream>>> modify_rows(const QueryPlan& plan, bool has_row_ids,
                                                     RowStream& source,
                                                     const StatementContext& context);

}  // namespace fenceline
