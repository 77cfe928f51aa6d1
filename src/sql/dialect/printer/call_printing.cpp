#include <algorithm>

#include "common/assertion.h"
#include "sql/dialect/functions/calendar.h"
#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/printer/comparison.h"
#include "sql/dialect/printer/decimal_arithmetic.h"
#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {
namespace {

std::string make_text_list(std::span<const TypedSql> values) {
  std::vector<std::string> texts;
  for (const TypedSql& value : values) texts.push_back(make_output_text(value).sql);
  return fmt::format("CAST([{}] AS VARCHAR[])", fmt::join(texts, ", "));
}

TypedSql print_subscript(std::span<const TypedSql> operands) {
  const TypedSql& array = operands[0];
  if (operands.size() == 2) {
    return make_duckdb_cast(
        fmt::format("list_extract({}, greatest({}, 0))", array.sql, operands[1].sql),
        get_element_type(array.type));
  }
  return make_duckdb_cast(fmt::format("list_slice({}, pg_slice_bound({}), pg_slice_bound({}))",
                                      array.sql, operands[1].sql, operands[2].sql),
                          array.type);
}

/// Prints the functions that convert their arguments to their output texts.
TypedSql print_variadic(std::string_view name, std::span<const TypedSql> arguments) {
  if (name == "concat")
    return make_sql(kTextType, "pg_join({}, '', NULL)", make_text_list(arguments));
  if (name == "concat_ws" || name == "format") {
    const std::string list = make_text_list(arguments.subspan(1));
    return name == "format" ? make_sql(kTextType, "pg_format({}, {})", arguments[0].sql, list)
                            : make_sql(kTextType, "pg_join({}, {}, NULL)", list, arguments[0].sql);
  }
  if (name == "array_to_string") {
    return make_sql(kTextType, "pg_join({}, {}, {})",
                    transform_elements(arguments[0], make_output_text).sql, arguments[1].sql,
                    arguments.size() > 2 ? arguments[2].sql : make_constant(kTextType, Null()).sql);
  }
  const std::string minuend = name == "num_nulls" ? fmt::format("{} - ", arguments.size()) : "";
  return make_duckdb_cast(fmt::format("{}list_count({})", minuend, make_text_list(arguments)),
                          kIntegerType);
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
    if (unit == kYear && !value.is_volatile)
      sql = fmt::format("CASE WHEN year({0}) > 0 THEN year({0}) ELSE {1} END", value.sql, sql);
  }
  return cast_decimal({sql, kBigintType}, make_decimal_type(12, 0));
}

/// DuckDB optimizes, and pushes down, only a LIKE without an escape character. Its matcher cannot
/// be interrupted, and backtracks at each % of a pattern that has an underscore.
bool is_simple_like_pattern(std::string_view pattern) {
  // Bounds the time for each byte of text.
  const std::size_t max_size = pattern.contains('_') ? 16 : 256;
  if (pattern.contains('\\')) return false;
  const auto search_count =
      std::ranges::count(pattern.substr(0, pattern.find_last_not_of('%') + 1), '%');
  return search_count == 0 ||
         (pattern.size() <= max_size && (search_count == 1 || !pattern.contains('_')));
}

/// Finds an expression that is equivalent to that of `signature`, but faster.
std::optional<TypedSql> specialize_call(const FunctionSignature& signature,
                                        std::span<const TypedSql> arguments) {
  const std::string& name = signature.name;
  if (arguments.empty()) return std::nullopt;
  if (signature.argument_types[0] == kNumericType) return print_decimal_call(name, arguments);
  if (name == "extract" && arguments[0].literal) {
    return specialize_extract(arguments[0], arguments[1]);
  }
  if ((name == "~~" || name == "!~~") && arguments[1].literal &&
      is_simple_like_pattern(*arguments[1].literal)) {
    return make_sql(kBooleanType, "({} {} {})", arguments[0].sql, name, arguments[1].sql);
  }
  return std::nullopt;
}

