#pragma once

#include <cstddef>
#include <duckdb/common/types/value.hpp>
#include <duckdb/common/types/vector.hpp>
#include <memory>

#include "schema/column_vector.h"

/// Converts types and values between Fenceline and DuckDB. The text of an array holds timestamptz
/// elements in UTC.
namespace fenceline {

/// Every character type and the unconstrained numeric are VARCHAR; an oid is BIGINT.
duckdb::LogicalType to_duckdb_type(const DataType& type);

/// Fills `output`, a flat vector of `to_duckdb_type(type)` without NULLs, with the rows [offset,
/// offset + row_count). Long strings are not copied: `output` keeps `column` alive.
void fill_duckdb_vector(duckdb::Vector& output, const DataType& type,
                        const std::shared_ptr<const ColumnVector>& column, std::size_t offset,
                        std::size_t row_count);

/// Appends the first `row_count` rows of `input`, a vector of `to_duckdb_type(type)` in any format.
void append_duckdb_vector(ColumnVector& output, const DataType& type, duckdb::Vector& input,
                          std::size_t row_count);

duckdb::Value to_duckdb_value(const DataType& type, const Value& value);
/// `value` is NULL or has the type `to_duckdb_type(type)`.
Value from_duckdb_value(const DataType& type, const duckdb::Value& value);

}  // namespace fenceline
