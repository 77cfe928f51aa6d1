#pragma once

#include "common/result.h"

namespace duckdb {
class ErrorData;
}

namespace fenceline {

/// Recovers the error of a `SqlException` that passed through DuckDB, and gives a failure of DuckDB
/// itself the code that PostgreSQL reports for the same cause.
Error translate_exception(const duckdb::ErrorData& exception);

}  // namespace fenceline