/// Expands the template of `overload`. A volatile argument from `index` on is evaluated once, even
/// if the template repeats it or reads it for each element of an array.
TypedSql expand_call(const Overload& overload, std::vector<TypedSql>& arguments,
                     std::size_t index = 0) {
  const std::string& sql = overload.signature->duckdb_sql;
  if (index == arguments.size())
    return expand_template(overload.get_result_type(), fmt::format("({})", sql), arguments);
  const std::string placeholder = fmt::format("{{{}}}", index);
  const std::size_t last_offset = sql.rfind(placeholder);
  if (last_offset == sql.find(placeholder) && last_offset <= sql.find("lambda"))
    return expand_call(overload, arguments, index + 1);
  return evaluate_once(std::move(arguments[index]), [&](TypedSql argument) {
    arguments[index] = std::move(argument);
    return expand_call(overload, arguments, index + 1);
  });
}

/// Makes a function that searches an array compare its elements as PostgreSQL does.
void specialize_array_search(std::string_view name, std::span<TypedSql> arguments) {
  constexpr std::array<std::string_view, 5> kNames{"&&", "@>", "<@", "array_position",
                                                   "array_remove"};
  if (!std::ranges::contains(kNames, name) || !arguments[0].type.is_array) return;
  const DataType type = get_element_type(arguments[0].type);
  if (needs_sort_key(type) ? has_physical_equality(type)
                           : !is_float_type(type.id) && type != kJsonType)
    return;
  if (!needs_sort_key(type) || name == "array_remove")
    throw_unsupported(fmt::format("{} on {}[]", name, type));
  for (TypedSql& argument : arguments) {
    argument = {.sql = make_sort_key({argument.sql, argument.type}),
                .type = {.id = TypeId::kBytea, .is_array = argument.type.is_array},
                .is_volatile = argument.is_volatile};
  }
}

TypedSql call_overload(const Overload& overload, std::vector<TypedSql> arguments) {
  if (auto result = specialize_call(*overload.signature, arguments)) return *std::move(result);
  for (std::size_t index = 0; index < arguments.size(); ++index)
    arguments[index] = convert(std::move(arguments[index]), overload.get_argument_type(index));
  specialize_array_search(overload.signature->name, arguments);
  const TypedSql result = expand_call(overload, arguments);
  return result.type.is_array ? make_duckdb_cast(result.sql, result.type) : result;
}

}  // namespace

TypedSql call_builtin(std::string_view name, std::vector<TypedSql> arguments) {
  const auto functions = find_builtin_functions(name);
  const auto function = std::ranges::find_if(functions, [&](const FunctionSignature& signature) {
    return std::ranges::equal(signature.argument_types, get_types(arguments), {}, {},
                              get_base_type);
  });
  FENCELINE_ASSERT(function != functions.end());
  return call_overload({&*function}, std::move(arguments));
}

TypedSql print_call(const BoundExpression& call, Printer& printer) {
  std::vector<TypedSql> arguments = print_expressions(call.arguments, printer);
  const std::vector<DataType>& parameters = call.function->argument_types;
  const auto polymorphic_count = std::ranges::count(parameters, TypeId::kUnknown, &DataType::id);
  Overload overload{call.function};
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    // A single polymorphic argument keeps its representation.
    if (parameters[index].id != TypeId::kUnknown) continue;
    overload.element_type = get_element_type(polymorphic_count == 1 ? arguments[index].type
                                                                    : call.arguments[index]->type);
  }
  return call_overload(overload, std::move(arguments));
}

TypedSql print_generic_call(const BoundExpression& call, Printer& printer) {
  const std::string_view name = call.name;
  if (name.contains("json")) return print_json_call(call, printer);
  std::vector<TypedSql> arguments = print_expressions(call.arguments, printer);
  if (name == "greatest" || name == "least") return print_extremum(name, std::move(arguments));
  if (name == "subscript") return print_subscript(arguments);
  if (name == "round_fraction")
    return make_sql(call.type, "pg_round_fraction({}, {})", arguments[0].sql, arguments[1].sql);
  if (name != "row") return print_variadic(name, arguments);
  for (TypedSql& field : arguments) field.sql = make_sort_key(field);
  return make_sql(kTextType, "row({})", fmt::join(get_sql_list(arguments), ", "));
}

}  // namespace fenceline::dialect
