#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sql/dialect/printer/typed_sql.h"
#include "sql/dialect/rounding.h"

/// Keeps numeric arithmetic in DuckDB's DECIMAL wherever that gives PostgreSQL's value and scale.
namespace fenceline::dialect {

/// Returns the decimal of a ScaledDecimal, or else `value`. It is equal to `value`, but may show
/// another scale.
const TypedSql& get_fastest_form(const TypedSql& value);

/// The scale that `value`, whose fastest form is a decimal, shows in each row; NULL where it is.
std::string get_scale_sql(const TypedSql& value);

TypedSql make_scaled_decimal(TypedSql decimal, std::string scale_sql);

/// Returns the narrowest decimal that holds the values of all `types`, if they are decimals.
std::optional<DataType> find_common_decimal(std::span<const DataType> types);

/// Casts a decimal or an integer.
TypedSql cast_decimal(const TypedSql& value, const DataType& target);
/// `scale` is at most that of `value`.
TypedSql round_decimal(const TypedSql& value, int scale, RoundingMode mode);

/// Rounds `quotient` half away from zero to the numeric `target`.
TypedSql cast_quotient(const DecimalQuotient& quotient, const DataType& target);

/// Prints the numeric function or operator `name`, if its result can be a decimal.
std::optional<TypedSql> print_decimal_call(std::string_view name,
                                           std::span<const TypedSql> arguments);

}  // namespace fenceline::dialect
