#pragma once

namespace duckdb {
class DatabaseInstance;
}  // namespace duckdb

namespace fenceline::dialect {

/// Makes planning call `check_statement_limits`, and registers the passes of this directory. They
/// give plans PostgreSQL's semantics where DuckDB's differ by design. Its defects are fixed by the
/// patches in third_party/duckdb.
void configure_optimizer(duckdb::DatabaseInstance& database);

}  // namespace fenceline::dialect
