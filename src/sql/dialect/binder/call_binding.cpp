#include <algorithm>
#include <ranges>

#include "schema/array_text.h"
#include "sql/dialect/binder/binding.h"
#include "sql/dialect/functions/function_catalog.h"

namespace fenceline::dialect {
namespace {

/// A function whose result is that of a function of `json`, as `jsonb`.
struct JsonbFunction {
  std::string_view name;
  std::string_view json_name;
};

constexpr auto kJsonbFunctions = std::to_array<JsonbFunction>({
    {"jsonb_agg", "json_agg"},
    {"jsonb_build_array", "json_build_array"},
    {"jsonb_build_object", "json_build_object"},
    {"jsonb_object_agg", "json_object_agg"},
    {"to_jsonb", "to_json"},
});

Bound make_generic_call(Binder& binder, std::string_view name, const DataType& type,
                        std::span<const Bound> arguments) {
  return binder.create_node({.kind = BoundKind::kGenericCall,
                             .flags = {.can_fail = true},
                             .type = type,
                             .name = name,
                             .arguments = arguments});
}

Bound make_nullif(Binder& binder, Bound value, Bound other) {
  const Bound is_equal = make_comparison(binder, "=", value, other);
  // The result has the type of the operator's first parameter, which is the type of the comparison
  // unless an operator exists for the two types.
  const DataType& compared = is_equal->arguments[0]->type;
  const bool takes_other_type = is_unknown(value->type) || has_id(value->type, TypeId::kVarchar);
  if (takes_other_type && has_id(other->type, TypeId::kBpchar)) {
    value = coerce(binder, apply_inferred_type(binder, value), other->type);
  } else if (takes_other_type ||
             (has_id(value->type, TypeId::kBpchar) && other->type == kTextType) ||
             (compared == kNumericType && is_integer(value->type)) ||
             (compared == kDoubleType && value->type.id != TypeId::kReal)) {
    value = coerce(binder, value, compared);
  }
  const Bound result =
      make_case(binder, {is_equal, binder.create_constant(value->type, Null()), value});
  // The name makes it another group key than the equivalent CASE.
  return binder.copy_with_modifier(binder.copy_with(result, &BoundExpression::name, "nullif"),
                                   value->type_modifier);
}

/// Binds COALESCE, NULLIF, GREATEST and LEAST. Returns null for another `name`.
Bound call_conditional(Binder& binder, std::string_view name, BoundList& arguments) {
  if (name == "nullif" && arguments.size() == 2) {
    return binder.evaluate_once(
        arguments[0], [&](Bound value) { return make_nullif(binder, value, arguments[1]); });
  }
  const bool is_coalesce = name == "coalesce";
  if (!is_coalesce && name != "greatest" && name != "least") return nullptr;
  const ResultColumn common = unify_types(binder, arguments,
                                          is_coalesce       ? "COALESCE"
                                          : name == "least" ? "LEAST"
                                                            : "GREATEST");
  return binder.create_node({.kind = is_coalesce ? BoundKind::kCoalesce : BoundKind::kGenericCall,
                             .type = common.type,
                             .type_modifier = common.type_modifier,
                             .name = name,
                             .arguments = arguments});
}

/// Binds the functions that accept arguments of any type. Returns null for another `name`.
Bound call_variadic(Binder& binder, std::string_view name, BoundList& arguments) {
  const std::size_t count = arguments.size();
  if (name == "enum_range" && count == 1 && has_id(arguments[0]->type, TypeId::kEnum) &&
      arguments[0]->kind == BoundKind::kConstant) {
    const std::vector<std::string>& labels = arguments[0]->type.enum_type->labels;
    return binder.create_constant(
        get_array_type(arguments[0]->type),
        join_array_text(std::vector<ArrayElement>(labels.begin(), labels.end())));
  }
  if (name == "pg_typeof" && count == 1) {
    // Keeps the argument, which may be an aggregate or return a set.
    const Bound type_name =
        binder.create_constant(kTextType, format_as(get_base_type(arguments[0]->type)));
    if (is_unknown(arguments[0]->type)) return type_name;
    const Bound test = binder.create_node(BoundKind::kIs, kBooleanType, arguments, "NULL");
    return make_case(binder, {test, type_name, type_name});
  }
  const bool counts_nulls = name == "num_nulls" || name == "num_nonnulls";
  // The arguments that are text, and not converted by their output function.
  std::span<Bound> texts;
  if (name == "format" || (name == "concat_ws" && count > 1)) {
    texts = std::span(arguments).first(1);
  } else if (name == "array_to_string" && arguments[0]->type.is_array && count > 1 && count <= 3) {
    texts = std::span(arguments).subspan(1);
  } else if (name != "concat" && !counts_nulls) {
    return nullptr;
  }
  for (Bound& text : texts) {
    if (!can_cast(text->type, kTextType, CastContext::kImplicit))
      throw_undefined_function(name, get_types(arguments));
    text = coerce(binder, text, kTextType);
  }
  for (Bound& argument : arguments) argument = resolve_unknown(binder, argument);
  return make_generic_call(binder, name, counts_nulls ? kIntegerType : kTextType, arguments);
}

/// Binds `name(value)` where that is a cast, as date(created_at) is. Returns null otherwise.
Bound call_cast(Binder& binder, std::string_view name, BoundList& arguments) {
  if (arguments.size() != 1) return nullptr;
  const auto descriptions = get_type_descriptions();
  const auto type = std::ranges::find(descriptions, name, &TypeDescription::internal_name);
  constexpr std::array kExcluded = {TypeId::kUnknown, TypeId::kJson, TypeId::kBpchar,
                                    TypeId::kChar};
  if (type == descriptions.end() || is_catalog_type({type->id}) ||
      std::ranges::contains(kExcluded, type->id)) {
    return nullptr;
  }
  // For an untyped parameter, unlike a literal, PostgreSQL chooses among the functions of the name.
  if (arguments[0]->kind == BoundKind::kParameter && is_unknown(arguments[0]->type)) {
    if (type->id == TypeId::kDate)
      arguments[0] = coerce(binder, arguments[0], {TypeId::kTimestampTz});
    if (type->id == TypeId::kOid) arguments[0] = coerce(binder, arguments[0], kBigintType);
  }
  return binder.copy_with_modifier(coerce(binder, arguments[0], {type->id}, CastContext::kExplicit),
                                   -1);
}

/// `text || value` and quote_literal accept any value that is not an array, and cast it to text.
void cast_text_operands(Binder& binder, std::string_view name, std::span<Bound> arguments) {
  if (name == "||") {
    const TypeList types = get_types(arguments);
    const bool has_text = std::ranges::any_of(types, is_string) ||
                          (std::ranges::any_of(types, is_unknown) &&
                           !std::ranges::contains(types, TypeId::kBytea, &DataType::id) &&
                           !std::ranges::contains(types, kJsonbType));
    if (!has_text || std::ranges::any_of(types, &DataType::is_array)) return;
  } else if (name != "quote_literal" && name != "quote_nullable") {
    return;
  }
  for (Bound& argument : arguments)
    argument = coerce(binder, argument, kTextType, CastContext::kAssignment);
}

/// Binds the scalar functions that produce `json` or `jsonb`. Returns null for another `call`.
Bound bind_json_call(const Expression& call, Scope& scope) {
  const std::string_view name = call.text;
  const std::span<const Expression> operands = call.arguments;
  if (const auto* alias = std::ranges::find(kJsonbFunctions, name, &JsonbFunction::name);
      alias != kJsonbFunctions.end()) {
    Expression json_call = call;
    json_call.text = alias->json_name;
    return coerce(scope.binder, bind_call(json_call, scope), kJsonbType, CastContext::kExplicit);
  }
  BoundList arguments;
  if (name == "json_build_object" && operands.size() % 2 == 0) {
    arguments = bind_json_members(operands, scope);
  } else if (name == "json_build_array" || (name == "to_json" && operands.size() == 1)) {
    for (const Expression& operand : operands)
      arguments.push_back(bind_json_operand(operand, scope));
  } else if ((name == "row_to_json" || name == "array_to_json") && operands.size() == 1) {
    const Bound value = bind_json_operand(operands[0], scope);
    if (name == "row_to_json" ? value->name != "whole_row" : !value->type.is_array)
      throw_undefined_function(name, {&value->type, 1});
    return make_generic_call(scope.binder, "to_json", kJsonType, {&value, 1});
  } else {
    return nullptr;
  }
  return make_generic_call(scope.binder, name, kJsonType, arguments);
}

/// Binds named arguments in the order of the text, in which they give parameters their types. The
/// parser has sorted them by their declaration.
BoundList bind_call_arguments(const Expression& call, Scope& scope) {
  if (call.text != "make_interval") return bind_expressions(call.arguments, scope);
  auto indexes = std::views::iota(0UZ, call.arguments.size()) | std::ranges::to<std::vector>();
  std::ranges::sort(indexes, {}, [&](std::size_t index) { return call.arguments[index].position; });
  BoundList arguments(indexes.size());
  for (const std::size_t index : indexes)
    arguments[index] = bind_expression(call.arguments[index], scope);
  return arguments;
}

}  // namespace

Bound make_unnest(Binder& binder, Bound array) {
  return binder.create_node({.kind = BoundKind::kUnnest,
                             .flags = {.is_variable = true, .has_unnest = true},
                             .type = get_element_type(array->type),
                             .arguments = {&array, 1}});
}

Bound bind_json_operand(const Expression& expression, Scope& scope) {
  if (const Bound row = scope.resolve_whole_row(expression)) return row;
  return resolve_unknown(scope.binder, bind_expression(expression, scope));
}

BoundList bind_json_members(std::span<const Expression> members, Scope& scope) {
  BoundList arguments;
  for (; !members.empty(); members = members.subspan(2)) {
    const Bound key = resolve_unknown(scope.binder, bind_expression(members[0], scope));
    arguments.insert(arguments.end(), {key, bind_json_operand(members[1], scope)});
    if (key->type.is_array || key->type == kJsonType || key->type == kJsonbType) {
      throw_error(ErrorCode::kInvalidParameterValue,
                  "key value must be scalar, not array, composite, or json");
    }
  }
  return arguments;
}

Bound call_function(Binder& binder, std::string_view name, BoundList arguments) {
  if (arguments.size() == 2 && is_comparison_operator(name))
    return make_comparison(binder, name, arguments[0], arguments[1]);
  for (const auto call : {call_conditional, call_variadic, call_cast}) {
    if (const Bound result = arguments.empty() ? nullptr : call(binder, name, arguments))
      return result;
  }
  cast_text_operands(binder, name, arguments);
  // PostgreSQL has overloads of these for `character`, which see its trailing spaces.
  if (!arguments.empty() && (name.contains('~') || name == "octet_length"))
    arguments[0] = cast_with_padding(binder, arguments[0]);

  Candidates candidates;
  for (const FunctionSignature& function : find_builtin_functions(name))
    candidates.push_back(&function);
  for (const FunctionSignature& function : binder.context.additional_functions) {
    if (function.name == name) candidates.push_back(&function);
  }
  binder.add_cost(candidates.size() / 4);
  const Overload overload = resolve_overload(name, std::move(candidates), get_types(arguments));
  for (std::size_t index = 0; index < arguments.size(); ++index)
    arguments[index] = coerce(binder, arguments[index], overload.get_argument_type(index));
  const bool is_volatile = is_volatile_function(name);
  binder.statement.reads_catalog |= overload.signature->reads_catalog;
  if (is_volatile) ++binder.volatile_call_count;
  return binder.create_node(
      {.kind = BoundKind::kCall,
       .flags = {.is_variable = is_volatile, .is_volatile = is_volatile, .can_fail = true},
       .type = overload.get_result_type(),
       .name = name,
       .arguments = arguments,
       .function = overload.signature});
}

Bound bind_call(const Expression& call, Scope& scope) {
  const std::string_view name = call.text;
  if (const Bound aggregate = bind_aggregate_or_window_call(call, scope)) return aggregate;
  if (name == "grouping") return bind_grouping_call(call, scope);
  Bound result =
      takes_sequence(name) ? bind_sequence_call(call, scope) : bind_json_call(call, scope);
  if (result == nullptr)
    result = call_function(scope.binder, name, bind_call_arguments(call, scope));
  if (call.clauses != nullptr && name != "jsonb_agg" && name != "jsonb_object_agg") {
    throw_error_at(call.position, ErrorCode::kWrongObjectType,
                   "{} is not an aggregate function or a window function", name);
  }
  if (!returns_set(name)) return result;
  if (scope.clause != Clause::kSelectList)
    throw_unsupported(fmt::format("a set-returning function in {}", scope.clause), call.position);
  return make_unnest(scope.binder, result);
}

}  // namespace fenceline::dialect
