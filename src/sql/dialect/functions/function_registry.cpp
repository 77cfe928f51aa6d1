#include "sql/dialect/functions/function_registry.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "common/assertion.h"
#include "sql/dialect/functions/run_evaluation.h"

namespace fenceline::dialect {
namespace {

bool is_calendar_type(const DataType& type) {
  return type.id == TypeId::kDate || type.id == TypeId::kTimestamp ||
         type.id == TypeId::kTimestampTz;
}

}  // namespace

DataType parse_declared_type(std::string_view name) {
  DataType type{.is_array = absl::ConsumeSuffix(&name, "[]")};
  if (name == "any") return type;
  const auto descriptions = get_type_descriptions();
  const auto description = std::ranges::find(descriptions, name, &TypeDescription::internal_name);
  FENCELINE_ASSERT(description != descriptions.end());
  type.id = description->id;
  return type;
}

FunctionSignature parse_declaration(std::string_view declaration, std::string duckdb_sql) {
  const std::vector<std::string_view> words =
      absl::StrSplit(declaration, absl::ByAnyChar("(), "), absl::SkipEmpty());
  FunctionSignature signature{
      std::string(words.front()), {}, parse_declared_type(words.back()), std::move(duckdb_sql)};
  for (const std::string_view word : std::span(words).subspan(1, words.size() - 2)) {
    signature.argument_types.push_back(parse_declared_type(word));
  }
  return signature;
}

void FunctionRegistry::add_sql(std::string_view declaration, std::string duckdb_sql) {
  FunctionSignature signature = parse_declaration(declaration, std::move(duckdb_sql));
  signatures[signature.name].push_back(std::move(signature));
}

void FunctionRegistry::add_internal_scalar(duckdb::ScalarFunction function) {
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  function.function = make_interruptible(std::move(function.function));
  scalar_functions.push_back(std::move(function));
}

void FunctionRegistry::add_native(std::string_view name, const NativeFunction& function) {
  // DuckDB cannot tell the overloads for text and numeric apart, so each has its own name.
  const std::string duckdb_name = fmt::format(
      "pg_{}_{}", absl::ascii_isalpha(name[0]) ? name : "operator", scalar_functions.size());
  std::vector<std::string> placeholders;
  for (std::size_t index = 0; index < function.argument_types.size(); ++index) {
    placeholders.push_back(fmt::format("{{{}}}", index));
  }
  signatures[name].push_back({std::string(name), function.argument_types, function.result_type,
                              fmt::format("{}({})", duckdb_name, fmt::join(placeholders, ", "))});
  add_duckdb_function(duckdb_name, function);
}

void FunctionRegistry::add_duckdb_function(std::string_view name, const NativeFunction& function) {
  duckdb::ScalarFunction scalar(std::string(name), {}, to_duckdb_type(function.result_type),
                                function.execute);
  for (const DataType& type : function.argument_types) {
    scalar.arguments.push_back(to_duckdb_type(type));
  }
  if (std::ranges::any_of(function.argument_types, is_calendar_type)) {
    scalar.function = evaluate_once_per_run(function.execute);
  }
  scalar.stability = function.stability;
  add_internal_scalar(std::move(scalar));
}

const FunctionRegistry& get_function_registry() {
  static const FunctionRegistry kRegistry = [] {
    FunctionRegistry registry;
    for (const auto add_functions :
         {add_aggregate_functions, add_array_functions, add_binary_string_functions,
          add_catalog_type_functions, add_datetime_arithmetic, add_datetime_conversions,
          add_datetime_field_functions, add_datetime_formatting, add_datetime_parsing,
          add_decimal_functions, add_float_functions, add_integer_functions, add_json_functions,
          add_number_formatting, add_numeric_functions, add_numeric_power_functions,
          add_pattern_functions, add_string_functions, add_text_conversion_functions}) {
      add_functions(registry);
    }
    return registry;
  }();
  return kRegistry;
}

std::span<const FunctionSignature> find_builtin_functions(std::string_view name) {
  const auto& signatures = get_function_registry().signatures;
  const auto entry = signatures.find(name);
  if (entry == signatures.end()) return {};
  return entry->second;
}

}  // namespace fenceline::dialect
