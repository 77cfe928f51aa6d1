#include <algorithm>
#include <ranges>

#include "sql/dialect/binder/binding.h"
#include "sql/dialect/binder/view_binding.h"
#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/parser/query_cursor.h"

namespace fenceline::dialect {
namespace {

using enum ExpressionKind;
using Row = BoundList;

DataType choose_comparison_type(std::span<const Bound> values, std::string_view name) {
  const TypeList types = get_types(values);
  const auto is_text = [](const DataType& type) { return is_string(type) || is_unknown(type); };
  if (std::ranges::all_of(types, is_text)) return kTextType;
  const std::optional<DataType> type = find_common_type(types);
  const auto is_oid = [](const DataType& operand) {
    return can_cast(operand, {TypeId::kOid}, CastContext::kImplicit);
  };
  if (!type && std::ranges::all_of(types, is_oid)) return {TypeId::kOid};
  if (!type || type->id == TypeId::kJson)
    throw_undefined_function(name, std::array{types[0], types.back()});
  if (type->is_array && name != "=" && name != "<>")
    throw_unsupported(fmt::format("operator {} on arrays", name));
  // An operator compares a real with any other number in double precision.
  const bool is_mixed =
      values.size() == 2 && types[0] != types[1] && std::ranges::none_of(types, is_unknown);
  return has_id(*type, TypeId::kReal) && is_mixed ? kDoubleType : *type;
}

/// As `coerce`, but a date beyond the range of timestamps is no error.
Bound coerce_for_comparison(Binder& binder, Bound value, const DataType& type) {
  const Bound result = coerce(binder, value, type);
  if (!has_id(value->type, TypeId::kDate) || result->kind != BoundKind::kCast) return result;
  const auto casts = find_builtin_functions("comparison_cast");
  const auto cast = std::ranges::find(casts, type, &FunctionSignature::result_type);
  return cast != casts.end() ? binder.copy_with(result, &BoundExpression::function, &*cast)
                             : result;
}

/// If one of the strings `values` is a char(n), makes all text with that padding, and returns true.
/// A column then stays unchanged, so that its key or index applies.
bool pad_operands(Binder& binder, Row& values) {
  const auto* padded = std::ranges::find_if(values, [](Bound value) {
    return has_id(value->type, TypeId::kBpchar) && value->type.max_length != 0;
  });
  if (padded == values.end()) return false;
  const DataType type = (*padded)->type;
  const Bound length = binder.create_constant(kIntegerType, std::int64_t{type.max_length});
  for (Bound& value : values) {
    const Bound text = cast_with_padding(binder, value);
    value = value->type == type ? text : call_function(binder, ".set_padding", {text, length});
  }
  return true;
}

/// Makes a node of `kind` that compares the first of `values` with the others.
Bound compare_values(Binder& binder, BoundKind kind, std::string_view name, Row values) {
  const DataType type = choose_comparison_type(values, name);
  const auto has_operand = [&](TypeId id) {
    return std::ranges::any_of(values, [&](Bound value) { return has_id(value->type, id); });
  };
  // The operators of `character` ignore trailing spaces. Those of text take precedence.
  const bool ignores_padding =
      has_operand(TypeId::kBpchar) && !has_operand(TypeId::kText) && !has_operand(TypeId::kName);
  for (Bound& value : values) {
    if (ignores_padding && value->kind == BoundKind::kParameter && is_unknown(value->type))
      value = coerce(binder, value, {TypeId::kBpchar});
  }
  if (ignores_padding && binder.names != nullptr) {
    for (const Bound value : values) binder.names->record_conversion(value, {TypeId::kBpchar});
  }
  if (ignores_padding && (name == "=" || name == "<>") && pad_operands(binder, values))
    return binder.create_node(kind, kBooleanType, values, name);
  for (Bound& value : values) {
    // PostgreSQL casts the items of an IN list, unless there is only one.
    const bool is_list_item = values.size() > 2 && &value != values.data();
    value = ignores_padding ? remove_padding(binder, value)
            : is_list_item  ? coerce(binder, value, type)
                            : coerce_for_comparison(binder, value, type);
  }
  return binder.create_node(kind, kBooleanType, values, name);
}

/// Treats a value that is not a row as a row of one field.
Row bind_fields(const Expression& expression, Scope& scope) {
  if (expression.kind == kRow) return bind_expressions(expression.arguments, scope);
  return {bind_expression(expression, scope)};
}

/// Returns `compare(left[i], right[i])` for each i.
Row compare_fields(const Row& left, const Row& right, auto compare) {
  if (left.size() != right.size()) {
    throw_error_at(right[0]->position, ErrorCode::kSyntaxError,
                   "unequal number of entries in row expressions");
  }
  Row conditions;
  for (const auto& [first, second] : std::views::zip(left, right))
    conditions.push_back(compare(first, second));
  return conditions;
}

Bound compare_rows(Binder& binder, std::string_view name, const Row& left, const Row& right) {
  if (left.size() > 1 && left.size() == right.size() && !is_comparison_operator(name))
    throw_unsupported(fmt::format("operator {} on rows", name));
  const Row conditions = compare_fields(left, right, [&](Bound first, Bound second) {
    return coerce_argument(binder, call_function(binder, name, {first, second}), kBooleanType,
                           "a row or array comparison");
  });
  if (conditions.size() == 1 || name == "=" || name == "<>")
    return join_conditions(binder, name == "=" ? BoundKind::kAnd : BoundKind::kOr, conditions);
  check_nesting_depth(conditions.size());
  return binder.create_node(BoundKind::kRowComparison, kBooleanType, conditions, name);
}

Bound bind_test(const Expression& expression, Scope& scope) {
  Binder& binder = scope.binder;
  std::string_view test = expression.text;
  Row fields = test.ends_with("NULL")
                   ? bind_fields(expression.arguments[0], scope)
                   : Row{coerce_argument(binder, bind_expression(expression.arguments[0], scope),
                                         kBooleanType, fmt::format("IS {}", test))};
  if (test.ends_with("UNKNOWN")) test = test == "UNKNOWN" ? "NULL" : "NOT NULL";
  for (Bound& field : fields) {
    if (field->kind != BoundKind::kParameter) field = resolve_unknown(binder, field);
    field = binder.create_node(BoundKind::kIs, kBooleanType, {&field, 1}, test);
  }
  return join_conditions(binder, BoundKind::kAnd, fields);
}

Bound bind_is_distinct(const Expression& expression, Scope& scope) {
  const Row left = bind_fields(expression.arguments[0], scope);
  const Row right = bind_fields(expression.arguments[1], scope);
  const auto compare = [&](Bound first, Bound second) {
    return compare_values(scope.binder, BoundKind::kIsDistinct, "=", {first, second});
  };
  return join_conditions(scope.binder, BoundKind::kOr, compare_fields(left, right, compare));
}

Bound bind_between(const Expression& expression, Scope& scope) {
  Binder& binder = scope.binder;
  const Row operand = bind_fields(expression.arguments[0], scope);
  const Row lower = bind_fields(expression.arguments[1], scope);
  // PostgreSQL analyzes each comparison by itself, so an earlier one can give a parameter its type.
  const auto compare_with = [&](std::string_view name, Row bound) {
    Row fields = operand;
    for (Row* row : {&fields, &bound}) {
      for (Bound& field : *row) field = apply_inferred_type(binder, field);
    }
    return compare_rows(binder, name, fields, bound);
  };
  const Bound lower_test = compare_with(">=", lower);
  const Row upper = bind_fields(expression.arguments[2], scope);
  const Bound ascending_test =
      join_conditions(binder, BoundKind::kAnd, std::array{lower_test, compare_with("<=", upper)});
  if (expression.text.empty()) return ascending_test;
  const Bound descending_test = join_conditions(
      binder, BoundKind::kAnd, std::array{compare_with(">=", upper), compare_with("<=", lower)});
  return join_conditions(binder, BoundKind::kOr, std::array{ascending_test, descending_test});
}

/// Disregards the definitions of windows, which in PostgreSQL are no part of an expression.
bool reads_local_column(Bound value, const Scope& scope) {
  bool is_found = false;
  visit_columns(
      *value,
      [&](Bound column) {
        is_found |= column->kind == BoundKind::kGroupKey
                        ? reads_local_column(column->arguments[0], scope)
                        : !reads_only_outer_columns(*column, scope.query);
      },
      WindowKeys::kSkip);
  return is_found;
}

/// `values` are the operand and then the list. PostgreSQL gives a common type only to the constants
/// of the list, and compares each other item by itself. That matters if the type of all `values` is
/// real, if they have none, if one is a `character`, if the operand is volatile, or if an item with
/// a column would decide the type of the operand or of an untyped value. It also matters if an item
/// can fail or is volatile, because the first match ends the comparisons. A column of an outer
/// query is a constant.
Bound compare_with_list(const Scope& scope, Row values) {
  Binder& binder = scope.binder;
  if (values.size() == 2) return make_comparison(binder, "=", values[0], values[1]);
  const auto reads_column = [&](Bound item) { return reads_local_column(item, scope); };
  const auto make_in_list = [&](Row operands) {
    return compare_values(binder, BoundKind::kIn, "=", std::move(operands));
  };
  const std::optional<DataType> type = find_common_type(get_types(values));
  const bool has_padding = std::ranges::contains(get_types(values), TypeId::kBpchar, &DataType::id);
  const std::span list = std::span(values).subspan(1);
  const bool has_untyped_value =
      std::ranges::any_of(values[0]->kind == BoundKind::kParameter ? list : std::span(values),
                          is_unknown, &BoundExpression::type);
  // The cast of a date item fails beyond the range of timestamps, unlike its comparison.
  const bool casts_date =
      type && !has_id(*type, TypeId::kDate) &&
      std::ranges::any_of(list, [](Bound item) { return has_id(item->type, TypeId::kDate); });
  const bool casts_operand = type && !is_unknown(values[0]->type) && values[0]->type.id != type->id;
  const bool needs_guards = std::ranges::any_of(
      list, [](Bound item) { return item->flags.can_fail || item->flags.is_volatile; });
  if (type && !has_id(*type, TypeId::kReal) && !has_padding &&
      !((has_untyped_value || casts_date || casts_operand || needs_guards) &&
        std::ranges::any_of(list, reads_column)) &&
      !values[0]->flags.is_volatile)
    return make_in_list(std::move(values));
  const Bound operand = values[0];
  Row conditions;
  Row constants{operand};
  std::ranges::remove_copy_if(list, std::back_inserter(constants), reads_column);
  const std::span items = std::span(constants).subspan(1);
  const std::optional<DataType> item_type = find_common_type(get_types(constants));
  const bool has_constant_list = items.size() > 1 && item_type;
  if (has_constant_list) {
    for (Bound& item : items) item = coerce(binder, item, *item_type);
    // An operator compares a real with any other number in double precision.
    if (has_id(*item_type, TypeId::kReal) && operand->type != *item_type &&
        !is_unknown(operand->type))
      constants[0] = coerce(binder, operand, kDoubleType);
    conditions.push_back(make_in_list(std::move(constants)));
  }
  // A volatile operand has another value in each comparison, so their order is PostgreSQL's.
  for (const Bound item : list) {
    if (!has_constant_list || reads_column(item))
      conditions.push_back(make_comparison(binder, "=", operand, item));
  }
  return join_conditions(binder, BoundKind::kOr, conditions);
}

Bound bind_in(const Expression& expression, Scope& scope) {
  Binder& binder = scope.binder;
  if (expression.arguments[0].kind != kRow) {
    return compare_with_list(scope, bind_expressions(expression.arguments, scope));
  }
  const Row operand = bind_fields(expression.arguments[0], scope);
  Row conditions;
  for (const Expression& item : std::span(expression.arguments).subspan(1))
    conditions.push_back(compare_rows(binder, "=", operand, bind_fields(item, scope)));
  return join_conditions(binder, BoundKind::kOr, conditions);
}

/// Compares `left` with the rows of the subquery of `right`, in a node of `kind`.
Bound compare_with_subquery(BoundKind kind, std::string_view name, const Expression& left,
                            const Expression& right, Scope& scope) {
  Binder& binder = scope.binder;
  // PostgreSQL analyzes the subquery first, which can give a parameter of `left` its type.
  BoundExpression node =
      bind_subquery(kind, right, scope, left.kind == kRow ? left.arguments.size() : 1);
  node.source = binder.create_source();
  Row fields;
  for (const BoundOutput& column : node.subquery->get_columns())
    fields.push_back(binder.create_column(node.source, fields.size(), column.expression->type));
  const Bound condition = compare_rows(binder, name, bind_fields(left, scope), fields);
  node.arguments = {&condition, 1};
  return binder.create_node(node);
}

Bound compare_with_row(const Expression& expression, Scope& scope) {
  const Expression& right = expression.arguments.back();
  if (expression.arguments.size() != 2 || (right.kind != kRow && right.kind != kScalarSubquery))
    throw_unsupported("a row value in this position", expression.position);
  if (right.kind != kRow)
    return compare_with_subquery(BoundKind::kSubquery, expression.text, expression.arguments[0],
                                 right, scope);
  const Row left = bind_fields(expression.arguments[0], scope);
  return compare_rows(scope.binder, expression.text, left, bind_fields(right, scope));
}

Bound compare_with_array(BoundKind kind, const Expression& expression, Bound value, Scope& scope) {
  Binder& binder = scope.binder;
  Bound array = bind_expression(expression.arguments[1], scope);
  if (is_vector(array->type)) array = call_function(binder, "unnest", {array});
  if (is_unknown(array->type)) {
    const bool is_text =
        is_unknown(value->type) || (is_string(value->type) && value->type.id != TypeId::kBpchar);
    array = coerce(binder, array, get_array_type(is_text ? kTextType : get_base_type(value->type)));
  }
  if (!array->type.is_array) {
    throw_error_at(expression.position, ErrorCode::kWrongObjectType,
                   "op ANY/ALL (array) requires array on right side");
  }
  const SourceId source = binder.create_source();
  const Bound element = binder.create_column(source, 0, get_element_type(array->type));
  const std::array arguments{array, compare_rows(binder, expression.text, {value}, {element})};
  BoundExpression node = *binder.create_node(
      {.kind = kind, .type = kBooleanType, .source = source, .arguments = arguments});
  node.flags.is_variable = value->flags.is_variable || array->flags.is_variable;
  return binder.arena.create_object(node);
}

Bound bind_quantified(const Expression& expression, Scope& scope) {
  const BoundKind kind = expression.kind == kAny ? BoundKind::kAny : BoundKind::kAll;
  if (expression.subquery != nullptr) {
    return compare_with_subquery(kind, expression.text, expression.arguments[0], expression, scope);
  }
  return scope.binder.evaluate_once(
      bind_expression(expression.arguments[0], scope),
      [&](Bound value) { return compare_with_array(kind, expression, value, scope); });
}

Bound bind_connective(BoundKind kind, std::string_view keyword, const Expression& expression,
                      Scope& scope) {
  Row operands;
  for (const Expression& operand : expression.arguments) {
    // PostgreSQL parses `(a OR b) OR c` as `a OR b OR c`, in which `a OR b` matches no key.
    if (operands.empty() && operand.kind == expression.kind && kind != BoundKind::kNot &&
        scope.has_grouping_set_syntax) {
      std::ranges::copy(bind_connective(kind, keyword, operand, scope)->arguments,
                        std::back_inserter(operands));
      continue;
    }
    operands.push_back(
        coerce_argument(scope.binder, bind_expression(operand, scope), kBooleanType, keyword));
  }
  return kind == BoundKind::kNot ? scope.binder.create_node(kind, kBooleanType, operands)
                                 : join_conditions(scope.binder, kind, operands);
}

Bound bind_negation(const Expression& expression, Scope& scope) {
  if (expression.text != "infix" || !scope.has_grouping_set_syntax)
    return bind_connective(BoundKind::kNot, "NOT", expression, scope);
  // `x NOT IN (...)` does not repeat the key `x IN (...)`.
  const Bound operand = bind_predicate(expression.arguments[0], scope);
  return scope.binder.create_node(BoundKind::kNot, kBooleanType, {&operand, 1});
}

}  // namespace

bool is_comparison_operator(std::string_view name) {
  return name == "=" || name == "<>" || name == "<" || name == ">" || name == "<=" || name == ">=";
}

Bound make_comparison(Binder& binder, std::string_view name, Bound left, Bound right) {
  return compare_values(binder, BoundKind::kComparison, name, {left, right});
}

Bound join_conditions(Binder& binder, BoundKind kind, std::span<const Bound> conditions) {
  // The time that DuckDB takes to plan is quadratic in their number.
  constexpr std::size_t kMaxConditionCount = 10'000;
  if (conditions.size() > kMaxConditionCount) {
    throw_error(ErrorCode::kStatementTooComplex, "{} joins more than {} conditions",
                kind == BoundKind::kAnd ? "AND" : "OR", kMaxConditionCount);
  }
  if (conditions.size() == 1) return conditions[0];
  if (kind == BoundKind::kOr) return binder.create_node(kind, kBooleanType, conditions);
  absl::InlinedVector<Bound, 8> terms;
  for (const Bound& condition : conditions)
    std::ranges::copy(get_conjuncts(condition), std::back_inserter(terms));
  return binder.create_node(kind, kBooleanType, terms);
}

Bound bind_predicate(const Expression& expression, Scope& scope) {
  switch (expression.kind) {
    case kAnd:
      return bind_connective(BoundKind::kAnd, "AND", expression, scope);
    case kOr:
      return bind_connective(BoundKind::kOr, "OR", expression, scope);
    case kNot:
      return bind_negation(expression, scope);
    case kIs:
      return bind_test(expression, scope);
    case kIsDistinct:
      return bind_is_distinct(expression, scope);
    case kBetween:
      return bind_between(expression, scope);
    case kIn:
      return bind_in(expression, scope);
    case kAny:
    case kAll:
      return bind_quantified(expression, scope);
    default:
      return compare_with_row(expression, scope);
  }
}

}  // namespace fenceline::dialect
