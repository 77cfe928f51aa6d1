#pragma once

namespace duckdb {
class DatabaseInstance;
}  // namespace duckdb

namespace fenceline::dialect {

/// DuckDB expands a short IN list to an OR, which evaluates a volatile operand once for each
/// item. It turns a long one into a join, which evaluates the operand even for the rows that a CASE
/// or another condition excludes. This disables both rewrites, and tests a long list of constants
/// with a hash set instead.
void register_in_list_planning(duckdb::DatabaseInstance& database);

}  // namespace fenceline::dialect
