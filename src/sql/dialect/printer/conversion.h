#pragma once

#include <span>
#include <vector>

#include "sql/dialect/printer/typed_sql.h"

/// Generates the casts between types.
namespace fenceline::dialect {

/// Converts `value` to exactly `target`. The cast must exist.
TypedSql convert(TypedSql value, const DataType& target,
                 CastContext context = CastContext::kImplicit);

/// Converts to numeric, and to a decimal if every value has the same scale.
TypedSql convert_to_numeric(TypedSql value);

/// The output text of `value`. Unlike the cast to text, gives "t" and "f" for booleans.
TypedSql make_output_text(TypedSql value);

/// Applies `convert_element` to each element of `array`.
template <typename Convert>
TypedSql transform_elements(const TypedSql& array, Convert convert_element) {
  const TypedSql element = convert_element(TypedSql{"element", get_element_type(array.type)});
  if (element.sql == "element") return {array.sql, get_array_type(element.type)};
  const std::string sql =
      fmt::format("list_transform({}, lambda element: {})", array.sql, element.sql);
  return make_duckdb_cast(sql, get_array_type(element.type));
}

/// Converts a `character` to text without its trailing spaces. Returns other values unchanged.
TypedSql remove_padding(TypedSql value);

std::vector<DataType> get_types(std::span<const TypedSql> values);

/// Returns the type that represents each of `values` unchanged, which have one bound type.
DataType choose_representation(std::span<const TypedSql> values);
/// Converts `values` to the type of `choose_representation`, and returns it.
DataType unify_representations(std::span<TypedSql> values);

}  // namespace fenceline::dialect
