#include <absl/strings/str_split.h>

#include <algorithm>

#include "sql/dialect/binder/binding.h"
#include "sql/dialect/functions/function_catalog.h"

namespace fenceline::dialect {
namespace {

/// Each of `names` has each of `overloads`. The key of WITHIN GROUP is the last argument.
struct Declarations {
  std::string_view names;
  std::string_view overloads;
  bool is_window_function = false;
};

constexpr auto kDeclarations = std::to_array<Declarations>({
    {"count", "() int8; (any) int8; (any[]) int8"},
    {"sum",
     "(int2) int8; (int4) int8; (int8) numeric; (numeric) numeric; (float4) float4; "
     "(float8) float8; (interval) interval"},
    {"avg stddev stddev_pop stddev_samp var_pop var_samp variance",
     "(int2) numeric; (int4) numeric; (int8) numeric; (numeric) numeric; (float4) float8; "
     "(float8) float8"},
    {"avg", "(interval) interval"},
    {"min max bit_and bit_or bit_xor", "(int2) int2; (int4) int4; (int8) int8"},
    {"min max",
     "(numeric) numeric; (float4) float4; (float8) float8; (oid) oid; (text) text; (bytea) bytea; "
     "(date) date; (time) time; (timestamp) timestamp; (timestamptz) timestamptz; "
     "(interval) interval; (bpchar) bpchar; (inet) inet; (any[]) any[]"},
    {"bool_and bool_or every", "(bool) bool"},
    {"any_value mode", "(any) any; (any[]) any[]"},
    {"array_agg", "(any) any[]"},
    {"string_agg", "(text, text) text"},
    {"json_agg", "(any) json; (any[]) json"},
    {"json_object_agg", "(any, any) json"},
    {"percentile_cont",
     "(float8, float8) float8; (float8, interval) interval; (float8[], float8) float8[]; "
     "(float8[], interval) interval[]"},
    {"percentile_disc", "(float8, any) any; (float8, any[]) any[]; (float8[], any) any[]"},
    {"regr_count", "(float8, float8) int8"},
    {"corr covar_pop covar_samp regr_avgx regr_avgy regr_intercept regr_r2 regr_slope regr_sxx "
     "regr_sxy regr_syy",
     "(float8, float8) float8"},
    {"row_number rank dense_rank", "() int8", true},
    {"percent_rank cume_dist", "() float8", true},
    {"ntile", "(int4) int4", true},
    {"lag lead first_value last_value", "(any) any; (any[]) any[]", true},
    {"lag lead nth_value", "(any, int4) any; (any[], int4) any[]", true},
    {"lag lead", "(any, int4, any) any; (any[], int4, any[]) any[]", true},
});

struct Function {
  std::vector<FunctionSignature> overloads;
  bool is_window_function = false;
};

const Function* find_function(std::string_view name) {
  static const auto kFunctions = [] {
    absl::flat_hash_map<std::string_view, Function> functions;
    for (const Declarations& entry : kDeclarations) {
      for (const std::string_view key : absl::StrSplit(entry.names, ' ')) {
        functions[key].is_window_function = entry.is_window_function;
        for (const std::string_view overload : absl::StrSplit(entry.overloads, "; "))
          functions[key].overloads.push_back(
              parse_declaration(fmt::format("{}{}", key, overload), ""));
      }
    }
    return functions;
  }();
  const auto entry = kFunctions.find(name);
  return entry != kFunctions.end() ? &entry->second : nullptr;
}

const CallClauses kNoClauses;

void check_clauses(const Expression& call, const CallClauses& clauses, const Function& function) {
  const std::string_view name = call.text;
  const bool has_modifiers = clauses.is_distinct || !clauses.order_by.empty();
  if (function.is_window_function && (has_modifiers || clauses.filter))
    throw_unsupported(fmt::format("DISTINCT, FILTER or ORDER BY with {}", name), call.position);
  if (function.is_window_function && !clauses.window) {
    throw_error_at(call.position, ErrorCode::kWrongObjectType,
                   "window function {} requires an OVER clause", name);
  }
  const bool is_ordered_set = name == "mode" || name.starts_with("percentile_");
  if (is_ordered_set != clauses.is_within_group) {
    throw_error_at(call.position, ErrorCode::kWrongObjectType,
                   "WITHIN GROUP is {} for aggregate {}",
                   is_ordered_set ? "required" : "not allowed", name);
  }
  if (clauses.window && has_modifiers)
    throw_unsupported("DISTINCT or ORDER BY in a window function call", call.position);
  if (name == "count" && call.arguments.empty() && !clauses.has_star) {
    throw_error(ErrorCode::kWrongObjectType,
                "count(*) must be used to call a parameterless aggregate function");
  }
}

/// An aggregate whose `inputs` read only outer columns belongs to an outer query.
void reject_outer_aggregate(Bound inputs, std::uint32_t position, const Scope& scope) {
  if (reads_only_outer_columns(*inputs, scope.query))
    throw_unsupported("an aggregate of an outer query inside a subquery", position);
}

BoundList bind_arguments(const Expression& call, const CallClauses& clauses, Scope& scope) {
  Binder& binder = scope.binder;
  const std::span<const Expression> arguments = call.arguments;
  if (call.text == "json_object_agg" && arguments.size() == 2)
    return bind_json_members(arguments, scope);
  if (call.text == "json_agg" && arguments.size() == 1)
    return {bind_json_operand(arguments[0], scope)};
  if (call.text == "count" && arguments.size() == 1) {
    if (const Bound row = clauses.is_distinct ? nullptr : scope.resolve_whole_row(arguments[0])) {
      if (!clauses.window) reject_outer_aggregate(row, call.position, scope);
      const Bound is_present = row->arguments[0];
      return {make_case(binder, {is_present, is_present, binder.create_constant({}, Null())})};
    }
    if (arguments[0].kind == ExpressionKind::kRow) {
      BoundList fields = bind_expressions(arguments[0].arguments, scope);
      for (Bound& field : fields) field = resolve_unknown(binder, field);
      return {binder.create_node(BoundKind::kGenericCall, {TypeId::kRecord}, fields, "row")};
    }
  }
  // The direct arguments of an ordered-set aggregate are evaluated once for each group.
  const bool is_direct = clauses.is_within_group && scope.query != nullptr;
  const ClauseGuard guard(scope, is_direct ? Clause::kHaving : scope.clause);
  return bind_expressions(arguments, scope);
}

/// Coerces `arguments` to the parameters of the best overload, and returns its result type.
DataType resolve_call(Binder& binder, std::string_view name, const Function& function,
                      BoundList& arguments) {
  const TypeList types = get_types(arguments);
  if (name == "json_object_agg" && types.size() == 2) return kJsonType;
  if ((name == "min" || name == "max") && types.size() == 1 && has_id(types[0], TypeId::kEnum))
    return types[0];
  if (name == "array_agg" && types.size() == 1) get_array_type(types[0]);
  const auto has_array = [](const auto& list) {
    return std::ranges::any_of(list, &DataType::is_array);
  };
  Candidates candidates;
  for (const FunctionSignature& signature : function.overloads) {
    // An untyped argument is not an array.
    if (has_array(signature.argument_types) == has_array(types)) candidates.push_back(&signature);
  }
  const Overload overload = resolve_overload(name, std::move(candidates), types);
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const DataType type = overload.get_argument_type(index);
    const bool keeps_precision = overload.signature->argument_types[index] == kNumericType &&
                                 has_id(types[index], TypeId::kNumeric);
    if (!keeps_precision) arguments[index] = coerce(binder, arguments[index], type);
  }
  return name == "min" || name == "max" ? arguments[0]->type : overload.get_result_type();
}

/// Adds `aggregate` to its query, unless that has an equal one, and sets its index.
Bound register_aggregate(Bound aggregate, std::uint32_t position, Scope& scope) {
  reject_outer_aggregate(aggregate, position, scope);
  if (scope.clause > Clause::kWindow) {
    throw_error_at(position, ErrorCode::kGroupingError, "aggregate functions are not allowed in {}",
                   scope.clause);
  }
  std::vector<Bound>& aggregates = scope.query->aggregates;
  scope.binder.add_cost(aggregates.size() / 8);
  for (const Bound other : aggregates) {
    if (!aggregate->flags.is_volatile && are_equal(*other, *aggregate)) return other;
  }
  return aggregates.emplace_back(scope.binder.copy_with(
      aggregate, &BoundExpression::index, static_cast<std::uint32_t>(aggregates.size())));
}

Bound make_call(const Expression& call, const Function& function, Scope& scope) {
  Binder& binder = scope.binder;
  const CallClauses& clauses = call.clauses != nullptr ? *call.clauses : kNoClauses;
  check_clauses(call, clauses, function);
  auto* bound = binder.arena.create_object<BoundCall>({clauses.is_distinct});
  if (clauses.window) bound->window = bind_over_clause(call, *clauses.window, scope);
  const bool is_aggregate = !clauses.window;
  const ClauseGuard guard(scope, is_aggregate ? Clause::kAggregate : Clause::kWindow);
  BoundList arguments = bind_arguments(call, clauses, scope);
  if (clauses.is_within_group) bound->order_by = bind_sort_items(clauses.order_by, scope);
  bound->filter = bind_condition(clauses.filter, scope, scope.clause, "FILTER");
  if (clauses.is_within_group) {
    for (const BoundSortKey& key : bound->order_by) arguments.push_back(key.expression);
  }
  const DataType type = resolve_call(binder, call.text, function, arguments);
  if (clauses.is_within_group && bound->order_by.size() != 1)
    throw_undefined_function(call.text, get_types(arguments));
  if (clauses.is_within_group) {
    bound->order_by[0].expression = arguments.back();
  } else {
    bound->order_by = bind_sort_items(clauses.order_by, scope);
  }
  if (clauses.is_distinct) {
    for (Bound& argument : arguments) argument = resolve_key(binder, argument);
  }
  return binder.create_node({.kind = is_aggregate ? BoundKind::kAggregate : BoundKind::kWindowCall,
                             .flags = {.is_variable = true,
                                       .can_fail = call.text != "count" || !is_aggregate,
                                       .has_aggregate = is_aggregate,
                                       .has_window_call = !is_aggregate},
                             .type = type,
                             .name = call.text,
                             .arguments = arguments,
                             .call = bound});
}

}  // namespace

Bound bind_aggregate_or_window_call(const Expression& call, Scope& scope) {
  const Function* function = find_function(call.text);
  if (function == nullptr) return nullptr;
  const Bound result = make_call(call, *function, scope);
  if (result->kind == BoundKind::kWindowCall) return result;
  return register_aggregate(result, call.position, scope);
}

void check_sort_key_count(std::size_t count) {
  if (count <= kMaxResultColumnCount) return;
  throw_error(ErrorCode::kTooManyColumns, "ORDER BY can have at most {} keys",
              kMaxResultColumnCount);
}

std::vector<BoundSortKey> bind_sort_items(std::span<const SortItem> items, Scope& scope) {
  check_sort_key_count(items.size());
  std::vector<BoundSortKey> keys;
  for (const SortItem& item : items) {
    keys.push_back({resolve_key(scope.binder, bind_expression(item.expression, scope)),
                    item.is_descending, item.has_nulls_first});
  }
  return keys;
}

}  // namespace fenceline::dialect
