#pragma once

namespace duckdb {
class DatabaseInstance;
}  // namespace duckdb

namespace fenceline::dialect {

/// Changes the plans for which DuckDB 1.4.3 gives wrong answers or crashes, besides those of
/// subquery_plans.h. See journal/sql-dialect.md.
void register_optimizer_corrections(duckdb::DatabaseInstance& database);

}  // namespace fenceline::dialect
