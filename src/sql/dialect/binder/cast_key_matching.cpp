// PostgreSQL matches expressions to group keys after it has added its implicit casts. With grouping
// sets, the matched key decides in which sets an expression is NULL. Its parser matches first, and
// its planner matches again after it has simplified the expressions.

#include <algorithm>
#include <ranges>

#include "sql/dialect/binder/binding.h"

namespace fenceline::dialect {
namespace {

using enum BoundKind;

/// Excludes the cast within a column of JOIN USING, whose operand has no position. PostgreSQL has
/// that cast under every parent.
bool is_implicit_cast(Bound node) {
  return strip_implicit_cast(node) != node && node->arguments[0]->position != 0;
}

/// Whether `node` is a result of `remove_padding` that the statement text does not contain.
bool is_implicit_trim(Bound node) {
  return node->kind == kCall && node->name == "rtrim" && node->position == 0;
}

/// Whether `node` casts between text and varchar without applying a length limit.
bool is_string_relabeling(Bound node) {
  const auto is_unpadded = [](const DataType& type) {
    return has_id(type, TypeId::kText) || has_id(type, TypeId::kVarchar);
  };
  return node->kind == kCast && node->type.max_length == 0 && is_unpadded(node->type) &&
         is_unpadded(node->arguments[0]->type);
}

/// Whether `argument` is a conversion that PostgreSQL does not add under `parent`, because it only
/// removes a type modifier or because an operator accepts the original type.
bool is_binder_only_cast(Bound parent, Bound argument) {
  const bool is_comparison =
      parent->kind == kComparison || parent->kind == kIsDistinct || parent->kind == kIn;
  if (is_implicit_trim(argument))
    return is_comparison && std::ranges::all_of(parent->arguments, is_implicit_trim);
  if (!is_implicit_cast(argument)) return false;
  const DataType& source = argument->arguments[0]->type;
  if (source.id == argument->type.id) return true;
  const bool is_arithmetic = parent->kind == kCall && parent->name.size() == 1 &&
                             std::string_view("+-*/").contains(parent->name);
  if ((is_integer(source) && is_integer(argument->type)) || has_id(source, TypeId::kReal))
    return is_comparison || (is_arithmetic && is_number_type(parent->type.id));
  if (!has_id(source, TypeId::kDate) && !has_id(source, TypeId::kTimestamp))
    return is_comparison && has_id(source, TypeId::kName);
  return is_comparison ||
         (is_arithmetic &&
          std::ranges::contains(get_types(parent->arguments), TypeId::kInterval, &DataType::id));
}

/// Whether PostgreSQL adds the cast `node` only when its planner inlines a call, as in `1 || 'x'`.
bool is_inlined_cast(Bound node) {
  return node->kind == kCast && node->cast_context == CastContext::kAssignment &&
         node->type == kTextType && !is_string(node->arguments[0]->type);
}

std::ptrdiff_t count_constants(std::span<const Bound> values) {
  return std::ranges::count_if(values, [](Bound value) { return !value->flags.is_variable; });
}

/// Whether `node` is `CASE x WHEN` or `x IN`, with an implicit cast of x that would change the rest
/// of PostgreSQL's tree if it were explicit.
bool depends_on_uncast_operand(Bound node) {
  if (node->kind == kCase && node->name == "simple")
    return is_implicit_cast(node->arguments[0]->arguments[0]);
  if (node->kind != kIn || !is_implicit_cast(node->arguments[0])) return false;
  const auto items = node->arguments.subspan(1);
  if (is_string(node->arguments[0]->type)) return node->index > 1;
  return std::ranges::any_of(items, [](Bound item) {
    return item->flags.is_variable && strip_implicit_cast(item)->type.id != item->type.id;
  });
}

/// Whether argument `index` of `node` is a comparison of `CASE x WHEN`, in which PostgreSQL casts a
/// placeholder instead of x. That cast matches no key, and merges with no cast in x.
bool is_simple_case_test(Bound node, std::size_t index) {
  return node->kind == kCase && node->name == "simple" && index % 2 == 0 &&
         index + 1 < node->arguments.size();
}

Bound replace_arguments(Binder& binder, Bound node, const BoundList& arguments) {
  if (std::ranges::equal(arguments, node->arguments)) return node;
  BoundExpression* copy = binder.arena.create_object(*node);
  copy->arguments = binder.arena.copy_range(arguments);
  return copy;
}

/// Applies `rewrite` to the FILTER and the window keys of `node`.
Bound rewrite_call_clauses(Binder& binder, Bound node, absl::FunctionRef<Bound(Bound)> rewrite) {
  if (node->call == nullptr) return node;
  BoundCall call = *node->call;
  bool is_changed = false;
  const auto rewrite_operand = [&](Bound& operand) {
    const Bound original = std::exchange(operand, rewrite(operand));
    is_changed |= operand != original;
  };
  if (call.filter != nullptr) rewrite_operand(call.filter);
  if (call.window) {
    std::ranges::for_each(call.window->partition_by, rewrite_operand);
    std::ranges::for_each(call.window->order_by, rewrite_operand, &BoundSortKey::expression);
  }
  if (!is_changed) return node;
  return binder.copy_with(node, &BoundExpression::call,
                          binder.arena.create_object(std::move(call)));
}

/// Changes the casts of `node` as PostgreSQL's planner does: merges nested relabelings, and makes
/// the casts of inlined functions explicit.
Bound normalize_casts(Binder& binder, Bound node) {
  if (node->kind == kGroupKey || node->kind == kAggregate || !node->flags.is_variable) return node;
  const auto normalize_operand = [&](Bound operand) { return normalize_casts(binder, operand); };
  BoundList arguments;
  for (const Bound argument : node->arguments) {
    if (!is_simple_case_test(node, arguments.size()) || !is_implicit_cast(argument->arguments[0])) {
      arguments.push_back(normalize_operand(argument));
      continue;
    }
    const Bound cast = argument->arguments[0];
    const Bound operand = replace_arguments(binder, cast, {normalize_operand(cast->arguments[0])});
    arguments.push_back(
        replace_arguments(binder, argument, {operand, normalize_operand(argument->arguments[1])}));
  }
  if (node->kind == kCall && node->name == "date_part" &&
      has_id(arguments[1]->type, TypeId::kDate)) {
    arguments[1] = coerce(binder, arguments[1], {TypeId::kTimestamp});
    return binder.copy_with(call_function(binder, node->name, arguments),
                            &BoundExpression::position, node->position);
  }
  if (node->kind == kIn && is_string_relabeling(arguments[0]) &&
      std::cmp_equal(count_constants(node->arguments.subspan(1)), node->index))
    arguments[0] =
        binder.copy_with(arguments[0], &BoundExpression::cast_context, CastContext::kExplicit);
  const bool merges_casts = is_string_relabeling(node) && is_string_relabeling(node->arguments[0]);
  if (merges_casts) {
    if (is_string_relabeling(arguments[0])) arguments[0] = arguments[0]->arguments[0];
    if (arguments[0]->type == node->type) return arguments[0];
  }
  if (merges_casts || is_inlined_cast(node))
    node = binder.copy_with(node, &BoundExpression::cast_context, CastContext::kExplicit);
  return rewrite_call_clauses(binder, replace_arguments(binder, node, arguments),
                              normalize_operand);
}

/// Changes the conditions in `node` as PostgreSQL's planner does: removes NOT and comparisons with
/// boolean constants, and flattens AND and OR.
Bound normalize_conditions(Binder& binder, Bound node) {
  if (node->kind == kGroupKey || node->kind == kAggregate || !node->flags.is_variable) return node;
  const auto normalize_operand = [&](Bound operand) {
    return normalize_conditions(binder, operand);
  };
  const auto negate_operand = [&](Bound operand) {
    return binder.copy_with(negate_condition(binder, operand), &BoundExpression::position,
                            node->position);
  };
  BoundList arguments;
  for (const Bound argument : node->arguments | std::views::transform(normalize_operand)) {
    if ((node->kind == kAnd || node->kind == kOr) && argument->kind == node->kind) {
      arguments.insert(arguments.end(), argument->arguments.begin(), argument->arguments.end());
    } else {
      arguments.push_back(argument);
    }
  }
  if (node->kind == kNot) return negate_operand(arguments[0]);
  if (node->kind == kComparison && node->position != 0 && arguments[0]->type == kBooleanType &&
      (node->name == "=" || node->name == "<>")) {
    for (const auto [index, argument] : std::views::enumerate(arguments)) {
      if (argument->kind != kConstant || is_null(*argument->value)) continue;
      const bool is_true = std::get<std::int64_t>(*argument->value) != 0;
      const Bound other = arguments[1 - index];
      return is_true == (node->name == "=") ? other : negate_operand(other);
    }
  }
  return rewrite_call_clauses(binder, replace_arguments(binder, node, arguments),
                              normalize_operand);
}

/// Whether `node` reads a key that some grouping set of `query` omits.
bool reads_nullable_key(Bound node, const BoundQuery& query) {
  bool is_found = false;
  visit_columns(*node, [&](Bound column) {
    is_found =
        is_found ||
        (column->kind == kGroupKey && column->source == query.source &&
         column->index < query.listed_key_count &&
         std::ranges::any_of(
             query.grouping_sets,
             [&](const auto& set) { return !std::ranges::binary_search(set, column->index); }));
  });
  return is_found;
}

/// Whether `node` reads a column of `source` outside group keys and aggregates.
bool reads_ungrouped_source(Bound node, SourceId source) {
  if (node->kind == kGroupKey || node->kind == kAggregate) return false;
  if (node->kind == kColumn) return node->source == source;
  bool is_found =
      node->subquery != nullptr &&
      std::ranges::contains(node->subquery->outer_references, source, &BoundExpression::source);
  visit_operands(*node, [&](Bound operand) {
    is_found = is_found || reads_ungrouped_source(operand, source);
  });
  return is_found;
}

bool reads_ungrouped_item(Bound node, const BoundFrom& item) {
  if (item.kind != BoundFromKind::kJoin) return reads_ungrouped_source(node, item.source);
  return reads_ungrouped_item(node, *item.left) || reads_ungrouped_item(node, *item.right);
}

/// Replaces the subexpressions that equal one of `keys` with the group key of the same index.
/// A null element of `keys` matches nothing.
class CastKeyMatcher {
 public:
  CastKeyMatcher(Scope& scope, std::vector<Bound> keys)
      : scope_(scope), binder_(scope.binder), keys_(std::move(keys)) {}

