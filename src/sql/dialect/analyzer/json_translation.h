#pragma once

#include "sql/dialect/analyzer/scope.h"

/// The functions that produce `json`. Their text is PostgreSQL's, including the white space.
namespace fenceline::dialect {

inline constexpr DataType kJsonType{TypeId::kJson};

/// Translates the scalar functions; nothing for another `call`.
std::optional<TypedSql> translate_json_call(const Expression& call, Scope& scope);

/// Translates the arguments of json_agg or json_object_agg to the value that it collects.
TypedSql translate_json_aggregate_input(const Expression& call, Scope& scope);
/// `inputs` is the array of those values.
TypedSql finish_json_aggregate(std::string_view name, const TypedSql& inputs);

}  // namespace fenceline::dialect
