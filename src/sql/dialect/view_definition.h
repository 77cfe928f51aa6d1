#pragma once

#include "sql/dialect/binder/bound_tree.h"
#include "sql/query/query_plan.h"

namespace fenceline {

/// Returns the domain of the output `index` if that is a reference to a column with one, or null.
const UserType* find_output_domain(const dialect::BoundQuery& query, std::size_t index);

/// Returns a definition with only the `view` and the `columns` that the SELECT `query` gives. See
/// view_query.h. Errors: those of binding; kFeatureNotSupported for a query whose meaning a later
/// statement could change unnoticed.
Task<Result<TableDefinition>> define_view(StatementContext context, std::string query);

}  // namespace fenceline
