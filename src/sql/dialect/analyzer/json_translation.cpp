#include "sql/dialect/analyzer/json_translation.h"

#include "sql/dialect/analyzer/translation.h"

namespace fenceline::dialect {
namespace {

using enum TypeId;

/// Joins an array of JSON texts, in which NULL stands for `null`. NULL if the array is.
TypedSql join_elements(std::string_view prefix, std::string_view array_sql,
                       std::string_view separator, std::string_view suffix) {
  return make_duckdb_cast(
      fmt::format("'{}' || pg_join(CAST({} AS VARCHAR[]), '{}', 'null') || '{}'", prefix, array_sql,
                  separator, suffix),
      kJsonType);
}

std::string make_list(std::span<const TypedSql> values) {
  return fmt::format("[{}]", fmt::join(get_sql_list(values), ", "));
}

/// NULL stays NULL.
TypedSql convert_to_json(TypedSql value) {
  value = resolve_unknown(std::move(value));
  const TypeId id = value.type.id;
  if (value.type.is_array)
    return join_elements("[", transform_elements(value, convert_to_json).sql, ",", "]");
  if (id == kJson) return value;
  if (is_catalog_type(value.type))
    throw_unsupported(fmt::format("conversion of {} to JSON", value.type));
  const std::string text = coerce(std::move(value), kTextType, CastContext::kAssignment).sql;
  if (id == kBoolean || is_exact_number_type(id)) return {text, kJsonType};
  const bool is_timestamp = id == kTimestamp || id == kTimestampTz;
  return make_sql(kJsonType, "pg_json_{}({})",
                  is_float_type(id) ? "float"
                  : is_timestamp    ? "timestamp"
                                    : "string",
                  text);
}

TypedSql make_member(TypedSql key, std::string_view separator, const TypedSql& json) {
  if (key.type.is_array || key.type == kJsonType) {
    throw_error(ErrorCode::kInvalidParameterValue,
                "key value must be scalar, not array, composite, or json");
  }
  return make_sql(kJsonType, "(pg_json_key({}) || '{}' || coalesce({}, 'null'))",
                  convert_to_json(std::move(key)).sql, separator, json.sql);
}

TypedSql convert_row_to_json(const WholeRow& row) {
  std::vector<TypedSql> members;
  for (const ScopeColumn& column : row.columns) {
    members.push_back(
        make_member(make_constant(kTextType, column.name), ":", convert_to_json(column.value)));
  }
  return make_null_unless(row.is_present, join_elements("{", make_list(members), ",", "}"));
}

TypedSql translate_to_json(const Expression& expression, Scope& scope) {
  if (const auto row = scope.resolve_whole_row(expression)) return convert_row_to_json(*row);
  return convert_to_json(translate_expression(expression, scope));
}

TypedSql translate_member(std::span<const Expression> key_and_value, Scope& scope) {
  TypedSql key = translate_expression(key_and_value[0], scope);
  return make_member(std::move(key), " : ", translate_to_json(key_and_value[1], scope));
}

}  // namespace

std::optional<TypedSql> translate_json_call(const Expression& call, Scope& scope) {
  const std::span<const Expression> arguments = call.arguments;
  std::vector<TypedSql> elements;
  if (call.text == "json_build_array") {
    for (const Expression& argument : arguments)
      elements.push_back(translate_to_json(argument, scope));
    return join_elements("[", make_list(elements), ", ", "]");
  }
  if (call.text == "json_build_object" && arguments.size() % 2 == 0) {
    for (std::size_t index = 0; index < arguments.size(); index += 2)
      elements.push_back(translate_member(arguments.subspan(index), scope));
    return join_elements("{", make_list(elements), ", ", "}");
  }
  if (arguments.size() != 1) return std::nullopt;
  if (call.text == "to_json") return translate_to_json(arguments[0], scope);
  if (call.text == "row_to_json")
    return scope.resolve_whole_row(arguments[0]).transform(convert_row_to_json);
  if (call.text != "array_to_json") return std::nullopt;
  const TypedSql array = translate_expression(arguments[0], scope);
  if (!array.type.is_array) throw_undefined_function(call.text, {&array.type, 1});
  return convert_to_json(array);
}

TypedSql translate_json_aggregate_input(const Expression& call, Scope& scope) {
  if (call.arguments.size() != (call.text == "json_agg" ? 1 : 2))
    throw_undefined_function(call.text, get_types(translate_expressions(call.arguments, scope)));
  if (call.text == "json_object_agg") return translate_member(call.arguments, scope);
  const std::optional<WholeRow> row = scope.resolve_whole_row(call.arguments[0]);
  TypedSql value = row ? convert_row_to_json(*row)
                       : resolve_unknown(translate_expression(call.arguments[0], scope));
  if (!row && !value.type.is_array) return value;
  // Each row or array but the first starts a line.
  return make_sql(kJsonType, "('\n ' || {})", convert_to_json(std::move(value)).sql);
}

TypedSql finish_json_aggregate(std::string_view name, const TypedSql& inputs) {
  if (name == "json_object_agg") return join_elements("{ ", inputs.sql, ", ", " }");
  const TypedSql array =
      join_elements("[", transform_elements(inputs, convert_to_json).sql, ", ", "]");
  return make_sql(kJsonType, "regexp_replace({}, '^\\[\n ', '[')", array.sql);
}

}  // namespace fenceline::dialect
