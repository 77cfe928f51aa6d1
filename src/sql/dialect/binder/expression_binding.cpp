#include <absl/strings/numbers.h>

#include <algorithm>

#include "schema/number_text.h"
#include "schema/object_identifier.h"
#include "sql/dialect/binder/binding.h"
#include "sql/dialect/binder/user_type_binding.h"

namespace fenceline::dialect {
namespace {

using enum ExpressionKind;

constexpr std::uint32_t kMaxParameterCount = 65535;
constexpr std::int64_t kMaxFractionDigits = 6;

/// The type is the first of integer, bigint and numeric that holds the value.
Bound bind_number(const Expression& number, Binder& binder) {
  if (!number.text.contains('.')) {
    if (const Result<std::int64_t> integer = parse_integer(TypeId::kBigint, number.text)) {
      const DataType type = std::in_range<std::int32_t>(*integer) ? kIntegerType : kBigintType;
      return binder.create_constant(type, *integer, number.position);
    }
  }
  return binder.create_constant(kNumericType, get_or_throw(normalize_numeric_text(number.text)),
                                number.position);
}

Bound bind_parameter(const Expression& expression, Binder& binder) {
  std::uint32_t number = 0;
  if (!absl::SimpleAtoi(expression.text, &number) || number == 0 || number > kMaxParameterCount) {
    throw_error_at(expression.position, ErrorCode::kUndefinedParameter, "there is no parameter ${}",
                   expression.text);
  }
  std::vector<DataType>& types = binder.statement.parameter_types;
  if (types.size() < number) types.resize(number);
  return binder.create_node({.kind = BoundKind::kParameter,
                             .type = types[number - 1],
                             .position = expression.position,
                             .index = number - 1});
}

/// Binds a scalar subquery, or ARRAY of one.
Bound bind_value_subquery(BoundKind kind, const Expression& expression, Scope& scope) {
  BoundExpression node = bind_subquery(kind, expression, scope, 1);
  const Bound output = node.subquery->outputs[0].expression;
  node.type = kind == BoundKind::kArray ? get_array_type(output->type) : output->type;
  node.type_modifier = output->type_modifier;
  return scope.binder.create_node(node);
}

/// `element_type` is that of an enclosing cast.
Bound bind_array(const Expression& expression, Scope& scope, std::optional<DataType> element_type) {
  if (expression.subquery != nullptr)
    return bind_value_subquery(BoundKind::kArray, expression, scope);
  BoundList elements = bind_expressions(expression.arguments, scope);
  ResultColumn common{"", element_type.value_or(DataType())};
  if (element_type) {
    for (Bound& element : elements)
      element = coerce(scope.binder, element, *element_type, CastContext::kExplicit);
  } else if (elements.empty()) {
    throw_error_at(expression.position, ErrorCode::kIndeterminateDatatype,
                   "cannot determine type of empty array");
  } else {
    common = unify_types(scope.binder, elements, "ARRAY");
  }
  return scope.binder.create_node({.kind = BoundKind::kArray,
                                   .type = get_array_type(common.type),
                                   .type_modifier = common.type_modifier,
                                   .arguments = elements});
}

Bound bind_subscript(const Expression& expression, Scope& scope) {
  Binder& binder = scope.binder;
  BoundList operands = bind_expressions(expression.arguments, scope);
  const bool is_slice = operands.size() == 3;
  if (operands[0]->type == kJsonbType && !is_slice) {
    const Bound step =
        coerce(binder, operands[1], kTextType,
               is_integer(operands[1]->type) ? CastContext::kAssignment : CastContext::kImplicit);
    return call_function(binder, "#>",
                         {operands[0], binder.create_node(BoundKind::kArray,
                                                          get_array_type(kTextType), {&step, 1})});
  }
  if (expression.arguments[0].kind == kSubscript)
    throw_unsupported("a repeated subscript", expression.position);
  if (has_id(operands[0]->type, TypeId::kName) && !is_slice &&
      expression.arguments[1].kind == kNumber && expression.arguments[1].text == "0")
    return coerce(binder, coerce(binder, operands[0], kTextType), {TypeId::kChar},
                  CastContext::kExplicit);
  if (is_vector(operands[0]->type) && !is_slice) {
    const Bound one = binder.create_constant(kIntegerType, std::int64_t{1});
    operands = {call_function(binder, "unnest", {operands[0]}),
                call_function(binder, "+", {operands[1], one})};
  }
  const BoundExpression& array = *operands[0];
  if (!array.type.is_array) {
    throw_error_at(expression.position, ErrorCode::kDatatypeMismatch,
                   "cannot subscript type {} because it does not support subscripting", array.type);
  }
  for (Bound& index : std::span(operands).subspan(1))
    index = coerce_argument(binder, index, kIntegerType, "a subscript");
  return binder.create_node({.kind = BoundKind::kGenericCall,
                             .type = is_slice ? array.type : get_element_type(array.type),
                             .type_modifier = array.type_modifier,
                             .name = "subscript",
                             .arguments = operands});
}

Bound bind_cast(const Expression& expression, Scope& scope) {
  Binder& binder = scope.binder;
  const Expression& operand = expression.arguments[0];
  const TypeSyntax& syntax = *expression.type;
  const bool rounds_fraction = syntax.name.starts_with("time") && syntax.modifiers.size() == 1 &&
                               !syntax.is_array && !names_user_type(syntax);
  const ColumnDefinition target =
      resolve_cast_type(binder, rounds_fraction ? TypeSyntax{syntax.name} : syntax);
  const DataType& type = target.type;
  if (is_oid_alias(type))
    return call_function(binder, syntax.name, {bind_expression(operand, scope)});
  if (type.id == TypeId::kUnknown) {
    throw_unsupported(fmt::format("a cast to {}", type), expression.position);
  }
  Bound value = operand.kind == kArray && type.is_array
                    ? bind_array(operand, scope, get_element_type(type))
                    : bind_expression(operand, scope);
  // As in PostgreSQL, an untyped parameter gets the length of a domain, which its input checks.
  if (target.domain != nullptr && type.max_length != 0 && value->kind == BoundKind::kParameter &&
      is_unknown(binder.statement.parameter_types[value->index])) {
    binder.statement.parameter_types[value->index] = type;
    value = apply_inferred_type(binder, value);
  }
  value = coerce(binder, value, type, CastContext::kExplicit);
  if (target.domain != nullptr) value = check_domain_value(binder, value, *target.domain);
  value = binder.copy_with(value, &BoundExpression::is_cast_result, true);
  value = binder.copy_with(value, &BoundExpression::domain, target.domain);
  if (!rounds_fraction) return binder.copy_with_modifier(value, get_type_modifier(type));
  const std::int64_t digit_count = syntax.modifiers[0];
  return binder.create_node(
      {.kind = BoundKind::kGenericCall,
       .flags = {.can_fail = true},
       .type = type,
       .type_modifier = static_cast<std::int32_t>(std::min(digit_count, kMaxFractionDigits)),
       .name = "round_fraction",
       .arguments = std::array{value, binder.create_constant(kIntegerType, digit_count)}});
}

/// `operand` is that of `CASE operand WHEN`, or null.
Bound bind_branches(Bound operand, std::span<const Expression> branches, Scope& scope) {
  BoundList arguments;
  for (; branches.size() > 1; branches = branches.subspan(2)) {
    const Bound test = bind_expression(branches[0], scope);
    arguments.push_back(operand != nullptr
                            ? make_comparison(scope.binder, "=", operand, test)
                            : coerce_argument(scope.binder, test, kBooleanType, "CASE/WHEN"));
    arguments.push_back(bind_expression(branches[1], scope));
  }
  arguments.push_back(bind_expression(branches[0], scope));
  return make_case(scope.binder, std::move(arguments));
}

Bound bind_case(const Expression& expression, Scope& scope) {
  const std::span<const Expression> arguments = expression.arguments;
  if (expression.kind == kCase) return bind_branches(nullptr, arguments, scope);
  return scope.binder.evaluate_once(
      resolve_unknown(scope.binder, bind_expression(arguments[0], scope)), [&](Bound operand) {
        // The name makes it another group key than the equivalent searched CASE.
        return scope.binder.copy_with(bind_branches(operand, arguments.subspan(1), scope),
                                      &BoundExpression::name, "simple");
      });
}

Bound bind_by_kind(const Expression& expression, Scope& scope) {
  Binder& binder = scope.binder;
  switch (expression.kind) {
    case kNull:
      return binder.create_constant({}, Null(), expression.position);
    case kBoolean:
      return binder.create_constant(kBooleanType, std::int64_t{expression.text == "true"},
                                    expression.position);
    case kNumber:
      return bind_number(expression, binder);
    case kString:
      return binder.create_constant({}, std::string(expression.text), expression.position);
    case kParameter:
      return bind_parameter(expression, binder);
    case kDefault:
      throw_error_at(expression.position, ErrorCode::kSyntaxError,
                     "DEFAULT is not allowed in this context");
    case kColumn:
      return scope.resolve_column(expression);
    case kStar:
    case kRow:
      throw_unsupported("a row value in this position", expression.position);
    case kOperator:
      if (expression.arguments[0].kind == kRow) return bind_predicate(expression, scope);
      return call_function(binder, expression.text, bind_expressions(expression.arguments, scope));
    case kExists:
      return binder.create_node(bind_subquery(BoundKind::kExists, expression, scope, 0));
    case kScalarSubquery:
      return bind_value_subquery(BoundKind::kSubquery, expression, scope);
    case kArray:
      return bind_array(expression, scope, std::nullopt);
    case kSubscript:
      return bind_subscript(expression, scope);
    case kCase:
    case kSimpleCase:
      return bind_case(expression, scope);
    case kCast:
      return bind_cast(expression, scope);
    case kFunction:
      return bind_call(expression, scope);
    default:
      return bind_predicate(expression, scope);
  }
}

bool evaluates_conditionally(const Expression& expression) {
  return expression.kind == kCase || expression.kind == kSimpleCase ||
         (expression.kind == kFunction && expression.text == "coalesce");
}

}  // namespace

Bound bind_expression(const Expression& expression, Scope& scope) {
  Binder& binder = scope.binder;
  const std::size_t initial_cost = binder.statement.cost;
  const auto ungrouped_column = scope.ungrouped_column;
  Bound value = bind_by_kind(expression, scope);
  if (value->flags.has_unnest && evaluates_conditionally(expression))
    throw_unsupported("a set-returning function in CASE or COALESCE", expression.position);
  // A traversal visits a shared operand once for each of its parents.
  if (const std::size_t cost = binder.statement.cost - initial_cost; value->node_count > cost)
    binder.add_cost(value->node_count - cost);
  if (scope.clause <= Clause::kWindow &&
      (value->flags.is_variable || scope.has_grouping_set_syntax)) {
    const Bound key = scope.find_group_key(value);
    if (key != nullptr && (value->flags.is_variable || scope.is_omitted_key(key->index))) {
      if (key != value) check_key_notation(expression, key, scope);
      value = key;
      scope.ungrouped_column = ungrouped_column;
    }
  }
  return binder.copy_with(value, &BoundExpression::position, expression.position);
}

Bound bind_in_clause(const Expression& expression, Scope& scope, Clause clause) {
  const ClauseGuard guard(scope, clause);
  return bind_expression(expression, scope);
}

BoundList bind_expressions(std::span<const Expression> expressions, Scope& scope) {
  BoundList values;
  values.reserve(expressions.size());
  for (const Expression& expression : expressions)
    values.push_back(bind_expression(expression, scope));
  return values;
}

Bound bind_condition(const std::optional<Expression>& condition, Scope& scope, Clause clause,
                     std::string_view keyword) {
  if (!condition) return nullptr;
  return coerce_argument(scope.binder, bind_in_clause(*condition, scope, clause), kBooleanType,
                         keyword);
}

BoundExpression bind_subquery(BoundKind kind, const Expression& expression, Scope& scope,
                              std::size_t column_count) {
  Binder& binder = scope.binder;
  const std::size_t initial_cost = binder.statement.cost;
  const BoundQuery* query = bind_query(*expression.subquery, scope);
  if (kind != BoundKind::kExists && query->column_count != column_count) {
    throw_error_at(expression.position, ErrorCode::kSyntaxError, "subquery has too {} columns",
                   query->column_count > column_count ? "many" : "few");
  }
  if (column_count == 1) binder.subquery_column_names[expression.subquery] = query->outputs[0].name;
  return {.kind = kind,
          .flags = {.is_variable = true,
                    .is_volatile = query->is_volatile,
                    .can_fail = true,
                    .has_subquery = true},
          .type = kBooleanType,
          .node_count = static_cast<std::uint32_t>(binder.statement.cost - initial_cost),
          .subquery = query};
}

Bound make_case(Binder& binder, BoundList arguments) {
  // PostgreSQL considers the ELSE result first when it chooses the type.
  BoundList results{arguments.back()};
  for (std::size_t index = 1; index < arguments.size(); index += 2)
    results.push_back(arguments[index]);
  const ResultColumn common = unify_types(binder, results, "CASE");
  arguments.back() = results[0];
  for (std::size_t index = 1; index < results.size(); ++index)
    arguments[2 * index - 1] = results[index];
  return binder.create_node({.kind = BoundKind::kCase,
                             .type = common.type,
                             .type_modifier = common.type_modifier,
                             .arguments = arguments});
}

}  // namespace fenceline::dialect
