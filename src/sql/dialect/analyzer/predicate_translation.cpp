#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/dialect/analyzer/comparison.h"
#include "sql/dialect/analyzer/translation.h"
#include "sql/dialect/parser/query_cursor.h"

namespace fenceline::dialect {
namespace {

using enum ExpressionKind;
using Row = std::vector<TypedSql>;

/// Treats a value that is not a row as a row of one field.
Row translate_fields(const Expression& expression, Scope& scope) {
  if (expression.kind == kRow) return translate_expressions(expression.arguments, scope);
  return {translate_expression(expression, scope)};
}

void check_field_counts(const Row& left, const Row& right) {
  if (left.size() == right.size()) return;
  throw_error_at(right[0].position, ErrorCode::kSyntaxError,
                 "unequal number of entries in row expressions");
}

TypedSql compare_rows(std::string_view name, const Row& left, const Row& right,
                      StatementState& state) {
  check_field_counts(left, right);
  const auto compare_field = [&](std::string_view field_operator, std::size_t index) {
    return coerce_argument(call_function(field_operator, {left[index], right[index]}, state),
                           kBooleanType, "a row or array comparison");
  };
  if (left.size() == 1) return compare_field(name, 0);
  if (!is_comparison_operator(name)) throw_unsupported(fmt::format("operator {} on rows", name));
  if (name == "=" || name == "<>") {
    Row conditions;
    for (std::size_t index = 0; index < left.size(); ++index)
      conditions.push_back(compare_field(name, index));
    return join_conditions(conditions, name == "=" ? "AND" : "OR");
  }
  // The bound on the first field stands alone, so that the scan can prune with it.
  check_nesting_depth(left.size());
  const std::string strict(name.substr(0, 1));
  TypedSql result = compare_field(name, left.size() - 1);
  for (std::size_t index = left.size() - 1; index-- > 0;) {
    result = make_sql(kBooleanType, "({} AND ({} OR CASE WHEN {} THEN {} END))",
                      compare_field(strict + "=", index).sql, compare_field(strict, index).sql,
                      compare_field("=", index).sql, result.sql);
  }
  return result;
}

TypedSql translate_test(const Expression& expression, Scope& scope) {
  const std::string_view negation = expression.is_negated ? "NOT " : "";
  if (expression.text == "null") {
    Row conditions = translate_fields(expression.arguments[0], scope);
    for (TypedSql& field : conditions)
      field = make_sql(kBooleanType, "({} IS {}NULL)", field.sql, negation);
    return conditions.size() == 1 ? conditions[0] : join_conditions(conditions, "AND");
  }
  const std::string value = absl::AsciiStrToUpper(expression.text);
  const TypedSql operand = coerce_argument(translate_expression(expression.arguments[0], scope),
                                           kBooleanType, fmt::format("IS {}{}", negation, value));
  return make_sql(kBooleanType, "({} IS {}{})", operand.sql, negation,
                  value == "UNKNOWN" ? "NULL" : value);
}

TypedSql translate_is_distinct(const Expression& expression, Scope& scope) {
  const Row left = translate_fields(expression.arguments[0], scope);
  const Row right = translate_fields(expression.arguments[1], scope);
  check_field_counts(left, right);
  Row conditions;
  for (std::size_t index = 0; index < left.size(); ++index) {
    const std::vector<std::string> keys =
        get_sql_list(make_comparison_keys({left[index], right[index]}, "="));
    conditions.push_back(make_sql(kBooleanType, "({} IS DISTINCT FROM {})", keys[0], keys[1]));
  }
  return join_conditions(conditions, "OR");
}

TypedSql translate_between(const Expression& expression, Scope& scope) {
  const Row operand = translate_fields(expression.arguments[0], scope);
  const Row lower = translate_fields(expression.arguments[1], scope);
  const Row upper = translate_fields(expression.arguments[2], scope);
  const auto test_range = [&](const Row& first, const Row& last) {
    return join_conditions(std::array{compare_rows(">=", operand, first, scope.state),
                                      compare_rows("<=", operand, last, scope.state)},
                           "AND");
  };
  if (expression.text.empty()) return test_range(lower, upper);
  return join_conditions(std::array{test_range(lower, upper), test_range(upper, lower)}, "OR");
}

/// `values` are the operand and then the list.
TypedSql make_in_list(Row values) {
  const std::vector<std::string> keys = get_sql_list(make_comparison_keys(std::move(values), "="));
  return make_sql(kBooleanType, "({} IN ({}))", keys[0],
                  fmt::join(std::span(keys).subspan(1), ", "));
}

/// PostgreSQL gives a common type only to the constants of the list, and compares each other item
/// by itself. That matters if the type of all `values` is real, or if they have none.
TypedSql compare_with_list(Row values) {
  const std::optional<DataType> type = find_common_type(get_types(values));
  if (type && !has_id(*type, TypeId::kReal)) return make_in_list(std::move(values));
  const TypedSql& operand = values[0];
  Row conditions;
  Row constants{operand};
  for (const TypedSql& item : std::span(values).subspan(1)) {
    item.is_constant ? constants.push_back(item)
                     : conditions.push_back(make_comparison("=", operand, item));
  }
  const std::span items = std::span(constants).subspan(1);
  const std::optional<DataType> item_type = find_common_type(get_types(constants));
  if (items.size() > 1 && item_type) {
    for (TypedSql& item : items) {
      item = coerce(std::move(item), *item_type);
    }
    // An operator compares a real with any other number in double precision.
    if (has_id(*item_type, TypeId::kReal) && operand.type != *item_type &&
        !is_unknown(operand.type))
      constants[0] = coerce(operand, kDoubleType);
    conditions.push_back(make_in_list(std::move(constants)));
  } else {
    for (const TypedSql& item : items) conditions.push_back(make_comparison("=", operand, item));
  }
  return join_conditions(conditions, "OR");
}

TypedSql translate_in(const Expression& expression, Scope& scope) {
  if (expression.arguments[0].kind != kRow)
    return compare_with_list(translate_expressions(expression.arguments, scope));
  const Row operand = translate_fields(expression.arguments[0], scope);
  Row conditions;
  std::size_t length = 0;
  for (const Expression& item : std::span(expression.arguments).subspan(1)) {
    conditions.push_back(compare_rows("=", operand, translate_fields(item, scope), scope.state));
    check_sql_length(length += conditions.back().sql.size());
  }
  return join_conditions(conditions, "OR");
}

/// Returns the subquery of `expression` as a FROM item, and its columns.
std::pair<std::string, Row> bind_subquery(const Expression& expression, std::size_t column_count,
                                          Scope& scope) {
  TranslatedFrom from =
      bind_query(translate_subquery(expression, scope, column_count), scope.state);
  Row fields;
  for (const ScopeColumn& column : from.tables[0]->columns) fields.push_back(column.value);
  return {std::move(from.sql), std::move(fields)};
}

TypedSql compare_with_subquery(const Expression& expression, Scope& scope) {
  const Row left = translate_fields(expression.arguments[0], scope);
  const auto [from_sql, right] = bind_subquery(expression, left.size(), scope);
  const bool is_any = expression.kind == kAny;
  if (left.size() == 1 && is_comparison_operator(expression.text)) {
    const std::vector<std::string> keys =
        get_sql_list(make_comparison_keys({left[0], right[0]}, expression.text));
    return make_sql(kBooleanType, "({} {} {} (SELECT {} FROM {}))", keys[0], expression.text,
                    is_any ? "ANY" : "ALL", keys[1], from_sql);
  }
  // The first row with the deciding result decides; otherwise an unknown result does.
  return make_sql(kBooleanType,
                  "CASE WHEN EXISTS (SELECT 1 FROM {0} WHERE {1}{2}) THEN {3} "
                  "WHEN NOT EXISTS (SELECT 1 FROM {0} WHERE {2} IS NULL) THEN NOT {3} END",
                  from_sql, is_any ? "" : "NOT ",
                  compare_rows(expression.text, left, right, scope.state).sql, is_any);
}

TypedSql compare_with_row(const Expression& expression, Scope& scope) {
  const Row left = translate_fields(expression.arguments[0], scope);
  const Expression& right = expression.arguments.back();
  if (expression.arguments.size() != 2 || (right.kind != kRow && right.kind != kScalarSubquery))
    throw_unsupported("a row value in this position", expression.position);
  if (right.kind == kRow)
    return compare_rows(expression.text, left, translate_fields(right, scope), scope.state);
  const auto [from_sql, fields] = bind_subquery(right, left.size(), scope);
  return make_sql(kBooleanType, "(SELECT {} FROM {})",
                  compare_rows(expression.text, left, fields, scope.state).sql, from_sql);
}

TypedSql compare_with_array(const Expression& expression, Scope& scope) {
  TypedSql value = translate_expression(expression.arguments[0], scope);
  TypedSql array = translate_expression(expression.arguments[1], scope);
  if (is_vector(array.type)) array = call_function("unnest", {array}, scope.state);
  if (is_unknown(array.type)) {
    const bool is_text = is_unknown(value.type) || is_string(value.type);
    array =
        coerce(std::move(array), get_array_type(is_text ? kTextType : get_base_type(value.type)));
  }
  if (!array.type.is_array) {
    throw_error_at(expression.position, ErrorCode::kWrongObjectType,
                   "op ANY/ALL (array) requires array on right side");
  }
  const bool is_any = expression.kind == kAny;
  const std::string_view negation = is_any ? "" : "NOT ";
  std::string needle = is_any ? "true" : "false";
  const TypedSql haystack = transform_elements(array, [&](const TypedSql& element) {
    if (expression.text != (is_any ? "=" : "<>")) {
      return compare_rows(expression.text, {value}, {element}, scope.state);
    }
    std::vector<TypedSql> keys = make_comparison_keys({value, element}, expression.text);
    needle = std::move(keys[0].sql);
    return std::move(keys[1]);
  });
  return make_sql(kBooleanType, "({}pg_any({}, {}))", negation, needle, haystack.sql);
}

}  // namespace

TypedSql join_conditions(std::span<const TypedSql> conditions, std::string_view keyword) {
  // The time that DuckDB takes to plan is quadratic in their number.
  constexpr std::size_t kMaxConditionCount = 10'000;
  if (conditions.size() > kMaxConditionCount) {
    throw_error(ErrorCode::kStatementTooComplex, "{} joins more than {} conditions", keyword,
                kMaxConditionCount);
  }
  const std::string separator = fmt::format(" {} ", keyword);
  return make_sql(kBooleanType, "({})", fmt::join(get_sql_list(conditions), separator));
}

TypedSql translate_predicate(const Expression& expression, Scope& scope) {
  switch (expression.kind) {
    case kAnd:
    case kOr:
    case kNot: {
      const std::string_view keyword = expression.kind == kAnd  ? "AND"
                                       : expression.kind == kOr ? "OR"
                                                                : "NOT";
      Row operands;
      for (const Expression& operand : expression.arguments) {
        operands.push_back(
            coerce_argument(translate_expression(operand, scope), kBooleanType, keyword));
      }
      // The cast keeps DuckDB from inverting a comparison, which would no longer match GROUP BY.
      if (expression.kind == kNot)
        return make_sql(kBooleanType, "(NOT CAST({} AS BOOLEAN))", operands[0].sql);
      return join_conditions(operands, keyword);
    }
    case kIs:
      return translate_test(expression, scope);
    case kIsDistinct:
      return translate_is_distinct(expression, scope);
    case kBetween:
      return translate_between(expression, scope);
    case kIn:
      return translate_in(expression, scope);
    case kAny:
    case kAll:
      return expression.subquery ? compare_with_subquery(expression, scope)
                                 : compare_with_array(expression, scope);
    default:
      return compare_with_row(expression, scope);
  }
}

}  // namespace fenceline::dialect
