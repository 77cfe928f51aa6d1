#pragma once

namespace duckdb {
class ClientContext;
class DatabaseInstance;
}  // namespace duckdb

/// Keeps the refusals of an `AllocationGuard` out of the parts of DuckDB's planning that are not
/// exception-safe. See journal/query-memory.md.
namespace fenceline {

/// Call both, for the database and for each of its connections.
void prepare_guarded_planning(duckdb::DatabaseInstance& database);
void prepare_guarded_planning(duckdb::ClientContext& context);

}  // namespace fenceline
