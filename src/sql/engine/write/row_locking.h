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

/// Returns the rows of `RowLocker::get_found_rows`, or nothing if there are none. Only for a
/// statement with `TranslatedStatement::is_row_local`; any other runs again as a whole.
Task<Result<std::optional<RowIdSet>>> find_eligible_rows(const TableState& table,
                                                         Transaction& transaction);

/// Calls `RowLocker::wait_for_row_writers` for the sorted `rows` of `table`.
Task<Status> wait_for_row_writers(const TableState& table, std::span<const RowId> rows,
                                  Transaction& transaction);

RowBatch select_columns(const RowBatch& batch, std::size_t first, std::size_t count);
RowBatch copy_rows(const RowBatch& batch, std::span<const std::uint32_t> rows);

/// Starts a query whose last two columns are its OFFSET, which it does not apply, and a row ID.
/// An argument replaces its LIMIT.
using LockingQuery =
    std::function<Task<Result<std::unique_ptr<RowStream>>>(std::optional<std::uint64_t>)>;

/// See `TranslatedStatement`.
struct LockingSource {
  RowLockClause clause;
  bool has_limit = false;
  bool has_order_by = false;
  bool is_row_local = false;
};

/// Runs the SELECT `plan` to its end, and locks its rows.
Task<Result<std::unique_ptr<RowStream>>> lock_selected_rows(const QueryPlan& plan,
                                                            LockingSource description,
                                                            LockingQuery start_query,
                                                            const StatementContext& context);

}  // namespace fenceline
