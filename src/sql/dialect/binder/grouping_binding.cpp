#include <algorithm>
#include <ranges>
#include <set>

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

bool is_key_of_every_set(Bound value, Scope& scope) {
  const Bound key = scope.find_group_key(value);
  return key != nullptr &&
         std::ranges::all_of(scope.query->grouping_sets, [&](const GroupingSet& set) {
           return std::ranges::binary_search(set, key->index);
         });
}

/// Grouping by the primary key of a table determines its other columns.
bool is_determined(const ScopeTable& table, Scope& scope) {
  return std::ranges::any_of(table.columns, &ScopeColumn::is_in_primary_key) &&
         std::ranges::all_of(table.columns, [&](const ScopeColumn& column) {
           return !column.is_in_primary_key || is_key_of_every_set(column.value, scope);
         });
}

/// Implements `check_outer_group_keys`. If all keys are columns, PostgreSQL's outputs see the NULL,
/// but it sorts and moves conditions as if the key were constant. Otherwise, one output sees it.
class OuterKeyChecker {
 public:
  explicit OuterKeyChecker(const BoundQuery& query)
      : query_(query),
        set_counts_(query.group_keys.size()),
        has_only_columns_(std::ranges::all_of(query.group_keys, [](Bound key) {
          return key->kind == BoundKind::kColumn || key->kind == BoundKind::kGroupKey;
        })) {
    for (const std::uint32_t index : query.grouping_sets | std::views::join) ++set_counts_[index];
  }

  void check_query() const {
    std::set<std::uint32_t> selected_keys;
    for (std::size_t index = 0; index < query_.outputs.size(); ++index) {
      const Bound output = query_.outputs[index].expression;
      check_node(output, has_only_columns_ ? !is_sort_key(index)
                                           : is_nullable_key(output) &&
                                                 selected_keys.insert(output->index).second);
    }
    if (query_.having != nullptr) check_condition(query_.having);
  }

 private:
  bool is_nullable_key(Bound node) const {
    return node->kind == BoundKind::kGroupKey && node->source == query_.source &&
           node->index < query_.listed_key_count &&
           set_counts_[node->index] < query_.grouping_sets.size();
  }

  bool is_outer_key(Bound key) const {
    return reads_only_outer_columns(*key->arguments[0], &query_);
  }

  bool is_sort_key(std::size_t output_index) const {
    return (query_.is_distinct && query_.distinct_on.empty()) ||
           std::ranges::contains(query_.distinct_on, output_index) ||
           std::ranges::contains(query_.order_by, output_index, &OutputOrder::index);
  }

  void check_condition(Bound term) const {
    using enum BoundKind;
    if (term->kind == kAnd || term->kind == kOr || term->kind == kNot)
      return visit_operands(*term, [&](Bound operand) { check_condition(operand); });
    bool follows_grouping = term->flags.has_aggregate;
    visit_columns(*term, [&](Bound column) {
      follows_grouping |= is_nullable_key(column) && !is_outer_key(column);
    });
    check_node(term, has_only_columns_ && term->kind == kComparison && follows_grouping);
  }

  void check_node(Bound node, bool allows_outer_key) const {
    if (!allows_outer_key && is_nullable_key(node) && is_outer_key(node)) {
      throw_unsupported("this use of a grouping set key that reads only columns of an outer query",
                        node->position);
    }
    if (node->kind == BoundKind::kGroupKey) return;
    visit_operands(*node, [&](Bound operand) {
      check_node(operand, allows_outer_key && node->kind != BoundKind::kWindowCall);
    });
  }

  const BoundQuery& query_;
  /// The number of sets that contain each key.
  std::vector<std::size_t> set_counts_;
  bool has_only_columns_;
};

}  // namespace

void bind_group_by(std::span<const GroupingItem> items, Scope& scope,
                   absl::FunctionRef<Bound(const Expression&)> bind_key) {
  if (items.empty()) return;
  const SetExpander expander{scope, bind_key};
  GroupingSets sets(1);
  for (const GroupingItem& item : items)
    sets = expander.multiply_sets(sets, expander.expand_item(item));
  scope.query->listed_key_count = scope.query->group_keys.size();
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
    keys.push_back(key);
  }
  return scope.binder.create_node(BoundKind::kGrouping, kIntegerType, keys);
}

Bound match_constant_key(Bound value, Scope& scope) {
  const Bound key =
      is_constant_set_key(*value, *scope.query) ? scope.find_group_key(value) : nullptr;
  return key != nullptr ? key : value;
}

void check_outer_group_keys(const BoundQuery& query) {
  if (!query.grouping_sets.empty() && query.is_correlated()) OuterKeyChecker(query).check_query();
}

}  // namespace fenceline::dialect
