#pragma once

#include <memory>

#include "sql/query/query_plan.h"

namespace fenceline {

class ConflictingRows;

/// See `TranslatedStatement`.
struct ChangeSource {
  bool has_row_ids = false;
  bool is_row_local = false;
  /// Null without ON CONFLICT. The source fills it.
  std::shared_ptr<ConflictingRows> conflicting_rows;
};

/// Applies a row change to the open target of `plan`. `source` yields the columns of
/// `TranslatedStatement::duckdb_sql`. Returns the RETURNING list.
Task<Result<std::unique_ptr<RowStream>>> modify_rows(const QueryPlan& plan,
                                                     ChangeSource description, RowStream& source,
                                                     const StatementContext& context);

}  // namespace fenceline