  /// `is_term` is set for an operand of kAnd or kOr, such as a comparison of BETWEEN.
  Bound rewrite_expression(Bound node, bool is_term = false) const {
    if (node->kind == kGroupKey || !node->flags.is_variable) return node;
    // Other nodes without a position, such as the comparison of NULLIF, exist only in this binder.
    if (is_term || node->position != 0 || node->kind == kCast || is_implicit_trim(node)) {
      if (const Bound key = find_key(node)) return key;
    }
    // PostgreSQL casts to the base type first, and then applies the precision or length.
    const DataType base_type = get_base_type(node->type);
    if (node->kind == kCast && node->type != base_type &&
        node->type.id != node->arguments[0]->type.id) {
      if (const Bound key = find_key(binder_.copy_with(node, &BoundExpression::type, base_type)))
        return replace_arguments(binder_, node, {key});
    }
    return rewrite_operands(node);
  }

 private:
  Bound find_key(Bound node) const {
    binder_.add_cost(keys_.size() / 32);
    for (const auto [key, original_key] : std::views::zip(keys_, scope_.query->group_keys)) {
      if (key != nullptr && scope_.is_same_key(key, node) &&
          !is_constant_set_key(*key, *scope_.query))
        return scope_.find_group_key(original_key);
    }
    return nullptr;
  }

