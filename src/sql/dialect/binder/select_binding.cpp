#include <absl/strings/numbers.h>

#include <algorithm>

#include "sql/dialect/binder/binding.h"

namespace fenceline::dialect {
namespace {

/// The syntax of each column of a star.
constexpr Expression kStarColumn{ExpressionKind::kColumn};

/// Binds a select list, and the clauses that can refer to its items by name or position.
class SelectList {
 public:
  SelectList(std::span<const SelectItem> items, Scope& scope);

  /// Binds an expression of GROUP BY, where an input column precedes an item of its name.
  ListedKey bind_group_key(const Expression& expression);
  std::vector<BoundOutput> bind_items(UntypedOutputs untyped_outputs);
  /// Refuses two bound items with one expression that are separate keys in PostgreSQL, if a
  /// grouping set may have only one of them. A key that names no item is the first equal item.
  void check_unique_keys(std::span<const GroupingItem> group_by);
  /// For these two, the items must be the outputs of `scope.query`.
  void bind_order_by(const Query& query);
  void bind_distinct_and_limits(const Query& query);

 private:
  struct Item {
    /// Null for a column of a star.
    const SelectItem* syntax;
    std::uint32_t position;
    /// Its value is null until the item is bound.
    ScopeColumn column;
    /// The scope that defines the column, if that is already bound but not yet grouped.
    Scope* owner = nullptr;
    bool is_group_key = false;
  };

  Item* find_item(const Expression& reference, std::string_view clause);
  /// Whether every grouping set of `group_by` has both or neither of the keys `left` and `right`.
  bool are_listed_together(std::span<const GroupingItem> group_by, const Item& left,
                           const Item& right) const;
  /// Whether `item` is among the `expressions` of `list`.
  bool lists_item(const GroupingItem& list, const Item& item) const;
  /// Returns the index of the output that `expression` denotes, which it adds if there is none.
  std::size_t bind_sort_key(const Expression& expression, std::string_view clause);
  void bind_distinct_on(std::span<const Expression> keys);
  Bound bind_row_count(const std::optional<Expression>& expression, std::string_view keyword);

