#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>

#include "schema/object_identifier.h"
#include "sql/dialect/analyzer/translation.h"

namespace fenceline::dialect {
namespace {

using enum ExpressionKind;

constexpr std::size_t kMaxParameterCount = 65535;
constexpr std::int64_t kMaxFractionDigits = 6;

TypedSql translate_parameter(const Expression& expression, StatementState& state) {
  std::size_t number = 0;
  if (!absl::SimpleAtoi(expression.text, &number) || number == 0 || number > kMaxParameterCount) {
    throw_error_at(expression.position, ErrorCode::kUndefinedParameter, "there is no parameter ${}",
                   expression.text);
  }
  if (state.parameter_types.size() < number) state.parameter_types.resize(number);
  DataType& type = state.parameter_types[number - 1];
  const std::string sql = fmt::format("${}", number);
  return is_unknown(type) ? TypedSql{.sql = sql, .parameter_type = &type}
                          : make_duckdb_cast(sql, type);
}

TypedSql translate_array(const Expression& expression, Scope& scope,
                         std::optional<DataType> element_type) {
  if (expression.subquery) {
    const TranslatedQuery query = translate_subquery(expression, scope, 1);
    const TypedSql& element = query.columns[0].value;
    return with_type_modifier(make_sql(get_array_type(element.type), "ARRAY({})", query.sql),
                              element.type_modifier);
  }
  std::vector<TypedSql> elements = translate_expressions(expression.arguments, scope);
  if (element_type) {
    for (TypedSql& element : elements)
      element = coerce(element, *element_type, CastContext::kExplicit);
  } else if (elements.empty()) {
    throw_error_at(expression.position, ErrorCode::kIndeterminateDatatype,
                   "cannot determine type of empty array");
  } else {
    element_type = unify_types(elements, "ARRAY");
  }
  return with_type_modifier(
      make_duckdb_cast(fmt::format("[{}]", fmt::join(get_sql_list(elements), ", ")),
                       get_array_type(*element_type)),
      find_common_type_modifier(elements));
}

TypedSql translate_subscript(const Expression& expression, Scope& scope) {
  std::vector<TypedSql> operands = translate_expressions(expression.arguments, scope);
  const bool is_slice = operands.size() == 3;
  if (expression.arguments[0].kind == kSubscript)
    throw_unsupported("a repeated subscript", expression.position);
  if (is_vector(operands[0].type) && !is_slice) {
    operands = {call_function("unnest", {operands[0]}, scope.state),
                call_function("+", {operands[1], make_number_constant("1")}, scope.state)};
  }
  if (!operands[0].type.is_array) {
    throw_error_at(expression.position, ErrorCode::kDatatypeMismatch,
                   "cannot subscript type {} because it does not support subscripting",
                   operands[0].type);
  }
  const TypedSql index = coerce_argument(operands[1], kIntegerType, "a subscript");
  if (is_slice) {
    const std::string slice =
        fmt::format("list_slice({}, pg_slice_bound({}), pg_slice_bound({}))", operands[0].sql,
                    index.sql, coerce_argument(operands[2], kIntegerType, "a subscript").sql);
    return with_type_modifier(make_duckdb_cast(slice, operands[0].type), operands[0].type_modifier);
  }
  return with_type_modifier(
      make_duckdb_cast(fmt::format("list_extract({}, greatest({}, 0))", operands[0].sql, index.sql),
                       get_element_type(operands[0].type)),
      operands[0].type_modifier);
}

TypedSql translate_cast(const Expression& expression, Scope& scope) {
  const Expression& operand = expression.arguments[0];
  TypeSyntax syntax = expression.type;
  std::optional<std::int64_t> fraction_digits;
  if (syntax.name.starts_with("time") && syntax.modifiers.size() == 1 && !syntax.is_array) {
    fraction_digits = std::exchange(syntax.modifiers, {})[0];
  }
  const Result<DataType> type = resolve_type(syntax);
  if (!type) throw_error(type.error());
  if (is_oid_alias(*type)) {
    return call_function(syntax.name, {translate_expression(operand, scope)}, scope.state);
  }
  const bool is_json_literal = has_id(*type, TypeId::kJson) && operand.kind == kString;
  if (type->id == TypeId::kBpchar || (type->id == TypeId::kJson && !is_json_literal) ||
      type->id == TypeId::kUnknown) {
    throw_unsupported(fmt::format("a cast to {}", *type), expression.position);
  }
  TypedSql value = operand.kind == kArray && type->is_array
                       ? translate_array(operand, scope, get_element_type(*type))
                       : translate_expression(operand, scope);
  if (*type == kNumericType)
    return with_type_modifier(coerce_to_numeric(std::move(value), CastContext::kExplicit), -1);
  value = coerce(std::move(value), *type, CastContext::kExplicit);
  // The result is no longer a literal, whose type would depend on its value.
  value.literal.reset();
  if (!fraction_digits) return with_type_modifier(std::move(value), get_type_modifier(*type));
  return with_type_modifier(
      make_sql(*type, "pg_round_fraction({}, {})", value.sql, *fraction_digits),
      static_cast<std::int32_t>(std::min(*fraction_digits, kMaxFractionDigits)));
}

TypedSql translate_by_kind(const Expression& expression, Scope& scope) {
  switch (expression.kind) {
    case kNull:
      return {"NULL"};
    case kBoolean:
      return {.sql = expression.text, .type = kBooleanType, .input_text = expression.text};
    case kNumber:
      return make_number_constant(expression.text);
    case kString:
      return {.sql = quote_string(expression.text),
              .literal = expression.text,
              .input_text = expression.text};
    case kParameter:
      return translate_parameter(expression, scope.state);
    case kDefault:
      throw_error_at(expression.position, ErrorCode::kSyntaxError,
                     "DEFAULT is not allowed in this context");
    case kColumn:
      return scope.resolve_column(expression);
    case kStar:
    case kRow:
      throw_unsupported("a row value in this position", expression.position);
    case kOperator:
      if (expression.arguments[0].kind == kRow) return translate_predicate(expression, scope);
      return call_function(expression.text, translate_expressions(expression.arguments, scope),
                           scope.state);
    case kExists:
      ++scope.state.variable_count;
      return make_sql(kBooleanType, "(EXISTS ({}))",
                      translate_query(*expression.subquery, scope).sql);
    case kScalarSubquery: {
      const TranslatedQuery query = translate_subquery(expression, scope, 1);
      const TypedSql& output = query.columns[0].value;
      return with_type_modifier(make_sql(output.type, "({})", query.sql), output.type_modifier);
    }
    case kArray:
      return translate_array(expression, scope, std::nullopt);
    case kSubscript:
      return translate_subscript(expression, scope);
    case kCase:
    case kSimpleCase:
      return translate_case(expression, scope);
    case kCast:
      return translate_cast(expression, scope);
    case kFunction:
      return translate_call(expression, scope);
    default:
      return translate_predicate(expression, scope);
  }
}

bool evaluates_conditionally(const Expression& expression) {
  return expression.kind == kCase || expression.kind == kSimpleCase ||
         (expression.kind == kFunction && expression.text == "coalesce");
}

/// Whether `expression` computes a new value, although its translation may be that of an operand.
bool drops_type_modifier(const Expression& expression) {
  constexpr auto kConditionals =
      std::to_array<std::string_view>({"coalesce", "nullif", "greatest", "least"});
  return expression.kind == kOperator ||
         (expression.kind == kFunction && !std::ranges::contains(kConditionals, expression.text));
}

}  // namespace

TypedSql translate_expression(const Expression& expression, Scope& scope) {
  StatementState& state = scope.state;
  const std::size_t variable_count = state.variable_count;
  const bool had_grouping_error = scope.grouping_error.has_value();
  const bool had_set_returning_calls = std::exchange(scope.has_set_returning_calls, false);
  TypedSql value = translate_by_kind(expression, scope);
  if (scope.has_set_returning_calls && evaluates_conditionally(expression))
    throw_unsupported("a set-returning function in CASE or COALESCE", expression.position);
  scope.has_set_returning_calls |= had_set_returning_calls;
  if (drops_type_modifier(expression)) value.type_modifier = -1;
  value.is_constant = state.variable_count == variable_count;
  if (scope.clause <= Clause::kWindow && !value.is_constant &&
      scope.match_grouped_expression(value) && !had_grouping_error) {
    scope.grouping_error.reset();
  }
  value.position = expression.position;
  state.count_generated_bytes(value.sql.size());
  return value;
}

TypedSql translate_in_clause(const Expression& expression, Scope& scope, Clause clause) {
  const ClauseGuard guard(scope, clause);
  return translate_expression(expression, scope);
}

std::vector<TypedSql> translate_expressions(std::span<const Expression> expressions, Scope& scope) {
  std::vector<TypedSql> values;
  values.reserve(expressions.size());
  for (const Expression& expression : expressions)
    values.push_back(translate_expression(expression, scope));
  return values;
}

std::string translate_condition(const std::optional<Expression>& condition, Scope& scope,
                                Clause clause, std::string_view keyword) {
  if (!condition) return "";
  const TypedSql value = translate_in_clause(*condition, scope, clause);
  return fmt::format(" {} {}", keyword, coerce_argument(value, kBooleanType, keyword).sql);
}

TranslatedQuery translate_subquery(const Expression& expression, Scope& scope,
                                   std::size_t column_count) {
  ++scope.state.variable_count;
  TranslatedQuery query = translate_query(*expression.subquery, scope);
  if (query.columns.size() != column_count) {
    throw_error_at(expression.position, ErrorCode::kSyntaxError, "subquery has too {} columns",
                   query.columns.size() > column_count ? "many" : "few");
  }
  return query;
}

}  // namespace fenceline::dialect
