#pragma once

#include <map>

#include "sql/dialect/binder/bound_tree.h"

/// PostgreSQL runs a subquery when a row first needs its value, and DuckDB before the row. That
/// matters if the subquery reads a sequence.
namespace fenceline::dialect {

/// A subquery in an expression that computes the result or the written rows of its statement.
struct RowSubquery {
  /// Whether its only output replaces it. Otherwise a guard reports each use of its value.
  bool is_inlined = false;
  /// The ranks of its sequence calls, once it is printed.
  std::size_t first_rank = 0;
  std::size_t end_rank = 0;
};
using RowSubqueries = std::map<const BoundQuery*, RowSubquery>;

/// A subquery without FROM that only reads sequences is inlined if every row that evaluates it has
/// already made all calls of nextval() and setval() that the statement has. Its value is then the
/// same for all rows, or `SequenceCalls` refuses the statement.
RowSubqueries find_row_subqueries(const BoundStatement& statement);

/// DuckDB runs the subqueries of all rows of `values` before the first row, in any order. Each cell
/// is evaluated only once, so this inlines the subqueries without FROM that have sequence calls.
void inline_subqueries_of_values(const BoundQuery& values, RowSubqueries& subqueries);

}  // namespace fenceline::dialect
