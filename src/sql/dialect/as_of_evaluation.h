#pragma once

#include <span>
#include <string_view>

#include "sql/dialect/statement_planner.h"

namespace fenceline {

struct StatementParameters {
  std::span<const DataType> types;
  /// Empty while the statement is only described.
  std::span<const Value> values;
};

/// Sets `context.past_tables` from the AS OF clauses in `sql`, and from fenceline.as_of. A clause
/// whose parameter has no value yet denotes the current position.
/// Errors: those of the operands, and of `HistoryService::load_snapshot`.
Task<Status> load_past_tables(StatementContext& context, const StatementPlanner& planner,
                              std::string_view sql, StatementParameters parameters);

}  // namespace fenceline
