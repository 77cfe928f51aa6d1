#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/dialect/analyzer/typed_sql.h"

/// Makes DuckDB compare, sort and group values as PostgreSQL does.
namespace fenceline::dialect {

bool is_comparison_operator(std::string_view name);

/// Whether DuckDB would misjudge the order or equality of the representation of `type`.
bool needs_sort_key(const DataType& type);

/// Returns an expression that DuckDB sorts and groups as PostgreSQL does `value`.
std::string make_sort_key(const TypedSql& value);

/// Returns keys of one DuckDB type by which the first of `values` compares with the others.
std::vector<TypedSql> make_comparison_keys(std::vector<TypedSql> values, std::string_view name);

/// `name` is a comparison operator.
TypedSql make_comparison(std::string_view name, TypedSql left, TypedSql right);

}  // namespace fenceline::dialect