  Bound rewrite_operands(Bound node, bool is_case_test = false) const {
    if (node->kind == kGroupKey || node->kind == kAggregate) return node;
    if (node->kind == kIn) check_in_list(node);
    const bool is_junction = node->kind == kAnd || node->kind == kOr;
    BoundList arguments;
    for (const auto [index, argument] : std::views::enumerate(node->arguments)) {
      const bool is_test = is_simple_case_test(node, index);
      const bool skips_match = is_test || (is_case_test && index == 0) ||
                               is_binder_only_cast(node, argument) || is_inlined_cast(argument) ||
                               is_implicit_trim(node) ||
                               (node->kind == kNot && node->name == "infix");
      arguments.push_back(skips_match ? rewrite_operands(argument, is_test)
                                      : rewrite_expression(argument, is_junction));
    }
    return rewrite_call_clauses(binder_, replace_arguments(binder_, node, arguments),
                                [&](Bound operand) { return rewrite_expression(operand); });
  }

  /// PostgreSQL chooses a type for each list item that reads a column; kIn has one for all items.
  void check_in_list(Bound node) const {
    const DataType& type = node->arguments[0]->type;
    const auto is_variable = [](Bound item) { return item->flags.is_variable; };
    if (node->arguments.size() == 2 || !is_number_type(type.id) || is_integer(type) ||
        std::ranges::none_of(node->arguments.subspan(1), is_variable))
      return;
    for (const Bound value : node->arguments | std::views::transform(strip_implicit_cast)) {
      if (value->type.id == type.id) continue;
      for (const Bound key : keys_) {
        if (key != nullptr && key->kind == kCast &&
            (key->type == type || key->type == kNumericType) &&
            are_equal(*key->arguments[0], *value)) {
          throw_unsupported(
              "an IN list with columns of mixed number types, one of whose casts is a grouping set "
              "key",
              node->position);
        }
      }
    }
  }

