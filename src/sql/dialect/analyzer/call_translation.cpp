#include <algorithm>

#include "sql/dialect/analyzer/comparison.h"
#include "sql/dialect/analyzer/decimal_arithmetic.h"
#include "sql/dialect/analyzer/json_translation.h"
#include "sql/dialect/analyzer/translation.h"
#include "sql/dialect/functions/calendar.h"
#include "sql/dialect/functions/function_catalog.h"

namespace fenceline::dialect {
namespace {

std::string make_text_list(std::span<const TypedSql> values) {
  std::vector<std::string> texts;
  for (const TypedSql& value : values) texts.push_back(make_output_text(value).sql);
  return fmt::format("CAST([{}] AS VARCHAR[])", fmt::join(texts, ", "));
}

/// Translates the functions that accept arguments of any type.
std::optional<TypedSql> translate_variadic(std::string_view name,
                                           std::span<const TypedSql> arguments) {
  if (arguments.empty()) return std::nullopt;
  const auto get_text = [&](std::size_t index) {
    if (index >= arguments.size()) return make_constant(kTextType, Null()).sql;
    if (!can_cast(arguments[index].type, kTextType, CastContext::kImplicit)) {
      throw_undefined_function(name, get_types(arguments));
    }
    return coerce(arguments[index], kTextType).sql;
  };
  if (name == "concat")
    return make_sql(kTextType, "pg_join({}, '', NULL)", make_text_list(arguments));
  if (name == "concat_ws" && arguments.size() > 1) {
    return make_sql(kTextType, "pg_join({}, {}, NULL)", make_text_list(arguments.subspan(1)),
                    get_text(0));
  }
  if (name == "num_nulls" || name == "num_nonnulls") {
    const std::string texts = make_text_list(arguments);
    return make_duckdb_cast(
        fmt::format("{}list_count({})",
                    name == "num_nulls" ? fmt::format("{} - ", arguments.size()) : "", texts),
        kIntegerType);
  }
  if (name == "format") {
    return make_sql(kTextType, "pg_format({}, {})", get_text(0),
                    make_text_list(arguments.subspan(1)));
  }
  if (name == "array_to_string" && arguments[0].type.is_array &&
      (arguments.size() == 2 || arguments.size() == 3)) {
    return make_sql(kTextType, "pg_join({}, {}, {})",
                    transform_elements(arguments[0], make_output_text).sql, get_text(1),
                    get_text(2));
  }
  if (name == "pg_typeof" && arguments.size() == 1) {
    // Refers to the argument, which may be an aggregate.
    return make_sql(kTextType, "CASE WHEN {0} IS NULL THEN {1} ELSE {1} END", arguments[0].sql,
                    quote_string(format_as(get_base_type(arguments[0].type))));
  }
  return std::nullopt;
}

/// `text || value` and quote_literal accept any value that is not an array, and cast it to text.
void cast_text_operands(std::string_view name, std::span<TypedSql> arguments) {
  const std::vector<DataType> types = get_types(arguments);
  const bool has_text = std::ranges::any_of(types, is_string) ||
                        (std::ranges::any_of(types, is_unknown) &&
                         !std::ranges::contains(types, TypeId::kBytea, &DataType::id));
  const bool is_concatenation =
      name == "||" && has_text && std::ranges::none_of(types, &DataType::is_array);
  if (!is_concatenation && name != "quote_literal" && name != "quote_nullable") return;
  for (TypedSql& argument : arguments)
    argument = coerce(std::move(argument), kTextType, CastContext::kAssignment);
}

/// A field without a fraction is a decimal.
std::optional<TypedSql> specialize_extract(const TypedSql& unit_name, const TypedSql& value) {
  using enum DateUnit;
  const DateUnit unit = parse_date_unit(*unit_name.literal);
  if (unit < kMinute || unit == kEpoch) return std::nullopt;
  std::string sql = fmt::format("pg_extract_integer({}, {})", unit_name.sql, value.sql);
  if (value.type.id == TypeId::kDate || value.type.id == TypeId::kTimestamp) {
    // DuckDB's faster functions agree, except on years before 1 and infinite ones.
    if (unit == kMonth || unit == kDay)
      sql = fmt::format("{}({})", unit == kDay ? "day" : "month", value.sql);
    if (unit == kYear && !is_volatile(value.sql))
      sql = fmt::format("CASE WHEN year({0}) > 0 THEN year({0}) ELSE {1} END", value.sql, sql);
  }
  return cast_decimal({sql, kBigintType}, make_decimal_type(12, 0));
}

/// Finds a translation that is equivalent to that of `signature`, but faster.
std::optional<TypedSql> specialize_call(const FunctionSignature& signature,
                                        std::span<const TypedSql> arguments) {
  const std::string& name = signature.name;
  if (arguments.empty()) return std::nullopt;
  if (signature.argument_types[0] == kNumericType) return translate_decimal_call(name, arguments);
  if (name == "extract" && arguments[0].literal) {
    return specialize_extract(arguments[0], coerce(arguments[1], signature.argument_types[1]));
  }
  // DuckDB optimizes, and pushes down, only a LIKE without an escape character.
  if ((name == "~~" || name == "!~~") && arguments[1].literal &&
      !arguments[1].literal->contains('\\')) {
    return make_sql(kBooleanType, "({} {} {})", coerce(arguments[0], kTextType).sql, name,
                    arguments[1].sql);
  }
  return std::nullopt;
}

/// Whether `name(value)` is a cast, as date(created_at) is.
std::optional<DataType> find_cast_function(std::string_view name) {
  const auto descriptions = get_type_descriptions();
  const auto type = std::ranges::find(descriptions, name, &TypeDescription::internal_name);
  if (type == descriptions.end() || is_catalog_type({type->id})) return std::nullopt;
  constexpr std::array kExcluded = {TypeId::kUnknown, TypeId::kJson, TypeId::kBpchar,
                                    TypeId::kChar};
  return std::ranges::contains(kExcluded, type->id) ? std::nullopt
                                                    : std::optional(DataType{type->id});
}

}  // namespace

bool returns_set(std::string_view function_name) {
  return function_name == "generate_series" || function_name == "generate_subscripts" ||
         function_name == "unnest" || function_name == "string_to_table" ||
         function_name == "regexp_split_to_table" || function_name == "pg_partition_ancestors" ||
         function_name == "information_schema._pg_expandarray";
}

TypedSql call_function(std::string_view name, std::vector<TypedSql> arguments,
                       StatementState& state) {
  if (arguments.size() == 2 && is_comparison_operator(name)) {
    return make_comparison(name, std::move(arguments[0]), std::move(arguments[1]));
  }
  if (auto result = translate_conditional(name, arguments)) return *std::move(result);
  if (auto result = translate_variadic(name, arguments)) return *std::move(result);
  if (const auto type = find_cast_function(name); type && arguments.size() == 1) {
    return coerce(std::move(arguments[0]), *type, CastContext::kExplicit);
  }
  cast_text_operands(name, arguments);

  std::vector<const FunctionSignature*> candidates;
  for (const auto functions : {find_builtin_functions(name), state.context.additional_functions}) {
    for (const FunctionSignature& function : functions) {
      if (function.name == name) candidates.push_back(&function);
    }
  }
  const FunctionSignature signature =
      resolve_overload(name, std::move(candidates), get_types(arguments));
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (signature.argument_types[index] == kNumericType)
      arguments[index] = coerce_to_numeric(std::move(arguments[index]));
  }
  if (is_volatile(fmt::format("({})", signature.duckdb_sql))) ++state.variable_count;
  if (auto result = specialize_call(signature, arguments)) return *std::move(result);
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    arguments[index] = coerce(std::move(arguments[index]), signature.argument_types[index]);
  }
  const TypedSql result =
      expand_template(signature.result_type, fmt::format("({})", signature.duckdb_sql), arguments);
  return result.type.is_array ? make_duckdb_cast(result.sql, result.type) : result;
}

TypedSql translate_call(const Expression& call, Scope& scope) {
  const std::string& name = call.text;
  if (is_aggregate(name)) return translate_aggregate(call, scope);
  if (is_window_function(name)) return translate_window_function(call, scope);
  if (name == "grouping") return translate_grouping_call(call, scope);
  std::optional<TypedSql> json = translate_json_call(call, scope);
  TypedSql result =
      json ? *std::move(json)
           : call_function(name, translate_expressions(call.arguments, scope), scope.state);
  if (call.clauses) {
    throw_error_at(call.position, ErrorCode::kWrongObjectType,
                   "{} is not an aggregate function or a window function", name);
  }
  if (!returns_set(name)) return result;
  if (scope.clause != Clause::kSelectList) {
    throw_unsupported(fmt::format("a set-returning function in {}", scope.clause), call.position);
  }
  ++scope.state.variable_count;
  scope.has_set_returning_calls = true;
  return make_sql(get_element_type(result.type), "unnest({})", result.sql);
}

}  // namespace fenceline::dialect
