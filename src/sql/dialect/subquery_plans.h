#pragma once

namespace duckdb {
class DatabaseInstance;
}  // namespace duckdb

namespace fenceline::dialect {

/// Keeps DuckDB 1.4.3 from two rewrites of correlated subqueries that give wrong answers. See
/// journal/sql-dialect.md.
void restrict_subquery_rewrites(duckdb::DatabaseInstance& database);

}  // namespace fenceline::dialect