  Scope& scope_;
  Binder& binder_;
  std::vector<Bound> keys_;
};

/// Of the boolean keys that are equal once normalized, PostgreSQL reads the first in the select
/// list, except in GROUPING and in the output that defines another of them.
class EqualKeyResolver {
 public:
  EqualKeyResolver(Scope& scope, std::span<const Bound> keys,
                   std::span<const std::size_t> named_outputs)
      : binder_(scope.binder),
        query_(*scope.query),
        output_indexes_(keys.size(), query_.outputs.size()) {
    const auto define_key = [&](std::size_t index) {
      const Bound output = query_.outputs[index].expression;
      if (is_listed_key(output) && output_indexes_[output->index] == query_.outputs.size())
        output_indexes_[output->index] = index;
    };
    std::ranges::for_each(named_outputs, define_key);
    for (std::size_t index = 0; index < query_.outputs.size(); ++index) define_key(index);
    for (std::uint32_t index = 0; index < keys.size(); ++index) {
      std::uint32_t& first = first_equal_keys_.emplace_back(index);
      if (keys[index] == nullptr || keys[index]->type != kBooleanType) continue;
      binder_.add_cost(keys.size() / 32);
      for (std::uint32_t other = 0; other < keys.size(); ++other) {
        if (std::pair(output_indexes_[other], other) < std::pair(output_indexes_[first], first) &&
            keys[other] != nullptr && scope.is_same_key(keys[other], keys[index]))
          first = other;
      }
    }
  }

  bool defines_key(std::size_t output_index) const {
    return std::ranges::contains(output_indexes_, output_index);
  }

  Bound rewrite_expression(Bound node) const {
    if (is_listed_key(node) && first_equal_keys_[node->index] != node->index) {
      const std::uint32_t index = first_equal_keys_[node->index];
      return replace_arguments(binder_, binder_.copy_with(node, &BoundExpression::index, index),
                               {query_.group_keys[index]});
    }
    if (node->kind == kGroupKey || node->kind == kAggregate || node->kind == kGrouping) return node;
    const auto rewrite_operand = [&](Bound operand) { return rewrite_expression(operand); };
    BoundList arguments;
    std::ranges::transform(node->arguments, std::back_inserter(arguments), rewrite_operand);
    return rewrite_call_clauses(binder_, replace_arguments(binder_, node, arguments),
                                rewrite_operand);
  }

 private:
  bool is_listed_key(Bound node) const {
    return node->kind == kGroupKey && node->source == query_.source &&
           node->index < query_.listed_key_count;
  }

