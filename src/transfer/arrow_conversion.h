#pragma once

#include <arrow/type_fwd.h>

#include <memory>
#include <optional>

#include "common/result.h"
#include "schema/column_vector.h"

/// Conversions between column types and Arrow's types, as Arrow's Parquet reader produces them.
namespace fenceline::transfer {

/// Returns the type that holds every value of `type`, or nothing.
std::optional<DataType> find_equivalent_type(const arrow::DataType& type);
/// Returns a value of the equivalent type, which must exist.
/// Errors: a timestamp is out of range or has a fraction of a microsecond.
Result<Value> get_arrow_value(const arrow::Array& array, std::int64_t row);

/// `type` is a column type.
std::shared_ptr<arrow::DataType> to_arrow_type(const DataType& type);
Result<std::shared_ptr<arrow::Array>> to_arrow_array(const DataType& type,
                                                     const ColumnVector& column);

}  // namespace fenceline::transfer
