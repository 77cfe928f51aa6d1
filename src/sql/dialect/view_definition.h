#pragma once

#include "sql/query/query_plan.h"

namespace fenceline {

/// Returns a definition with only the `view` and the `columns` that the SELECT `query` gives. See
/// view_query.h. Errors: those of binding; kFeatureNotSupported for a query whose meaning a later
/// statement could change unnoticed.
Task<Result<TableDefinition>> define_view(StatementContext context, std::string query);

}  // namespace fenceline
