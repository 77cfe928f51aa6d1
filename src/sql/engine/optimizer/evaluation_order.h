#pragma once

namespace duckdb {
class DatabaseInstance;
class LogicalOperator;
}  // namespace duckdb

namespace fenceline::dialect {

/// Whether `plan` or an operator below it calls a volatile function.
bool has_volatile_expression(duckdb::LogicalOperator& plan);

/// Restricts the rows for which DuckDB evaluates volatile and fallible expressions:
/// - A volatile condition runs once for each input row of its own query level. DuckDB would push it
///   below windows, aggregates and `unnest`, and copy it into each input of a set operation.
/// - A volatile WITH query runs once. DuckDB would inline it into the step of a recursive query.
/// - A subquery that calls `pg_for_each_outer_row` runs once for each outer row. DuckDB would run
///   it once for each distinct value of its parameters.
/// - A condition that can fail runs after those that cannot, as in `b > 0 AND a / b > c`. DuckDB
///   would put the comparisons with constants last. Pattern matches are among the first, as in
///   `s::int > 0 AND s ~ '^[0-9]+$'`, which PostgreSQL reorders by cost.
void restrict_evaluation_order(duckdb::DatabaseInstance& database);

}  // namespace fenceline::dialect
