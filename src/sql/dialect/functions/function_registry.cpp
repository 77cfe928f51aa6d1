#include "sql/dialect/functions/function_registry.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "common/assertion.h"

namespace fenceline::dialect {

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

ScalarKernel& FunctionRegistry::add_overload(std::string_view name, ScalarKernel kernel,
                                             std::string duckdb_sql) {
  if (duckdb_sql.empty()) {
    // DuckDB cannot tell the overloads for text and numeric apart, so each has its own name.
    kernel.duckdb_name =
        fmt::format("pg_{}_{}", absl::ascii_isalpha(name[0]) ? name : "operator", kernels.size());
    std::vector<std::string> placeholders;
    for (std::size_t index = 0; index < kernel.argument_types.size(); ++index)
      placeholders.push_back(fmt::format("{{{}}}", index));
    duckdb_sql = fmt::format("{}({})", kernel.duckdb_name, fmt::join(placeholders, ", "));
  }
  ScalarKernel& added = kernels.emplace_back(std::move(kernel));
  signatures[name].push_back(
      {std::string(name), added.argument_types, added.result_type, std::move(duckdb_sql), &added});
  return added;
}

const FunctionRegistry& get_function_registry() {
  static const FunctionRegistry kRegistry = [] {
    FunctionRegistry registry;
    for (const auto add_functions :
         {add_array_functions,         add_binary_string_functions, add_catalog_type_functions,
          add_datetime_arithmetic,     add_datetime_conversions,    add_datetime_field_functions,
          add_datetime_formatting,     add_datetime_parsing,        add_float_functions,
          add_inet_functions,          add_integer_functions,       add_json_functions,
          add_json_operators,          add_number_formatting,       add_numeric_functions,
          add_numeric_power_functions, add_pattern_functions,       add_percentile_functions,
          add_string_functions,        add_user_type_functions}) {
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

const ScalarKernel* find_internal_function(std::string_view name,
                                           std::span<const DataType> argument_types) {
  for (const ScalarKernel& kernel : get_function_registry().kernels) {
    if (kernel.duckdb_name == name && std::ranges::equal(kernel.argument_types, argument_types))
      return &kernel;
  }
  return nullptr;
}

}  // namespace fenceline::dialect
