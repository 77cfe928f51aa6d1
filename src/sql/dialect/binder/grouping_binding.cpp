#include <algorithm>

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
      const Bound key = bind_key(expression);
      const Bound earlier = scope.find_group_key(key);
      set.push_back(earlier != nullptr ? earlier->index : keys.size());
      if (earlier == nullptr) keys.push_back(key);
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
  absl::FunctionRef<Bound(const Expression&)> bind_key;
};

/// Grouping by the primary key of a table determines its other columns.
bool is_determined(const ScopeTable& table, Scope& scope) {
  return std::ranges::any_of(table.columns, &ScopeColumn::is_in_primary_key) &&
         std::ranges::all_of(table.columns, [&](const ScopeColumn& column) {
           return !column.is_in_primary_key || scope.find_group_key(column.value) != nullptr;
         });
}

}  // namespace

void bind_group_by(std::span<const GroupingItem> items, Scope& scope,
                   absl::FunctionRef<Bound(const Expression&)> bind_key) {
  if (items.empty()) return;
  const SetExpander expander{scope, bind_key};
  GroupingSets sets(1);
  for (const GroupingItem& item : items)
    sets = expander.multiply_sets(sets, expander.expand_item(item));
  scope.query->listed_key_count = scope.query->group_keys.size();
  if (sets.size() > 1) {
    scope.query->grouping_sets = std::move(sets);
    return;
  }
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
    keys.push_back(key);
  }
  return scope.binder.create_node(BoundKind::kGrouping, kIntegerType, keys);
}

}  // namespace fenceline::dialect
