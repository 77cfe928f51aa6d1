#include <absl/strings/numbers.h>

#include <algorithm>
#include <ranges>

#include "sql/dialect/analyzer/comparison.h"
#include "sql/dialect/analyzer/translation.h"

namespace fenceline::dialect {
namespace {

/// Translates a select list, and the clauses that can refer to its items by name or position.
class SelectList {
 public:
  SelectList(std::span<const SelectItem> items, Scope& scope);

  /// Translates an expression of GROUP BY, where an input column precedes an item of its name.
  TypedSql translate_group_key(const Expression& expression, bool has_grouping_sets);
  std::vector<ScopeColumn> translate_items(UntypedOutputs untyped_outputs);
  /// Returns the clauses from QUALIFY on. Follows `translate_items`.
  std::string translate_order_and_limits(const Query& query);
  /// Follows `translate_order_and_limits`.
  std::string translate_distinct(const Query& query);

 private:
  struct Item {
    /// Null for a column of a star, which is already in `column`.
    const Expression* expression;
    std::uint32_t position;
    ScopeColumn column;
    bool is_group_key = false;
  };

  Item* find_item(const Expression& reference, std::string_view clause);
  /// Returns the position of the select item, or else the expression, by which DuckDB sorts.
  std::string translate_sort_key(const Expression& expression, std::string_view clause,
                                 bool must_be_selected);
  std::string translate_row_count(const std::optional<Expression>& expression,
                                  std::string_view keyword, ErrorCode code);
  std::string get_sort_key(const Item& item) const;
  /// The rank of a row in the order of `query`, for WITH TIES.
  std::string make_rank(const Query& query) const;

