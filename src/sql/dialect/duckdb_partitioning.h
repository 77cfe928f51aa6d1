#pragma once

namespace fenceline::dialect {

/// Asserts that the loaded DuckDB is the version whose hash partitioning this program replaces.
/// The call also makes the linker include the replacement.
void check_duckdb_version();

}  // namespace fenceline::dialect
