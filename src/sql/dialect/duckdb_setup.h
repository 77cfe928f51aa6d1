#pragma once

#include <cstdint>

#include "schema/text_format.h"

namespace duckdb {
class ClientContext;
class DatabaseInstance;
}  // namespace duckdb

namespace fenceline {

/// Registers the functions that translated statements call, and the restrictions on their plans.
/// Call once for each database.
void register_postgres_functions(duckdb::DatabaseInstance& database);

/// The session state that functions read.
struct ExecutionSettings {
  FormatOptions format_options;
  /// Microseconds since 1970-01-01 UTC: the values of now() and statement_timestamp().
  std::int64_t transaction_time = 0;
  std::int64_t statement_time = 0;
};

/// Call before DuckDB plans a translated statement: planning folds constant expressions.
void set_execution_settings(duckdb::ClientContext& context, const ExecutionSettings& settings);
const ExecutionSettings& get_execution_settings(duckdb::ClientContext& context);

}  // namespace fenceline
