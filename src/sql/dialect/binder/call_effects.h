#pragma once

#include "sql/dialect/binder/bound_tree.h"

/// Finds the calls that a client makes for their effect on sessions or locks, such as
/// pg_advisory_lock(). Each must run for exactly the rows for which PostgreSQL runs it.
namespace fenceline::dialect {

/// `expression` may be null.
bool has_effect(Bound expression);
bool has_output_with_effect(const BoundQuery& query);

}  // namespace fenceline::dialect
