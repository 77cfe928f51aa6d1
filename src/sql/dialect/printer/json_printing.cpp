
#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {
namespace {

using enum TypeId;

/// Joins an array of JSON texts, in which NULL stands for `null`. NULL if the array is.
TypedSql join_elements(std::string_view prefix, std::string_view array_sql,
                       std::string_view separator, std::string_view suffix) {
  return make_sql(kJsonType,
                  "pg_json_container('{}' || pg_join(CAST({} AS VARCHAR[]), '{}', 'null') || '{}')",
                  prefix, array_sql, separator, suffix);
}

std::string make_list(std::span<const TypedSql> values) {
  return fmt::format("[{}]", fmt::join(get_sql_list(values), ", "));
}

/// NULL stays NULL.
TypedSql convert_to_json(TypedSql value) {
  const TypeId id = value.type.id;
  if (value.type.is_array)
    return join_elements("[", transform_elements(value, convert_to_json).sql, ",", "]");
  if (id == kJson || id == kJsonb) return {value.sql, kJsonType};
  if (is_catalog_type(value.type))
    throw_unsupported(fmt::format("conversion of {} to JSON", value.type));
  if (id == kInet) value = make_output_text(std::move(value));
  const std::string text = convert(std::move(value), kTextType, CastContext::kAssignment).sql;
  if (id == kBoolean || is_exact_number_type(id)) return {text, kJsonType};
  const bool is_timestamp = id == kTimestamp || id == kTimestampTz;
  return make_sql(kJsonType, "pg_json_{}({})",
                  is_float_type(id) ? "float"
                  : is_timestamp    ? "timestamp"
                                    : "string",
                  text);
}

TypedSql make_member(TypedSql key, std::string_view separator, const TypedSql& json) {
  return make_sql(kJsonType, "(pg_json_key({}) || '{}' || coalesce({}, 'null'))",
                  convert_to_json(std::move(key)).sql, separator, json.sql);
}

/// Prints alternating keys and values.
std::vector<TypedSql> print_members(std::span<const Bound> arguments, std::string_view separator,
                                    Printer& printer);

TypedSql print_as_json(Bound value, Printer& printer) {
  if (value->name != "whole_row") return convert_to_json(print_expression(value, printer));
  const std::string members = make_list(print_members(value->arguments.subspan(1), ":", printer));
  return make_null_unless(print_expression(value->arguments[0], printer),
                          join_elements("{", members, ",", "}"));
}

std::vector<TypedSql> print_members(std::span<const Bound> arguments, std::string_view separator,
                                    Printer& printer) {
  std::vector<TypedSql> members;
  for (; !arguments.empty(); arguments = arguments.subspan(2)) {
    TypedSql key = print_expression(arguments[0], printer);
    members.push_back(make_member(std::move(key), separator, print_as_json(arguments[1], printer)));
  }
  return members;
}

}  // namespace

TypedSql print_json_call(const BoundExpression& call, Printer& printer) {
  if (call.name == "to_json") return print_as_json(call.arguments[0], printer);
  if (call.name == "json_build_object")
    return join_elements("{", make_list(print_members(call.arguments, " : ", printer)), ", ", "}");
  std::vector<TypedSql> elements;
  for (const Bound argument : call.arguments) elements.push_back(print_as_json(argument, printer));
  return join_elements("[", make_list(elements), ", ", "]");
}

TypedSql print_json_aggregate_input(const BoundExpression& call, Printer& printer) {
  if (call.name == "json_object_agg") return print_members(call.arguments, " : ", printer)[0];
  const Bound value = call.arguments[0];
  if (value->name != "whole_row" && !value->type.is_array) return print_expression(value, printer);
  // Each row or array but the first starts a line.
  return make_sql(kJsonType, "('\n ' || {})", print_as_json(value, printer).sql);
}

TypedSql finish_json_aggregate(std::string_view name, const TypedSql& inputs) {
  if (name == "json_object_agg") return join_elements("{ ", inputs.sql, ", ", " }");
  const TypedSql array =
      join_elements("[", transform_elements(inputs, convert_to_json).sql, ", ", "]");
  return make_sql(kJsonType, "regexp_replace({}, '^\\[\n ', '[')", array.sql);
}

}  // namespace fenceline::dialect
