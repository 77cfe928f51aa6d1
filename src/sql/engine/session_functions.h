#pragma once

#include <span>

#include "sql/dialect/statement_translation.h"

namespace duckdb {
class DatabaseInstance;
}

/// The SQL functions that report on the server and the session, such as pg_is_in_recovery().
namespace fenceline {

void register_session_function(duckdb::DatabaseInstance& database);
std::span<const FunctionSignature> get_session_functions();

}  // namespace fenceline
