#include <algorithm>

#include "sql/dialect/printer/comparison.h"
#include "sql/dialect/printer/decimal_arithmetic.h"
#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {
namespace {

using SqlList = std::vector<std::string>;

/// Builds an expression that yields one of `branches`. `format` receives their SQL.
TypedSql select_branch(std::span<const TypedSql> branches, auto format) {
  const DataType type = choose_representation(branches);
  const bool is_volatile = std::ranges::any_of(branches, &TypedSql::is_volatile);
  std::vector<DataType> decimal_types;
  for (const TypedSql& branch : branches) {
    if (!is_null_constant(branch)) decimal_types.push_back(get_fastest_form(branch).type);
  }
  const auto decimal_type = type == kNumericType && !is_volatile && !decimal_types.empty()
                                ? find_common_decimal(decimal_types)
                                : std::nullopt;
  SqlList values;
  for (const TypedSql& branch : branches) {
    values.push_back(
        convert(decimal_type ? get_fastest_form(branch) : branch, decimal_type.value_or(type)).sql);
  }
  TypedSql result = make_sql(decimal_type.value_or(type), "{}", format(values));
  result.is_volatile = is_volatile;
  if (!decimal_type) return result;
  SqlList scales;
  for (const TypedSql& branch : branches) {
    scales.push_back(is_null_constant(branch) ? "CAST(NULL AS INTEGER)" : get_scale_sql(branch));
  }
  return make_scaled_decimal(std::move(result), format(scales));
}

/// `results` has one more element than `conditions`: the ELSE result.
TypedSql make_case(std::span<const TypedSql> conditions, std::vector<TypedSql> results) {
  // The scales of a faster form would evaluate the conditions again.
  results[0].is_volatile |= std::ranges::any_of(conditions, &TypedSql::is_volatile);
  return select_branch(results, [&](const SqlList& values) {
    std::string sql = "CASE";
    for (std::size_t index = 0; index < conditions.size(); ++index)
      sql += fmt::format(" WHEN {} THEN {}", conditions[index].sql, values[index]);
    return fmt::format("{} ELSE {} END", sql, values.back());
  });
}

/// Yields `second` if `first` is NULL or the comparison of `second` with `first` holds.
TypedSql choose_extremum(std::string_view comparison, const TypedSql& first,
                         const TypedSql& second) {
  const auto choose = [&](const TypedSql& candidate) {
    const TypedSql condition =
        make_sql(kBooleanType, "({} OR {} IS NULL)",
                 make_comparison(comparison, candidate, first).sql, get_fastest_form(first).sql);
    return make_case({&condition, 1}, {candidate, first});
  };
  return evaluate_once(second, choose);
}

}  // namespace

TypedSql print_extremum(std::string_view name, std::vector<TypedSql> arguments) {
  const DataType type = choose_representation(arguments);
  if (!needs_sort_key(type)) {
    unify_representations(arguments);
    const std::string list = fmt::format("{}", fmt::join(get_sql_list(arguments), ", "));
    // DuckDB's functions restore a real or an array from its sort key, which has no -0.
    if (has_id(type, TypeId::kReal))
      return make_duckdb_cast(fmt::format("{}({}, CAST(NULL AS DOUBLE))", name, list), type);
    if (!type.is_array || !is_float_type(type.id)) return make_sql(type, "{}({})", name, list);
    return make_duckdb_cast(
        fmt::format("list_reduce([{}], lambda best, other: CASE WHEN {}(best, other) IS NOT "
                    "DISTINCT FROM best THEN best ELSE other END)",
                    list, name),
        type);
  }
  std::erase_if(arguments, is_null_constant);
  if (arguments.empty()) return make_constant(type, Null());
  if (type.is_array && arguments.size() > 1) throw_unsupported(fmt::format("{} of {}", name, type));
  // A tournament, since each comparison repeats its operands. The first of equal values wins.
  while (arguments.size() > 1) {
    for (std::size_t index = 0; index + 1 < arguments.size(); ++index) {
      check_statement_limits();
      arguments[index] = evaluate_once(arguments[index], [&](const TypedSql& first) {
        return choose_extremum(name == "least" ? "<" : ">", first, arguments[index + 1]);
      });
      arguments.erase(arguments.begin() + static_cast<std::ptrdiff_t>(index) + 1);
    }
  }
  return arguments[0];
}

TypedSql print_case(const BoundExpression& node, Printer& printer) {
  std::vector<TypedSql> conditions;
  std::vector<TypedSql> results;
  for (std::size_t index = 0; index < node.arguments.size(); ++index) {
    const bool is_condition = index % 2 == 0 && index + 1 < node.arguments.size();
    (is_condition ? conditions : results)
        .push_back(print_expression(node.arguments[index], printer));
  }
  return make_case(conditions, std::move(results));
}

TypedSql print_coalesce(const BoundExpression& node, Printer& printer) {
  std::vector<TypedSql> values = print_expressions(node.arguments, printer);
  // DuckDB would evaluate a repeated subexpression, which may fail, for every row, unless it is in
  // a CASE.
  for (std::size_t index = 1; index < values.size(); ++index) {
    if (!values[index].is_constant && node.arguments[index]->flags.can_fail)
      values[index] = make_null_unless({"pg_opaque_true()"}, std::move(values[index]));
  }
  return select_branch(values, [](const SqlList& list) {
    return fmt::format("coalesce({})", fmt::join(list, ", "));
  });
}

TypedSql make_null_unless(const TypedSql& condition, TypedSql value) {
  TypedSql null = make_constant(value.type, Null());
  return make_case({&condition, 1}, {std::move(value), std::move(null)});
}

}  // namespace fenceline::dialect
