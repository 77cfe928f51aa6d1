#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "sql/dialect/analyzer/type_rules.h"
#include "sql/dialect/analyzer/typed_sql.h"

/// Generates the casts between types.
namespace fenceline::dialect {

/// Converts `value` to exactly `target`. Gives an untyped parameter its type.
/// Throws kCannotCoerce if `context` has no such cast.
TypedSql coerce(TypedSql value, const DataType& target,
                CastContext context = CastContext::kImplicit);

/// As `coerce`, but throws kDatatypeMismatch, which names the `construct` whose argument `value`
/// is.
TypedSql coerce_argument(TypedSql value, const DataType& target, std::string_view construct);

/// Converts to numeric, and to a decimal if every value has the same scale.
TypedSql coerce_to_numeric(TypedSql value, CastContext context = CastContext::kImplicit);

/// Makes an untyped value text.
TypedSql resolve_unknown(TypedSql value);

/// The output text of `value`. Unlike the cast to text, gives "t" and "f" for booleans.
TypedSql make_output_text(TypedSql value);

/// Applies `convert` to each element of `array`.
template <typename Convert>
TypedSql transform_elements(const TypedSql& array, Convert convert) {
  const TypedSql element = convert(TypedSql{"element", get_element_type(array.type)});
  if (element.sql == "element") return {array.sql, get_array_type(element.type)};
  const std::string sql =
      fmt::format("list_transform({}, lambda element: {})", array.sql, element.sql);
  return make_duckdb_cast(sql, get_array_type(element.type));
}

std::vector<DataType> get_types(std::span<const TypedSql> values);

/// Returns the type that holds each of `values` unchanged, which are the branches of `construct`,
/// such as "CASE". If that is numeric, converts all but NULL with `coerce_to_numeric`.
DataType choose_common_type(std::span<TypedSql> values, std::string_view construct);

/// Converts `values` to the type of `choose_common_type`, and returns it.
DataType unify_types(std::span<TypedSql> values, std::string_view construct);

inline bool is_null_literal(const TypedSql& value) {
  return is_unknown(value.type) && !value.literal && value.parameter_type == nullptr;
}

}  // namespace fenceline::dialect
