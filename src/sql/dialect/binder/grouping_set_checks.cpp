// With grouping sets, the key that an expression matches decides in which sets it is NULL. The
// binder matches only an expression that repeats a key. PostgreSQL also matches after it has added
// casts and simplified, depending on its plan. These checks refuse every query in which that could
// find another match. They need not predict it: a false positive costs only a refusal.

#include <absl/strings/ascii.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>

#include "sql/dialect/binder/binding.h"

namespace fenceline::dialect {
namespace {

using enum BoundKind;
using ColumnSet = std::set<std::pair<SourceId, std::uint32_t>>;

bool have_similar_types(const DataType& left, const DataType& right) {
  return left.id == right.id || (is_text_type(left.id) && is_text_type(right.id));
}

/// Whether simplification can replace `node`, or a part of it, with an expression of any form.
bool can_change_form(Bound node) {
  // PostgreSQL defines these in terms of other functions.
  constexpr auto kInlinedFunctions =
      std::to_array<std::string_view>({"bit_length", "log10", "overlaps"});
  if (node->kind == kAggregate || node->kind == kGrouping) return false;
  if (node->kind == kCall && std::ranges::contains(kInlinedFunctions, node->name)) return true;
  if (node->subquery != nullptr &&
      std::ranges::any_of(node->subquery->outputs, can_change_form, &BoundOutput::expression))
    return true;
  for (const auto [index, argument] : std::views::enumerate(node->arguments)) {
    const bool is_last = index + 1 == std::ssize(node->arguments);
    const bool selects_branch =
        node->kind == kAnd || node->kind == kOr ||
        (!is_last && (node->kind == kCoalesce || (node->kind == kCase && index % 2 == 0)));
    // PostgreSQL divides a list with a variable item into several conditions.
    if (node->kind == kIn && index > 0 && argument->flags.is_variable) return true;
    const bool propagates_null =
        node->kind != kCase && argument->kind == kConstant && is_null(*argument->value);
    if (argument->flags.is_variable ? can_change_form(argument) : selects_branch || propagates_null)
      return true;
  }
  return false;
}

/// Whether `node` is a call such as `current_date - 30`, which PostgreSQL does not fold.
bool reads_transaction_time(Bound node) {
  constexpr auto kClockFunctions = std::to_array<std::string_view>(
      {"now", "current_date", "current_timestamp", "localtimestamp"});
  if (node->kind != kCall && node->kind != kCast) return false;
  if (node->arguments.empty()) return std::ranges::contains(kClockFunctions, node->name);
  return std::ranges::any_of(node->arguments, reads_transaction_time);
}

/// Whether `node` is a condition that can be written with other operators.
bool is_condition(Bound node) {
  constexpr std::array kKinds = {kComparison, kRowComparison, kIsDistinct, kIn,  kAnd,
                                 kOr,         kNot,           kIs,         kAny, kAll};
  const bool matches_pattern = node->type == kBooleanType && node->name.contains('~');
  return matches_pattern || std::ranges::contains(kKinds, node->kind);
}

/// Whether the comparison operators `left` and `right` are equal, or one negates the other.
bool are_equal_or_complementary(std::string_view left, std::string_view right) {
  constexpr auto kPairs = std::to_array<std::string_view>({"=", "<>", "<", ">=", ">", "<="});
  const auto get_pair_index = [&](std::string_view name) {
    return (std::ranges::find(kPairs, name) - kPairs.begin()) / 2;
  };
  return get_pair_index(left) == get_pair_index(right);
}

/// Compares expressions with one listed key of a query.
class KeyComparer {
 public:
  KeyComparer(const Scope& scope, std::uint32_t key_index)
      : binder_(scope.binder),
        source_(scope.query->source),
        key_index_(key_index),
        key_(scope.query->group_keys[key_index]),
        can_key_change_form_(can_change_form(key_)) {
    collect_columns(key_, key_columns_);
  }

  /// False only if `node` differs from the key even after casts are added and both are simplified.
  bool may_equal_key(Bound node) const {
    binder_.add_cost(node->node_count / 32);
    ColumnSet columns;
    collect_columns(node, columns);
    const auto is_shared = [&](const auto& column) { return key_columns_.contains(column); };
    return std::ranges::any_of(columns, is_shared) &&
           (can_key_change_form_ || can_change_form(node) || may_be_equal(node, key_));
  }

 private:
  bool is_key_reference(Bound node) const {
    return node->kind == kGroupKey && node->source == source_ && node->index == key_index_;
  }

