#pragma once

#include "sql/dialect/printer/localized_columns.h"

/// Adds projections below the current level of a printer, for values that must be evaluated once
/// for each row although the generated SQL reads them several times.
namespace fenceline::dialect {

/// Moves `QueryLevel::clauses` into a subquery that selects `values` and everything that later
/// expressions can read. Returns the columns of `values`, which the next projection invalidates.
std::vector<TypedSql> project_values(std::vector<TypedSql> values, Printer& printer);

/// Projects `expressions`, if there are any, and makes `print_expression` return their columns.
void project_expressions(std::span<const Bound> expressions, Printer& printer);

/// Projects the FILTER and the last argument of the aggregate or window call `call`.
void project_call_inputs(const BoundExpression& call, Printer& printer);

/// Lets the window calls within `expressions` read outer columns for the lifetime of `localized`.
void localize_window_columns(std::span<const Bound> expressions, LocalizedColumns& localized,
                             Printer& printer);

}  // namespace fenceline::dialect
