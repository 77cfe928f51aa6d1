#pragma once

namespace duckdb {
struct DBConfig;
}

namespace fenceline {

/// Charges DuckDB's allocators to the current `MemoryAccount`. DuckDB's own limit covers only its
/// buffer pool; this one adds the strings of vectors and the states of aggregates. It applies to
/// the whole process, as DuckDB's default allocator does.
void limit_query_memory(duckdb::DBConfig& config);

}  // namespace fenceline