  /// Adds the columns that `node` reads, directly or through other keys.
  void collect_columns(Bound node, ColumnSet& columns) const {
    visit_columns(*node, [&](Bound column) {
      if (column->source != source_) {
        columns.emplace(column->source, column->index);
      } else if (!is_key_reference(column)) {
        collect_columns(column->arguments[0], columns);
      }
    });
  }

  /// Removes casts, the `rtrim` that converts a `character`, and references to other keys.
  Bound strip_wrappers(Bound node) const {
    while (node->kind == kCast || (node->kind == kGroupKey && !is_key_reference(node)) ||
           (node->kind == kCall && node->name == "rtrim" && node->arguments.size() == 1))
      node = node->arguments[0];
    return node;
  }

  /// Adds the values that the condition `node` tests.
  void collect_tested_values(Bound node, BoundList& values) const {
    const Bound inner = strip_wrappers(node);
    if (!node->flags.is_variable && node->type == kBooleanType) return;
    if (!is_condition(inner) && inner->kind != kArray) return values.push_back(node);
    for (const Bound argument : inner->arguments) collect_tested_values(argument, values);
    if (inner->kind != kAny && inner->kind != kAll) return;
    const auto is_element = [&](Bound value) {
      value = strip_wrappers(value);
      return value->kind == kColumn && value->source == inner->source;
    };
    values.erase(std::ranges::remove_if(values, is_element).begin(), values.end());
  }

  /// Whether each of `subset` may equal one of `values`.
  bool may_contain(std::span<const Bound> values, std::span<const Bound> subset) const {
    binder_.add_cost(1 + values.size() * subset.size() / 32);
    return std::ranges::all_of(subset, [&](Bound element) {
      return std::ranges::any_of(values, [&](Bound value) { return may_be_equal(value, element); });
    });
  }

  bool may_be_equal(Bound left, Bound right) const {
    if (left->kind == kConstant && right->kind == kConstant)
      return left->type != right->type || are_equal(*left, *right);
    const auto can_fold = [](Bound node) {
      return node->kind != kConstant && !reads_transaction_time(node);
    };
    if (!left->flags.is_variable && !right->flags.is_variable &&
        (can_fold(left) || can_fold(right)))
      return true;
    left = strip_wrappers(left);
    right = strip_wrappers(right);
    if (is_key_reference(left) || is_key_reference(right)) return false;
    const auto compares_values = [](Bound node) {
      return node->kind == kComparison && node->arguments[0]->type != kBooleanType;
    };
    if (compares_values(left) && compares_values(right)) {
      // An enclosing NOT can be moved into either.
      return are_equal_or_complementary(left->name, right->name) &&
             may_contain(left->arguments, right->arguments);
    }
    if (is_condition(left) || is_condition(right)) {
      BoundList left_values;
      BoundList right_values;
      collect_tested_values(left, left_values);
      collect_tested_values(right, right_values);
      return may_contain(left_values, right_values) && may_contain(right_values, left_values);
    }
    if (left->kind != right->kind || left->name != right->name) return false;
    if (left->kind == kColumn) return are_equal(*left, *right);
    // An inlined function can add arguments, and an inlined operator can swap its two.
    if (left->arguments.size() < right->arguments.size()) std::swap(left, right);
    if (left->arguments.size() > right->arguments.size())
      return may_contain(left->arguments, right->arguments);
    const auto may_match = std::bind_front(&KeyComparer::may_be_equal, this);
    binder_.add_cost(1);
    return std::ranges::equal(left->arguments, right->arguments, may_match) ||
           (left->arguments.size() == 2 &&
            std::ranges::equal(left->arguments, std::views::reverse(right->arguments), may_match));
  }

