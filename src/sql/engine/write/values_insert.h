#pragma once

#include "sql/engine/query_engine.h"

namespace fenceline {

/// Plans an INSERT of literals and parameters, which runs without DuckDB. Returns null for every
/// other statement. `engine` runs the executions whose parameters cannot be converted, and
/// must outlive the plan.
std::shared_ptr<QueryPlan> plan_values_insert(BoundStatementPointer statement, QueryEngine& engine);

}  // namespace fenceline
