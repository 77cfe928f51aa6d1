#pragma once

#include <string>

#include "schema/data_type.h"

namespace fenceline::dialect {

/// Returns the name of `to_duckdb_type(type)` in DuckDB's SQL.
std::string get_duckdb_type_name(const DataType& type);

}  // namespace fenceline::dialect