  Binder& binder_;
  SourceId source_;
  std::uint32_t key_index_;
  Bound key_;
  bool can_key_change_form_;
  ColumnSet key_columns_;
};

/// Calls `visit` for each node that `query` evaluates after grouping, except for the outputs that
/// are keys and the arguments of GROUPING.
void visit_computed_nodes(const BoundQuery& query, absl::FunctionRef<void(Bound)> visit) {
  const auto visit_tree = [&](this const auto& self, Bound node) -> void {
    if (node->kind == kGrouping) return;
    if (node->kind == kAggregate) {
      // Only the direct argument of an ordered-set aggregate is evaluated after grouping.
      if (node->name.starts_with("percentile_")) self(node->arguments[0]);
      return;
    }
    visit(node);
    if (node->kind != kGroupKey) visit_operands(*node, self);
  };
  for (const auto& [name, output] : query.outputs) {
    if (output->kind != kGroupKey || output->source != query.source) visit_tree(output);
  }
  if (query.having != nullptr) visit_tree(query.having);
}

/// Refuses another key or an expression that PostgreSQL may take for the key `key_index`.
void check_similar_expressions(const Scope& scope, std::uint32_t key_index) {
  const BoundQuery& query = *scope.query;
  const Bound key = query.group_keys[key_index];
  const KeyComparer comparer(scope, key_index);
  scope.binder.add_cost(query.group_keys.size() / 8);
  for (const Bound other : query.group_keys) {
    if (other != key && have_similar_types(other->type, key->type) && comparer.may_equal_key(other))
      throw_unsupported_grouping("a grouping set key that resembles another key", key->position);
  }
  std::size_t node_count = 0;
  visit_computed_nodes(query, [&](Bound node) {
    ++node_count;
    if ((have_similar_types(node->type, key->type) ||
         can_cast(node->type, get_base_type(key->type), CastContext::kImplicit)) &&
        comparer.may_equal_key(node)) {
      throw_unsupported_grouping("an expression that resembles a grouping set key",
                                 node->position != 0 ? node->position : key->position);
    }
  });
  scope.binder.add_cost(node_count / 8);
}

/// The key `key_index` may have one value for all rows, and some set omits it. PostgreSQL makes it
/// NULL in one output. Its plan and whether the input is empty decide the value of any other use.
void check_invariant_key(const Scope& scope, std::uint32_t key_index) {
  const BoundQuery& query = *scope.query;
  const Bound key = query.group_keys[key_index];
  const auto refuse_use = [](Bound node) {
    throw_unsupported_grouping("this use of a grouping set key that may be constant in its query",
                               node->position);
  };
  std::size_t node_count = query.outputs.size();
  visit_computed_nodes(query, [&](Bound node) {
    ++node_count;
    if (are_equal(*node, *key)) refuse_use(node);
  });
  scope.binder.add_cost(node_count / 8);
  bool is_selected = false;
  for (std::size_t index = 0; index < query.outputs.size(); ++index) {
    const Bound output = query.outputs[index].expression;
    if (!are_equal(*output, *key)) continue;
    const bool is_sort_key = (query.is_distinct && query.distinct_on.empty()) ||
                             std::ranges::contains(query.distinct_on, index) ||
                             std::ranges::contains(query.order_by, index, &OutputOrder::index);
    if (std::exchange(is_selected, true) || output->kind != kGroupKey ||
        (is_sort_key && is_column(key)))
      refuse_use(output);
  }
}

/// Whether two expressions with equal bound trees are also written alike.
bool have_same_notation(const Expression& left, const Expression& right) {
  const auto get_subquery_text = [](const Expression& node) {
    return (node.subquery != nullptr ? node.subquery->text : "") |
           std::views::filter(absl::ascii_isgraph) | std::views::transform(absl::ascii_tolower);
  };
  if (left.kind != right.kind ||
      !std::ranges::equal(get_subquery_text(left), get_subquery_text(right)))
    return false;
  if (left.kind == ExpressionKind::kColumn) return true;
  if (left.type != nullptr &&
      (left.type->name != right.type->name || left.type->modifiers != right.type->modifiers))
    return false;
  return left.text == right.text &&
         std::ranges::equal(left.arguments, right.arguments,
                            [](const Expression& first, const Expression& second) {
                              return first.collation == second.collation &&
                                     have_same_notation(first, second);
                            });
}

}  // namespace

void throw_unsupported_grouping(std::string_view feature, std::uint32_t position) {
  throw_error_at(position, ErrorCode::kFeatureNotSupported,
                 "{} is not supported; compute the key in a subquery in FROM", feature);
}

void check_key_notation(const Expression& expression, Bound key, const Scope& scope) {
  if (!scope.has_grouping_set_syntax || is_column(key->arguments[0]) ||
      have_same_notation(expression, *scope.key_syntax[key->index]))
    return;
  throw_unsupported_grouping("repeating a grouping set key in another notation",
                             expression.position);
}

void check_grouping_sets(const Scope& scope) {
  const BoundQuery& query = *scope.query;
  if (query.grouping_sets.empty()) return;
  for (std::uint32_t index = 0; index < query.listed_key_count; ++index) {
    const Bound key = query.group_keys[index];
    if (!is_column(key)) check_similar_expressions(scope, index);
    if (scope.is_omitted_key(index) &&
        (is_constant_set_key(*key, query) || reads_only_outer_columns(*key, &query) ||
         can_change_form(key)))
      check_invariant_key(scope, index);
  }
}

}  // namespace fenceline::dialect
