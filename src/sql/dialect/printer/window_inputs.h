#pragma once

#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {

/// Whether the window call `call` of `query` may need a projection below it.
bool needs_projected_inputs(const BoundExpression& call, const BoundQuery& query);

/// Projects the operands of `calls`, the window calls of the current level, that DuckDB would
/// evaluate more often than PostgreSQL does.
void project_window_inputs(std::span<const Bound> calls, Printer& printer);

}  // namespace fenceline::dialect
