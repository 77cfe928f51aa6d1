#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/dialect/printer/typed_sql.h"

/// Makes DuckDB compare, sort and group values as PostgreSQL does.
namespace fenceline::dialect {

/// Whether DuckDB would misjudge the order or equality of the representation of `type`.
bool needs_sort_key(const DataType& type);

/// Returns an expression that DuckDB sorts and groups as PostgreSQL does `value`.
std::string make_sort_key(const TypedSql& value);

/// Returns keys of one DuckDB type by which `values`, of one bound type, compare with the operator
/// `name`.
std::vector<TypedSql> make_comparison_keys(std::vector<TypedSql> values, std::string_view name);

/// `name` is a comparison operator. The operands have one bound type, or are a date and a constant
/// timestamp.
TypedSql make_comparison(std::string_view name, TypedSql left, TypedSql right);

}  // namespace fenceline::dialect
