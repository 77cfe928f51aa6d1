#pragma once

#include "sql/dialect/functions/scalar_kernel.h"

namespace duckdb {
class ClientContext;
class DatabaseInstance;
}  // namespace duckdb

namespace fenceline {

/// Registers the functions that translated statements call, and the restrictions on their plans.
/// Call once for each database.
void register_postgres_functions(duckdb::DatabaseInstance& database);

/// Call before DuckDB plans a translated statement: planning folds constant expressions.
void set_execution_settings(duckdb::ClientContext& context, const ExecutionSettings& settings);
const ExecutionSettings& get_execution_settings(duckdb::ClientContext& context);

}  // namespace fenceline
