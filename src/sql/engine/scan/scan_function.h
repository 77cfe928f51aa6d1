#pragma once

#include <cstddef>
#include <string>

namespace duckdb {
class DatabaseInstance;
class LogicalOperator;
}  // namespace duckdb

namespace fenceline {

/// Registers the table function that reads an element of `ExecutionState::sources`.
void register_scan_function(duckdb::DatabaseInstance& database);

/// Returns a call of that function. It yields the source's columns, and then `rowid`.
std::string format_scan_call(std::size_t source_index);

/// Whether `plan` is a call of that function.
bool is_scan(const duckdb::LogicalOperator& plan);

}  // namespace fenceline