  Scope& scope_;
  std::vector<Item> items_;
  std::vector<std::string> order_keys_;
};

SelectList::SelectList(std::span<const SelectItem> items, Scope& scope) : scope_(scope) {
  for (const SelectItem& item : items) {
    const Expression& expression = item.expression;
    if (expression.kind != ExpressionKind::kStar) {
      items_.push_back({&expression, expression.position, {choose_column_name(item)}});
    } else {
      for (const ScopeColumn& column : scope.expand_star(expression)) {
        items_.push_back({nullptr, expression.position, {column.name, column.value}});
      }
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
  Item* found = nullptr;
  for (Item& item : items_) {
    if (item.column.name != reference.text) continue;
    const std::string& sql = item.column.value.sql;
    if (found != nullptr && (sql.empty() || sql != found->column.value.sql)) {
      throw_error_at(reference.position, ErrorCode::kAmbiguousColumn, "{} \"{}\" is ambiguous",
                     clause, reference.text);
    }
    if (found == nullptr) found = &item;
  }
  return found;
}

TypedSql SelectList::translate_group_key(const Expression& expression, bool has_grouping_sets) {
  const bool is_input_column =
      expression.kind == ExpressionKind::kColumn && scope_.has_column(expression.text);
  Item* item = is_input_column ? nullptr : find_item(expression, "GROUP BY");
  const auto translate = [&](const Expression& key) {
    return resolve_unknown(translate_in_clause(key, scope_, Clause::kGroupBy));
  };
  if (item == nullptr) return translate(expression);
  if (!std::exchange(item->is_group_key, true) && item->expression != nullptr) {
    item->column.value = translate(*item->expression);
  }
  const auto is_same_key = [&](const Item& other) {
    return other.is_group_key && other.column.value.sql == item->column.value.sql;
  };
  if (has_grouping_sets && std::ranges::count_if(items_, is_same_key) > 1) {
    throw_unsupported("grouping sets over two select items with one expression",
                      expression.position);
  }
  return item->column.value;
}

std::vector<ScopeColumn> SelectList::translate_items(UntypedOutputs untyped_outputs) {
  std::vector<ScopeColumn> columns;
  for (Item& item : items_) {
    TypedSql& value = item.column.value;
    value = item.expression == nullptr || item.is_group_key
                ? scope_.use_column(item.column, item.position)
                : translate_expression(*item.expression, scope_);
    if (untyped_outputs == UntypedOutputs::kResolve) value = resolve_unknown(std::move(value));
    columns.push_back(item.column);
  }
  return columns;
}

std::string SelectList::get_sort_key(const Item& item) const {
  if (needs_sort_key(item.column.value.type) && is_volatile(item.column.value.sql)) {
    throw_unsupported("sorting by a random numeric or interval of the select list", item.position);
  }
  if (needs_sort_key(item.column.value.type)) return make_sort_key(item.column.value);
  return std::to_string(&item - items_.data() + 1);
}

std::string SelectList::translate_sort_key(const Expression& expression, std::string_view clause,
                                           bool must_be_selected) {
  if (const Item* item = find_item(expression, clause)) return get_sort_key(*item);
  const TypedSql value = resolve_unknown(translate_expression(expression, scope_));
  for (const Item& item : items_) {
    if (item.column.value.sql == value.sql) return get_sort_key(item);
  }
  if (must_be_selected) {
    throw_error_at(expression.position, ErrorCode::kInvalidColumnReference,
                   "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
  }
  return make_sort_key(value);
}

std::string SelectList::translate_row_count(const std::optional<Expression>& expression,
                                            std::string_view keyword, ErrorCode code) {
  if (!expression) return "NULL";
  const TypedSql count = coerce_argument(translate_in_clause(*expression, scope_, Clause::kLimit),
                                         kBigintType, keyword);
  return make_minimum_check(count, 0, {code, fmt::format("{} must not be negative", keyword)});
}

std::string SelectList::translate_order_and_limits(const Query& query) {
  const bool must_be_selected =
      query.kind == QueryKind::kSelect && query.is_distinct && query.distinct_on.empty();
  std::string order;
  for (const SortItem& item : query.order_by) {
    order_keys_.push_back(translate_sort_key(item.expression, "ORDER BY", must_be_selected));
    order += (order.empty() ? " ORDER BY " : ", ") + format_sort_item(order_keys_.back(), item);
  }
  if (!query.limit && !query.offset) return order;
  const std::string offset =
      translate_row_count(query.offset, "OFFSET", ErrorCode::kInvalidRowCountInOffset);
  const std::string limit =
      translate_row_count(query.limit, "LIMIT", ErrorCode::kInvalidRowCountInLimit);
  const std::string offset_clause = query.offset ? " OFFSET " + offset : "";
  if (!query.keeps_ties && !query.offset) return fmt::format("{} LIMIT {}", order, limit);
  if (!query.keeps_ties) {
    // A correlated subquery returns no rows if the sum of its limit and offset overflows. DuckDB
    // reads a NULL limit as the largest one, and least ignores NULL.
    return fmt::format("{} LIMIT least({}, {} - coalesce({}, 0)){}", order, limit,
                       std::numeric_limits<std::int64_t>::max(), offset, offset_clause);
  }
  return fmt::format(" QUALIFY coalesce({0} > 0 AND {1} - coalesce({2}, 0) <= {0}, true){3}{4}",
                     limit, make_rank(query), offset, order, offset_clause);
}

std::string SelectList::make_rank(const Query& query) const {
  std::vector<std::string> keys;
  for (const auto& [key, item] : std::views::zip(order_keys_, query.order_by)) {
    std::size_t position = 0;
    const std::string& sql =
        absl::SimpleAtoi(key, &position) ? items_[position - 1].column.value.sql : key;
    if ((query.kind == QueryKind::kSelect && query.is_distinct) || scope_.has_set_returning_calls ||
        sql.contains(" OVER (") || is_volatile(sql)) {
      throw_unsupported(
          "WITH TIES with DISTINCT, a set-returning function, or sorting by a window or random "
          "function");
    }
    keys.push_back(format_sort_item(sql, item));
  }
  return fmt::format("rank() OVER (ORDER BY {})", fmt::join(keys, ", "));
}

std::string SelectList::translate_distinct(const Query& query) {
  if (!query.is_distinct) return "";
  std::vector<std::string> keys;
  for (const Expression& expression : query.distinct_on)
    keys.push_back(translate_sort_key(expression, "DISTINCT ON", false));
  if (keys.empty()) {
    const auto has_sort_key = [](const Item& item) {
      return needs_sort_key(item.column.value.type);
    };
    if (std::ranges::none_of(items_, has_sort_key)) return "DISTINCT ";
    for (const Item& item : items_) keys.push_back(get_sort_key(item));
  }
  const auto first_other = std::ranges::find_if(
      order_keys_, [&](const std::string& key) { return !std::ranges::contains(keys, key); });
  const auto leads_order = [&](const std::string& key) {
    return std::ranges::contains(order_keys_.begin(), first_other, key);
  };
  if (first_other != order_keys_.end() && !std::ranges::all_of(keys, leads_order)) {
    throw_error(ErrorCode::kInvalidColumnReference,
                "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
  }
  return fmt::format("DISTINCT ON ({}) ", fmt::join(keys, ", "));
}

/// Whether `query` has the form `(SELECT aggregate(...) ...)` in an expression.
bool is_aggregate_subquery(const Query& query, const Scope& outer) {
  if (outer.parent->clause == Clause::kFrom || !query.group_by.empty() ||
      query.select_list.size() != 1)
    return false;
  const Expression& item = query.select_list[0].expression;
  return item.kind == ExpressionKind::kFunction && is_aggregate(item.text) && !item.clauses;
}

}  // namespace

TranslatedQuery translate_select(const Query& query, Scope& outer, UntypedOutputs untyped_outputs) {
  TranslatedFrom from;
  translate_from(query.from, outer, from);
  Scope scope = outer.make_child(std::move(from.tables));
  scope.windows = query.windows;
  scope.clause = Clause::kSelectList;
  SelectList list(query.select_list, scope);
  const std::string where = translate_condition(query.where, scope, Clause::kWhere, "WHERE");
  const bool has_grouping_sets = std::ranges::any_of(query.group_by, [](const GroupingItem& item) {
    return item.kind != GroupingKind::kExpressions;
  });
  const std::string group_by = translate_group_by(
      query.group_by, scope,
      [&](const Expression& key) { return list.translate_group_key(key, has_grouping_sets); });
  std::vector<ScopeColumn> columns =
      list.translate_items(query.is_distinct ? UntypedOutputs::kResolve : untyped_outputs);
  std::string having = translate_condition(query.having, scope, Clause::kHaving, "HAVING");
  const std::string order_by = list.translate_order_and_limits(query);
  const std::string distinct = list.translate_distinct(query);
  if (scope.has_set_returning_calls && !query.distinct_on.empty()) {
    throw_unsupported("a set-returning function in the select list with DISTINCT ON");
  }
  const bool is_grouped = scope.has_aggregates || !query.group_by.empty() || query.having;
  if (is_grouped && scope.grouping_error) throw_error(*scope.grouping_error);
  // In a correlated query, DuckDB omits the group of an empty input unless it sees a count. That is
  // right only for a subquery whose value is an aggregate. Its optimizer removes this condition.
  if (is_grouped && !is_aggregate_subquery(query, outer) && outer.count_enclosing_levels() > 0) {
    having += fmt::format(" {} (count(*) = 0 OR true)", having.empty() ? "HAVING" : "AND");
  }
  return {
      fmt::format("SELECT {}{}{}{}{}{}{}{}", distinct, format_select_list(columns),
                  from.sql.empty() ? "" : " FROM ", from.sql, where, group_by, having, order_by),
      std::move(columns), is_grouped};
}

TranslatedQuery sort_and_limit(const TranslatedQuery& input, const Query& query, Scope& outer) {
  if (query.order_by.empty() && !query.limit && !query.offset) return input;
  for (const SortItem& item : query.order_by) {
    if (query.kind != QueryKind::kValues && !item.expression.arguments.empty()) {
      throw_unsupported("an expression in the ORDER BY of a set operation",
                        item.expression.position);
    }
  }
  TranslatedFrom from = bind_query(input, outer.state);
  Scope scope = outer.make_child(std::move(from.tables));
  const SelectItem star{{ExpressionKind::kStar}};
  SelectList list({&star, 1}, scope);
  std::vector<ScopeColumn> columns = list.translate_items(UntypedOutputs::kResolve);
  const std::string order_by = list.translate_order_and_limits(query);
  return {fmt::format("SELECT {} FROM {}{}", format_select_list(columns), from.sql, order_by),
          std::move(columns)};
}

std::vector<ScopeColumn> translate_returning(std::span<const SelectItem> items, Scope& scope) {
  const ClauseGuard guard(scope, Clause::kRowChange);
  return SelectList(items, scope).translate_items(UntypedOutputs::kResolve);
}

std::string format_select_list(std::span<const ScopeColumn> columns) {
  std::string sql;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const TypedSql& value = columns[index].value;
    // The query around this one supplies an untyped value itself.
    sql += fmt::format("{}{} AS o{}", index == 0 ? "" : ", ",
                       is_unknown(value.type) ? "NULL" : value.sql, index);
  }
  return sql.empty() ? "NULL" : sql;
}

}  // namespace fenceline::dialect
