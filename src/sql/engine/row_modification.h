#pragma once

#include <memory>

#include "sql/query/query_plan.h"
#include "transaction/transaction.h"

namespace fenceline {

/// Applies an INSERT, UPDATE or DELETE to `table`. `source` yields the row ID (unless `kind` is
/// kInsert), the new row (unless it is kDelete) and the RETURNING list, which this returns.
Task<Result<std::unique_ptr<RowStream>>> modify_rows(QueryKind kind, bool has_row_ids,
                                                     RowStream& source, Transaction& transaction,
                                                     TableState table);

}  // namespace fenceline
