#include <algorithm>

#include "sql/dialect/analyzer/comparison.h"
#include "sql/dialect/analyzer/decimal_arithmetic.h"
#include "sql/dialect/analyzer/translation.h"

namespace fenceline::dialect {
namespace {

using SqlList = std::vector<std::string>;

/// Builds an expression that yields one of `branches`. `format` receives their SQL.
TypedSql select_branch(std::vector<TypedSql> branches, const DataType& type, auto format) {
  const std::int32_t type_modifier = find_common_type_modifier(branches);
  std::vector<DataType> decimal_types;
  for (const TypedSql& branch : branches) {
    if (!is_null_literal(branch)) decimal_types.push_back(get_fastest_form(branch).type);
  }
  const auto decimal_type =
      type == kNumericType ? find_common_decimal(decimal_types) : std::nullopt;
  const auto format_as_type = [&](const DataType& target) {
    SqlList values;
    for (const TypedSql& branch : branches) {
      values.push_back(coerce(is_decimal(target) ? get_fastest_form(branch) : branch, target).sql);
    }
    return with_type_modifier(make_sql(target, "{}", format(values)), type_modifier);
  };
  TypedSql result = format_as_type(decimal_type.value_or(type));
  if (!decimal_type) return result;
  if (is_volatile(result.sql)) return format_as_type(type);
  SqlList scales;
  for (const TypedSql& branch : branches) {
    scales.push_back(is_null_literal(branch) ? "CAST(NULL AS INTEGER)" : get_scale_sql(branch));
  }
  return make_scaled_decimal(std::move(result), format(scales));
}

/// `results` has the ELSE result first, which is the order in which PostgreSQL chooses the type.
TypedSql make_case(const SqlList& conditions, std::vector<TypedSql> results) {
  const DataType type = choose_common_type(results, "CASE");
  return select_branch(std::move(results), type, [&](const SqlList& values) {
    std::string sql = "CASE";
    for (std::size_t index = 0; index < conditions.size(); ++index) {
      sql += fmt::format(" WHEN {} THEN {}", conditions[index], values[index + 1]);
    }
    return fmt::format("{} ELSE {} END", sql, values[0]);
  });
}

/// Yields `second` if `first` is NULL or the comparison of `second` with `first` holds.
TypedSql choose_extremum(std::string_view comparison, const TypedSql& first,
                         const TypedSql& second) {
  const auto choose = [&](const TypedSql& candidate) {
    return make_case(
        {fmt::format("({} OR {} IS NULL)", make_comparison(comparison, candidate, first).sql,
                     get_fastest_form(first).sql)},
        {first, candidate});
  };
  return evaluate_once(second, choose);
}

TypedSql translate_extremum(std::string_view name, std::vector<TypedSql>& arguments) {
  const DataType type = choose_common_type(arguments, name == "least" ? "LEAST" : "GREATEST");
  if (!needs_sort_key(type)) {
    unify_types(arguments, name);
    return with_type_modifier(
        make_sql(type, "{}({})", name, fmt::join(get_sql_list(arguments), ", ")),
        arguments[0].type_modifier);
  }
  for (TypedSql& argument : arguments) {
    if (type != kNumericType) argument = coerce(std::move(argument), type);
  }
  const std::int32_t type_modifier = find_common_type_modifier(arguments);
  std::erase_if(arguments, is_null_literal);
  // A tournament, since each comparison repeats its operands. The first of equal values wins.
  while (arguments.size() > 1) {
    for (std::size_t index = 0; index + 1 < arguments.size(); ++index) {
      arguments[index] = evaluate_once(arguments[index], [&](const TypedSql& first) {
        return choose_extremum(name == "least" ? "<" : ">", first, arguments[index + 1]);
      });
      arguments.erase(arguments.begin() + static_cast<std::ptrdiff_t>(index) + 1);
    }
  }
  return with_type_modifier(arguments[0], type_modifier);
}

TypedSql translate_nullif(TypedSql value, const TypedSql& other) {
  const TypedSql is_equal = make_comparison("=", value, other);
  // The result has the type of the operator's first parameter.
  const std::optional<DataType> common = find_common_type(std::array{value.type, other.type});
  if (is_string(value.type)) {
    if (value.type.id == TypeId::kVarchar) value = coerce(std::move(value), kTextType);
  } else if (is_unknown(value.type) || (common == kNumericType && is_integer(value.type))) {
    value = common == kNumericType
                ? coerce_to_numeric(std::move(value))
                : coerce(std::move(value), is_string(*common) ? kTextType : *common);
  } else if ((common == kDoubleType || common == DataType{TypeId::kReal}) &&
             value.type.id != TypeId::kReal) {
    value = coerce(std::move(value), kDoubleType);
  }
  return with_type_modifier(make_case({is_equal.sql}, {value, TypedSql{"NULL"}}),
                            value.type_modifier);
}

TypedSql translate_branches(const std::optional<TypedSql>& operand,
                            std::span<const Expression> arguments, Scope& scope) {
  SqlList conditions;
  std::vector<TypedSql> results(1);
  std::size_t length = 0;
  for (; arguments.size() > 1; arguments = arguments.subspan(2)) {
    TypedSql test = translate_expression(arguments[0], scope);
    conditions.push_back(operand ? make_comparison("=", *operand, std::move(test)).sql
                                 : coerce_argument(std::move(test), kBooleanType, "CASE/WHEN").sql);
    check_sql_length(length += conditions.back().size());
    results.push_back(translate_expression(arguments[1], scope));
  }
  results[0] = translate_expression(arguments[0], scope);
  return make_case(conditions, std::move(results));
}

TypedSql translate_coalesce(std::vector<TypedSql> arguments) {
  // DuckDB would evaluate a repeated subexpression, which may fail, for every row, unless it is in
  // a CASE.
  for (TypedSql& argument : std::span(arguments).subspan(1)) {
    if (!argument.is_constant &&
        (argument.sql.contains("pg_operator") || argument.sql.contains("pg_decimal_divide"))) {
      argument = make_null_unless({"pg_opaque_true()"}, std::move(argument));
    }
  }
  const DataType type = choose_common_type(arguments, "COALESCE");
  return select_branch(std::move(arguments), type, [](const SqlList& values) {
    return fmt::format("coalesce({})", fmt::join(values, ", "));
  });
}

}  // namespace

TypedSql translate_case(const Expression& expression, Scope& scope) {
  const std::span<const Expression> arguments = expression.arguments;
  if (expression.kind == ExpressionKind::kCase)
    return translate_branches(std::nullopt, arguments, scope);
  return evaluate_once(resolve_unknown(translate_expression(arguments[0], scope)),
                       [&](const TypedSql& operand) {
                         return translate_branches(operand, arguments.subspan(1), scope);
                       });
}

TypedSql make_null_unless(const TypedSql& condition, TypedSql value) {
  return with_type_modifier(make_case({condition.sql}, {TypedSql{"NULL"}, value}),
                            value.type_modifier);
}

std::optional<TypedSql> translate_conditional(std::string_view name,
                                              std::vector<TypedSql>& arguments) {
  if (arguments.empty()) return std::nullopt;
  if (name == "nullif" && arguments.size() == 2) {
    return evaluate_once(arguments[0], [&](TypedSql value) {
      return translate_nullif(std::move(value), arguments[1]);
    });
  }
  if (name == "greatest" || name == "least") return translate_extremum(name, arguments);
  if (name == "coalesce") return translate_coalesce(std::move(arguments));
  return std::nullopt;
}

}  // namespace fenceline::dialect
