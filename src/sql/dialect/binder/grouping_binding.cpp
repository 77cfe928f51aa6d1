#include <algorithm>
#include <ranges>

#include "sql/dialect/binder/binding.h"

namespace fenceline::dialect {
namespace {

using GroupingSet = std::vector<std::uint32_t>;
using GroupingSets = std::vector<GroupingSet>;

constexpr std::size_t kMaxGroupingSetCount = 4096;
constexpr std::size_t kMaxCubeSize = 12;

void check_set_count(std::size_t count) {
  if (count <= kMaxGroupingSetCount) return;
  throw_error(ErrorCode::kStatementTooComplex, "too many grouping sets present (maximum {})",
              kMaxGroupingSetCount);
}

/// Expands ROLLUP, CUBE and GROUPING SETS to the sets that they denote, and collects their keys.
struct SetExpander {
  /// Returns the union of each set of `left` with each of `right`.
  GroupingSets multiply_sets(const GroupingSets& left, const GroupingSets& right) const {
    check_set_count(left.size() * right.size());
    GroupingSets product;
    for (const GroupingSet& first : left) {
      for (const GroupingSet& second : right) {
        scope.binder.add_cost(1 + (first.size() + second.size()) / 8);
        std::ranges::set_union(first, second, std::back_inserter(product.emplace_back()));
      }
    }
    return product;
  }

  GroupingSet add_keys(std::span<const Expression> expressions) const {
    std::vector<Bound>& keys = scope.query->group_keys;
    GroupingSet set;
    for (const Expression& expression : expressions) {
      const auto [key, syntax] = bind_key(expression);
      if (scope.has_grouping_set_syntax && !syntax->collation.empty())
        throw_unsupported_grouping("COLLATE on a grouping set key", syntax->position);
      if (const Bound earlier = scope.find_group_key(key)) {
        check_key_notation(*syntax, earlier, scope);
        set.push_back(earlier->index);
        continue;
      }
      set.push_back(keys.size());
      keys.push_back(key);
      scope.key_syntax.push_back(syntax);
    }
    std::ranges::sort(set);
    set.erase(std::ranges::unique(set).begin(), set.end());
    return set;
  }

  GroupingSets expand_item(const GroupingItem& item) const {
    if (item.kind == GroupingKind::kExpressions) return {add_keys(item.expressions)};
    if (item.kind == GroupingKind::kCube && item.items.size() > kMaxCubeSize)
      throw_error(ErrorCode::kTooManyColumns, "CUBE is limited to {} elements", kMaxCubeSize);
    GroupingSets sets(item.kind == GroupingKind::kSets ? 0 : 1);
    for (const GroupingItem& element : item.items) {
      if (item.kind != GroupingKind::kSets && element.kind != GroupingKind::kExpressions)
        throw_unsupported("a grouping set within ROLLUP or CUBE");
      GroupingSets added = expand_item(element);
      if (item.kind == GroupingKind::kRollup) added = multiply_sets({sets.back()}, added);
      if (item.kind == GroupingKind::kCube) added = multiply_sets(sets, added);
      std::ranges::move(added, std::back_inserter(sets));
      check_set_count(sets.size());
    }
    return sets;
  }