  Binder& binder_;
  const BoundQuery& query_;
  /// For each key, the index of the output that defines it, or else the number of outputs.
  std::vector<std::size_t> output_indexes_;
  std::vector<std::uint32_t> first_equal_keys_;
};

}  // namespace

bool have_same_casts(Bound left, Bound right) {
  return depends_on_uncast_operand(left) == depends_on_uncast_operand(right) &&
         std::ranges::equal(left->arguments, right->arguments, [&](Bound first, Bound second) {
           return is_binder_only_cast(left, first) == is_binder_only_cast(right, second) &&
                  is_inlined_cast(first) == is_inlined_cast(second);
         });
}

void match_cast_keys(Scope& scope, std::span<const std::size_t> named_outputs) {
  BoundQuery& query = *scope.query;
  Binder& binder = scope.binder;
  std::vector<Bound> keys = query.group_keys;
  keys.resize(query.listed_key_count);
  const CastKeyMatcher parser_matcher(scope, keys);
  // The planner gives each subquery its own plan, so no two are equal.
  for (Bound& key : keys) key = key->flags.has_subquery ? nullptr : normalize_casts(binder, key);
  const CastKeyMatcher planner_matcher(scope, keys);
  for (Bound& key : keys) key = key == nullptr ? nullptr : normalize_conditions(binder, key);
  const EqualKeyResolver resolver(scope, keys, named_outputs);
  const CastKeyMatcher condition_matcher(scope, std::move(keys));
  // The planner matches only what its grouping node evaluates. It may move HAVING below that node,
  // and the outputs above it if any has a window call, returns a set or is volatile.
  const bool may_defer_outputs = std::ranges::any_of(query.outputs, [](const BoundOutput& output) {
    const ExpressionFlags flags = output.expression->flags;
    return flags.has_window_call || flags.has_unnest || flags.is_volatile;
  });
  const bool has_outer_key = std::ranges::any_of(
      query.group_keys, [&](Bound key) { return reads_only_outer_columns(*key, &query); });
  const auto match_keys = [&](Bound expression, bool depends_on_plan) {
    const Bound parsed = parser_matcher.rewrite_expression(expression);
    const Bound normalized = normalize_casts(binder, parsed);
    const Bound planned = planner_matcher.rewrite_expression(normalized);
    if (planned == normalized) return parsed;
    if (depends_on_plan) {
      throw_unsupported(
          "this use of an expression that differs from a grouping set key only in casts",
          expression->position);
    }
    return planned;
  };
  const auto normalize_expression = [&](Bound expression) {
    return normalize_conditions(binder, normalize_casts(binder, expression));
  };
  const bool has_window_call = std::ranges::any_of(query.outputs, [](const BoundOutput& output) {
    return output.expression->flags.has_window_call;
  });
  for (std::size_t index = 0; index < query.outputs.size(); ++index) {
    BoundOutput& output = query.outputs[index];
    output.expression = match_keys(output.expression, may_defer_outputs || has_outer_key);
    if (!resolver.defines_key(index) && !std::ranges::binary_search(named_outputs, index))
      output.expression = resolver.rewrite_expression(output.expression);
    // Above the grouping node, a column of every set differs from that column in a nullable key.
    if (has_window_call && !reads_nullable_key(output.expression, query)) continue;
    const Bound normalized = normalize_expression(output.expression);
    const Bound planned = condition_matcher.rewrite_expression(normalized);
    if (planned != normalized) output.expression = resolver.rewrite_expression(planned);
  }
  if (query.having == nullptr) return;
  query.having = match_keys(query.having, true);
  const Bound normalized = normalize_expression(query.having);
  BoundList terms;
  for (const Bound term : get_conjuncts(normalized)) {
    // The planner moves the other terms to WHERE.
    const bool follows_grouping =
        term->flags.has_aggregate || term->flags.is_volatile || reads_nullable_key(term, query);
    terms.push_back(follows_grouping ? resolver.rewrite_expression(
                                           condition_matcher.rewrite_expression(term, true))
                                     : term);
  }
  if (!std::ranges::equal(terms, get_conjuncts(normalized)))
    query.having = join_conditions(binder, kAnd, terms);
}

bool match_ungrouped_casts(Scope& scope) {
  BoundQuery& query = *scope.query;
  std::vector<Bound> keys = query.group_keys;
  keys.resize(query.listed_key_count);
  const CastKeyMatcher matcher(scope, std::move(keys));
  const auto is_ungrouped = [&](Bound expression) {
    return std::ranges::any_of(
        query.from, [&](const BoundFrom* item) { return reads_ungrouped_item(expression, *item); });
  };
  std::vector<Bound*> expressions;
  for (BoundOutput& output : query.outputs) expressions.push_back(&output.expression);
  if (query.having != nullptr) expressions.push_back(&query.having);
  // Stays false if the ungrouped column is in an unused window definition.
  bool has_match = false;
  for (Bound* expression : expressions) {
    if (!is_ungrouped(*expression)) continue;
    *expression = matcher.rewrite_expression(*expression);
    if (is_ungrouped(*expression)) return false;
    has_match = true;
  }
  return has_match;
}

}  // namespace fenceline::dialect
