#pragma once

#include "sql/lookup/plan.h"

namespace fenceline::lookup {

/// Lets the owners merge the rows of `access` (slice_totals.h), if `aggregation` gives the same
/// result for those. It directly follows `access`, is that of `query`, and is the only step that
/// reads the access's `columns`.
void plan_owner_totals(const dialect::BoundQuery& query, const TableDefinition& table,
                       std::span<const ColumnId> columns, TableAccess& access,
                       Aggregation& aggregation);

}  // namespace fenceline::lookup