  Scope& scope;
  absl::FunctionRef<ListedKey(const Expression&)> bind_key;
};

bool is_key_of_every_set(Bound value, Scope& scope) {
  const Bound key = scope.find_group_key(value);
  return key != nullptr && !scope.is_omitted_key(key->index);
}

/// Grouping by the primary key of a table determines its other columns.
bool is_determined(const ScopeTable& table, Scope& scope) {
  return std::ranges::any_of(table.columns, &ScopeColumn::is_in_primary_key) &&
         std::ranges::all_of(table.columns, [&](const ScopeColumn& column) {
           return !column.is_in_primary_key || is_key_of_every_set(column.value, scope);
         });
}

bool defines_source(const BoundFrom& item, SourceId source) {
  if (item.kind != BoundFromKind::kJoin) return item.source == source;
  return defines_source(*item.left, source) || defines_source(*item.right, source);
}

/// Whether `node` is a cast that changes more than a precision or length.
bool converts_type(Bound node) {
  return node->kind == BoundKind::kCast && node->type.id != node->arguments[0]->type.id;
}

/// Returns `node` with keys in place of the expressions that read ungrouped columns, or null if
/// such a column is within no key. Replaces only casts and, as `is_term` marks them, the operands
/// of AND, OR and NOT. Other nodes can be a required part of their parent, as in kRowComparison.
Bound replace_ungrouped_columns(Bound node, Scope& scope, bool is_term = false) {
  if (node->kind == BoundKind::kGroupKey || node->kind == BoundKind::kAggregate) return node;
  const auto is_input_column = [&](Bound column) {
    return column->kind == BoundKind::kColumn &&
           std::ranges::any_of(scope.query->from, [&](const BoundFrom* item) {
             return defines_source(*item, column->source);
           });
  };
  bool is_ungrouped = is_input_column(node) ||
                      (node->subquery != nullptr &&
                       std::ranges::any_of(node->subquery->outer_references, is_input_column));
  const bool has_terms = node->kind == BoundKind::kAnd || node->kind == BoundKind::kOr ||
                         node->kind == BoundKind::kNot;
  bool is_changed = false;
  const auto replace_operand = [&](Bound& operand) {
    const Bound original =
        std::exchange(operand, replace_ungrouped_columns(operand, scope, has_terms));
    is_changed |= operand != original;
    is_ungrouped |= operand == nullptr;
  };
  BoundList arguments(node->arguments.begin(), node->arguments.end());
  std::ranges::for_each(arguments, replace_operand);
  BoundCall call = node->call != nullptr ? *node->call : BoundCall();
  if (call.filter != nullptr) replace_operand(call.filter);
  if (call.window) {
    std::ranges::for_each(call.window->partition_by, replace_operand);
    std::ranges::for_each(call.window->order_by, replace_operand, &BoundSortKey::expression);
  }
  if (is_ungrouped) return is_term || converts_type(node) ? scope.find_group_key(node) : nullptr;
  if (!is_changed) return node;
  Arena& arena = scope.binder.arena;
  BoundExpression* copy = arena.create_object(*node);
  copy->arguments = arena.copy_range(arguments);
  if (node->call != nullptr) copy->call = arena.create_object(std::move(call));
  return copy;
}

}  // namespace

void bind_group_by(std::span<const GroupingItem> items, Scope& scope,
                   absl::FunctionRef<ListedKey(const Expression&)> bind_key) {
  if (items.empty()) return;
  const SetExpander expander{scope, bind_key};
  GroupingSets sets(1);
  for (const GroupingItem& item : items)
    sets = expander.multiply_sets(sets, expander.expand_item(item));
  scope.query->listed_key_count = scope.query->group_keys.size();
  scope.key_set_counts.resize(scope.query->listed_key_count);
  for (const std::uint32_t index : sets | std::views::join) ++scope.key_set_counts[index];
  if (sets.size() > 1) scope.query->grouping_sets = std::move(sets);
  for (const ScopeTable* table : scope.tables) {
    if (!is_determined(*table, scope)) continue;
    for (const ScopeColumn& column : table->columns)
      scope.dependent_columns.push_back(column.value);
  }
}

Bound bind_grouping_call(const Expression& call, Scope& scope) {
  constexpr std::size_t kMaxArgumentCount = 31;
  if (call.arguments.empty() || call.arguments.size() > kMaxArgumentCount) {
    throw_error_at(call.position, ErrorCode::kSyntaxError, "GROUPING must have 1 to {} arguments",
                   kMaxArgumentCount);
  }
  BoundList keys;
  for (const Expression& argument : call.arguments) {
    const Bound value = bind_in_clause(argument, scope, Clause::kGroupBy);
    if (scope.binder.is_inferring_parameters) continue;
    if (reads_only_outer_columns(*value, scope.query))
      throw_unsupported("GROUPING of an outer query inside a subquery", argument.position);
    const Bound key = scope.clause <= Clause::kWindow ? scope.find_group_key(value) : nullptr;
    if (key == nullptr || key->index >= scope.query->listed_key_count) {
      throw_error_at(
          argument.position, ErrorCode::kGroupingError,
          "arguments to GROUPING must be grouping expressions of the associated query level");
    }
    check_key_notation(argument, key, scope);
    keys.push_back(key);
  }
  return scope.binder.create_node(BoundKind::kGrouping, kIntegerType, keys);
}

bool match_implicit_keys(Scope& scope) {
  BoundQuery& query = *scope.query;
  // Stays false if the ungrouped column is in an unused window definition.
  bool has_match = false;
  const auto match_keys = [&](Bound& expression) {
    const Bound original = std::exchange(expression, replace_ungrouped_columns(expression, scope));
    has_match |= expression != original;
    return expression != nullptr;
  };
  return std::ranges::all_of(query.outputs, match_keys, &BoundOutput::expression) &&
         (query.having == nullptr || match_keys(query.having)) && has_match;
}

}  // namespace fenceline::dialect
