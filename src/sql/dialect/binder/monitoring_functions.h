#pragma once

#include "sql/dialect/binder/binding.h"

namespace fenceline::dialect {

/// Returns the query for a call in FROM of a function that monitoring tools use instead of a view,
/// such as pg_stat_get_activity(NULL). Returns null for any other `call`.
const BoundQuery* bind_monitoring_function(const Expression& call, Scope& scope);

}  // namespace fenceline::dialect
