#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>

#include "catalog/table_scan.h"
#include "sql/query/query_plan.h"
#include "transaction/lock_mode.h"
#include "transaction/write_set.h"

namespace fenceline {

/// Returns the table that `plan` writes or locks, as the statement reads it.
[[nodiscard]] Result<TableState> get_target_state(const QueryPlan& plan,
                                                  const StatementContext& context);

using RowIdSet = absl::flat_hash_set<RowId>;

/// Returns the rows of `RowLocker::get_first_keys`, or nothing if the statement may take any row.
Task<Result<std::optional<RowIdSet>>> find_eligible_rows(const TableState& table,
                                                         Transaction& transaction);

RowBatch select_columns(const RowBatch& batch, std::size_t first, std::size_t count);
RowBatch copy_rows(const RowBatch& batch, std::span<const std::uint32_t> rows);

/// Starts a query whose last column is a row ID. An argument replaces its LIMIT.
using LockingQuery =
    std::function<Task<Result<std::unique_ptr<RowStream>>>(std::optional<std::uint64_t>)>;

/// Runs the SELECT `plan` to its end, and locks its rows.
Task<Result<std::unique_ptr<RowStream>>> lock_selected_rows(const QueryPlan& plan,
                                                            RowLockClause clause, bool has_limit,
                                                            LockingQuery start_query,
                                                            const StatementContext& context);

}  // namespace fenceline