  Scope& scope_;
  absl::InlinedVector<Item, 16> items_;
  /// The keys of GROUP BY that name no item.
  std::vector<std::pair<const Expression*, Bound>> expression_keys_;
  /// The item that each key of GROUP BY denotes.
  absl::flat_hash_map<const Expression*, const Item*> key_items_;
};

SelectList::SelectList(std::span<const SelectItem> items, Scope& scope) : scope_(scope) {
  for (const SelectItem& item : items) {
    const Expression& expression = item.expression;
    if (expression.kind != ExpressionKind::kStar) {
      items_.push_back({&item, expression.position, {choose_column_name(item, scope.binder)}});
    } else {
      const auto [columns, owner] = scope.expand_star(expression);
      for (const ScopeColumn& column : columns)
        items_.push_back({nullptr, expression.position, column, owner});
    }
    if (items_.size() > kMaxResultColumnCount) {
      throw_error(ErrorCode::kTooManyColumns, "target lists can have at most {} entries",
                  kMaxResultColumnCount);
    }
  }
}

SelectList::Item* SelectList::find_item(const Expression& reference, std::string_view clause) {
  using enum ExpressionKind;
  if (reference.kind == kNumber || reference.kind == kString || reference.kind == kNull ||
      reference.kind == kBoolean) {
    int position = 0;
    if (reference.kind != kNumber || !absl::SimpleAtoi(reference.text, &position)) {
      throw_error_at(reference.position, ErrorCode::kSyntaxError, "non-integer constant in {}",
                     clause);
    }
    if (position < 1 || position > std::ssize(items_)) {
      throw_error_at(reference.position, ErrorCode::kInvalidColumnReference,
                     "{} position {} is not in select list", clause, position);
    }
    return &items_[position - 1];
  }
  if (reference.kind != kColumn || !reference.qualifier.empty()) return nullptr;
  scope_.binder.add_cost(items_.size() / 8);
  Item* found = nullptr;
  for (Item& item : items_) {
    if (item.column.name != reference.text) continue;
    if (found == nullptr) {
      found = &item;
    } else if (item.column.value == nullptr || found->column.value == nullptr ||
               !are_equal(*item.column.value, *found->column.value)) {
      throw_error_at(reference.position, ErrorCode::kAmbiguousColumn, "{} \"{}\" is ambiguous",
                     clause, reference.text);
    }
  }
  return found;
}

ListedKey SelectList::bind_group_key(const Expression& expression) {
  const ClauseGuard guard(scope_, Clause::kGroupBy);
  const bool is_input_column =
      expression.kind == ExpressionKind::kColumn && scope_.has_column(expression.text);
  Item* item = is_input_column ? nullptr : find_item(expression, "GROUP BY");
  if (item == nullptr) {
    const Bound value = bind_expression(expression, scope_);
    expression_keys_.emplace_back(&expression, value);
    return {resolve_key(scope_.binder, value), &expression};
  }
  key_items_[&expression] = item;
  if (!std::exchange(item->is_group_key, true)) {
    item->column.value = resolve_key(
        scope_.binder, item->syntax != nullptr
                           ? bind_expression(item->syntax->expression, scope_)
                           : scope_.use_column(*item->owner, item->column, item->position));
    item->owner = &scope_;
  }
  return {item->column.value, item->syntax != nullptr ? &item->syntax->expression : &kStarColumn};
}

bool SelectList::lists_item(const GroupingItem& list, const Item& item) const {
  scope_.binder.add_cost(list.expressions.size() / 8);
  return std::ranges::any_of(list.expressions, [&](const Expression& key) {
    const auto entry = key_items_.find(&key);
    return entry != key_items_.end() && entry->second == &item;
  });
}

bool SelectList::are_listed_together(std::span<const GroupingItem> group_by, const Item& left,
                                     const Item& right) const {
  scope_.binder.add_cost(group_by.size() / 8);
  return std::ranges::all_of(group_by, [&](const GroupingItem& element) {
    return lists_item(element, left) == lists_item(element, right) &&
           are_listed_together(element.items, left, right);
  });
}

void SelectList::check_unique_keys(std::span<const GroupingItem> group_by) {
  const auto is_in_every_set = [&](const Item& item) {
    return std::ranges::any_of(group_by,
                               [&](const GroupingItem& list) { return lists_item(list, item); });
  };
  for (const Item& item : items_) {
    if (!item.is_group_key) continue;
    scope_.binder.add_cost((items_.size() + expression_keys_.size()) / 8);
    const auto is_equal = [&](const Item& other) {
      return are_equal(*other.column.value, *item.column.value);
    };
    const Item* first = std::ranges::find_if(items_, is_equal);
    bool has_expression_key = false;
    for (const auto& [syntax, value] : expression_keys_) {
      if (!are_equal(*value, *item.column.value)) continue;
      key_items_[syntax] = first;
      has_expression_key = true;
    }
    if (!has_expression_key) {
      first = std::ranges::find_if(
          items_, [&](const Item& other) { return other.is_group_key && is_equal(other); });
    }
    if (first != &item && !(is_in_every_set(*first) && is_in_every_set(item)) &&
        !are_listed_together(group_by, *first, item))
      throw_unsupported_grouping("a second select item with one grouping set key", item.position);
  }
}

std::vector<BoundOutput> SelectList::bind_items(UntypedOutputs untyped_outputs) {
  Binder& binder = scope_.binder;
  std::vector<BoundOutput> outputs;
  outputs.reserve(items_.size());
  for (auto& [syntax, position, column, owner, is_group_key] : items_) {
    column.value = owner != nullptr ? scope_.use_column(*owner, column, position)
                                    : bind_expression(syntax->expression, scope_);
    if (syntax != nullptr && column.value->flags.has_subquery)
      column.name = choose_column_name(*syntax, binder);
    if (untyped_outputs == UntypedOutputs::kResolve)
      column.value = resolve_unknown(binder, column.value);
    outputs.push_back({binder.arena.copy_text(column.name), column.value});
  }
  return outputs;
}

std::size_t SelectList::bind_sort_key(const Expression& expression, std::string_view clause) {
  std::vector<BoundOutput>& outputs = scope_.query->outputs;
  if (const Item* item = find_item(expression, clause)) {
    const auto index = static_cast<std::size_t>(item - items_.data());
    outputs[index].expression = resolve_key(scope_.binder, outputs[index].expression);
    return index;
  }
  const Bound key = resolve_key(scope_.binder, bind_expression(expression, scope_));
  scope_.binder.add_cost(outputs.size() / 8);
  const auto is_key = [&](const BoundOutput& output) {
    return are_equal(*output.expression, *key);
  };
  const auto index = std::ranges::find_if(outputs, is_key) - outputs.begin();
  if (index == std::ssize(outputs)) outputs.push_back({"", key});
  return static_cast<std::size_t>(index);
}

void SelectList::bind_distinct_on(std::span<const Expression> keys) {
  BoundQuery& bound = *scope_.query;
  for (const Expression& key : keys) bound.distinct_on.push_back(bind_sort_key(key, "DISTINCT ON"));
  scope_.binder.add_cost(keys.size() * bound.order_by.size() / 32);
  const auto first_other = std::ranges::find_if(bound.order_by, [&](const OutputOrder& key) {
    return !std::ranges::contains(bound.distinct_on, key.index);
  });
  const auto leads_order = [&](std::size_t index) {
    return std::ranges::contains(bound.order_by.begin(), first_other, index, &OutputOrder::index);
  };
  if (first_other != bound.order_by.end() && !std::ranges::all_of(bound.distinct_on, leads_order)) {
    throw_error(ErrorCode::kInvalidColumnReference,
                "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
  }
}

Bound SelectList::bind_row_count(const std::optional<Expression>& expression,
                                 std::string_view keyword) {
  if (!expression) return nullptr;
  return coerce_argument(scope_.binder, bind_in_clause(*expression, scope_, Clause::kLimit),
                         kBigintType, keyword);
}

void SelectList::bind_order_by(const Query& query) {
  BoundQuery& bound = *scope_.query;
  bound.column_count = bound.outputs.size();
  const bool must_be_selected =
      query.kind == QueryForm::kSelect && query.is_distinct && query.distinct_on.empty();
  for (const SortItem& item : query.order_by) {
    const std::size_t index = bind_sort_key(item.expression, "ORDER BY");
    if (must_be_selected && index >= bound.column_count) {
      throw_error_at(item.expression.position, ErrorCode::kInvalidColumnReference,
                     "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    if (std::ranges::contains(bound.order_by, index, &OutputOrder::index)) continue;
    bound.order_by.push_back({index, item.is_descending, item.has_nulls_first});
    check_sort_key_count(bound.order_by.size());
  }
}

void SelectList::bind_distinct_and_limits(const Query& query) {
  BoundQuery& bound = *scope_.query;
  if (query.distinct_on.empty() && (query.is_distinct || query.kind == QueryForm::kIntersect ||
                                    query.kind == QueryForm::kExcept)) {
    for (BoundOutput& output : bound.outputs)
      output.expression = resolve_key(scope_.binder, output.expression);
  }
  bind_distinct_on(query.distinct_on);
  bound.offset = bind_row_count(query.offset, "OFFSET");
  bound.limit = bind_row_count(query.limit, "LIMIT");
  bound.keeps_ties = query.keeps_ties;
  if (query.keeps_ties && query.limit && query.limit->kind == ExpressionKind::kNull) {
    throw_error(ErrorCode::kInvalidRowCountInLimit,
                "row count cannot be null in FETCH FIRST ... WITH TIES clause");
  }
}

}  // namespace

void bind_select(const Query& query, Scope& outer, UntypedOutputs untyped_outputs) {
  BoundQuery& bound = *outer.query;
  Scope scope = outer.make_child({}, Clause::kSelectList);
  scope.has_grouping_set_syntax = std::ranges::any_of(query.group_by, [](const GroupingItem& item) {
    return item.kind != GroupingKind::kExpressions;
  });
  bound.from = bind_from(query.from, outer, scope.tables);
  scope.windows = query.windows;
  SelectList list(query.select_list, scope);
  Binder& binder = scope.binder;
  const auto bind_group_keys = [&] {
    bind_group_by(query.group_by, scope,
                  [&](const Expression& key) { return list.bind_group_key(key); });
  };
  // The clauses are bound in PostgreSQL's order, except that the bound tree needs the keys first.
  if (!binder.is_inferring_parameters) bind_group_keys();
  bound.outputs =
      list.bind_items(query.is_distinct && query.distinct_on.empty() ? UntypedOutputs::kResolve
                                                                     : UntypedOutputs::kKeep);
  if (!bound.grouping_sets.empty()) list.check_unique_keys(query.group_by);
  bound.where = bind_condition(query.where, scope, Clause::kWhere, "WHERE");
  bound.having = bind_condition(query.having, scope, Clause::kHaving, "HAVING");
  list.bind_order_by(query);
  if (binder.is_inferring_parameters) bind_group_keys();
  list.bind_distinct_and_limits(query);
  check_window_definitions(scope);
  if (untyped_outputs == UntypedOutputs::kResolve) {
    for (BoundOutput& output : bound.outputs)
      output.expression = resolve_unknown(binder, output.expression);
  }
  bound.is_grouped = !bound.aggregates.empty() || !query.group_by.empty() || query.having;
  if (bound.is_grouped && scope.ungrouped_column && !binder.is_inferring_parameters &&
      !match_implicit_keys(scope)) {
    const auto& [name, position] = *scope.ungrouped_column;
    throw_error_at(
        position, ErrorCode::kGroupingError,
        "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
        name);
  }
  if (!binder.is_inferring_parameters) check_grouping_sets(scope);
}

void bind_result_clauses(const Query& query, std::span<const BoundOutput> columns, Scope& outer) {
  for (const SortItem& item : query.order_by) {
    if (query.kind != QueryForm::kValues && !item.expression.arguments.empty()) {
      throw_unsupported("an expression in the ORDER BY of a set operation",
                        item.expression.position);
    }
  }
  Scope scope =
      outer.make_child(std::array{make_table(outer.binder, outer.query->source, columns)});
  const SelectItem star{{ExpressionKind::kStar}};
  SelectList list({&star, 1}, scope);
  outer.query->outputs = list.bind_items(UntypedOutputs::kResolve);
  list.bind_order_by(query);
  list.bind_distinct_and_limits(query);
}

std::vector<BoundOutput> bind_returning(std::span<const SelectItem> items, Scope& scope) {
  return SelectList(items, scope).bind_items(UntypedOutputs::kResolve);
}

}  // namespace fenceline::dialect
