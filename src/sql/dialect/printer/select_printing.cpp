#include <algorithm>
#include <ranges>
#include <set>

#include "sql/dialect/binder/call_effects.h"
#include "sql/dialect/printer/comparison.h"
#include "sql/dialect/printer/input_projection.h"
#include "sql/dialect/printer/printer.h"
#include "sql/dialect/printer/window_inputs.h"

namespace fenceline::dialect {
namespace {

/// Whether `expression` calls currval() or lastval() outside of subqueries.
bool reads_sequence(Bound expression) {
  if (!expression->flags.is_volatile) return false;
  bool is_found = expression->kind == BoundKind::kCall &&
                  (expression->name == "currval" || expression->name == "lastval");
  visit_operands(*expression,
                 [&](Bound operand) { is_found = is_found || reads_sequence(operand); });
  return is_found;
}

/// Prints the clauses of one SELECT, and is the current level of the printer for its lifetime.
class SelectPrinter {
 public:
  SelectPrinter(const BoundQuery& query, Printer& printer)
      : query_(query), printer_(printer), outer_level_(std::exchange(printer.level, &level_)) {}
  SelectPrinter(const SelectPrinter&) = delete;
  ~SelectPrinter() { printer_.level = outer_level_; }

  PrintedQuery print_select(QueryUse use);
  /// For VALUES or a set operation, whose rows are `input`.
  PrintedQuery print_result_clauses(const PrintedSource& input, QueryUse use);

 private:
  bool is_select_distinct() const {
    return query_.form == QueryForm::kSelect && query_.is_distinct;
  }
  bool has_set_returning_calls() const {
    return std::ranges::any_of(query_.outputs, [](const BoundOutput& output) {
      return output.expression->flags.has_unnest;
    });
  }
  /// Whether DuckDB sorts by the position of the output `index`, rather than by an expression.
  bool is_sorted_by_position(std::size_t index) const {
    return index < query_.column_count && !needs_sort_key(outputs_[index].type);
  }

  /// Makes the row ID the last column of the locked table, so that each projection keeps it.
  void add_row_id_column();
  /// Makes the row ID the order of a table whose rows the select list expands.
  void order_by_row_id();
  void project_grouping_inputs();
  std::string print_group_key(std::size_t index);
  std::string print_group_by();
  std::ptrdiff_t count_empty_sets() const {
    return std::ranges::count(query_.grouping_sets, 0U, &std::vector<std::uint32_t>::size);
  }
  /// For an empty input, the join of a correlated query restores the row of only one empty grouping
  /// set. So GROUP BY lists one, and `project_groups` copies its row.
  bool copies_empty_set() const { return query_.is_correlated() && count_empty_sets() > 1; }
  bool needs_row_count(QueryUse use) const;
  void print_having(QueryUse use);
  /// Completes the grouping in a subquery, so that further projections can follow it.
  void project_groups();
  /// Returns the outputs that ORDER BY or DISTINCT would repeat, but cannot.
  std::vector<Bound> find_unrepeatable_outputs() const;
  /// Whether the rows must be sorted or limited before the select list has its effects.
  bool defers_effects() const;
  bool can_limit_sorted_rows() const;
  /// Refuses a LIMIT that cannot precede the calls of nextval() and setval().
  void check_limited_sequence_calls() const;
  /// Sorts and limits the rows in a subquery, which also computes `window_calls`.
  void project_sorted_rows(std::vector<Bound> window_calls);
  void print_outputs();
  std::string get_sort_key(std::size_t index) const;
  std::string print_distinct() const;
  std::string print_row_count(Bound count, std::string_view keyword, ErrorCode code);
  /// Appends keys that keep the elements of the set-returning calls of each row adjacent and in
  /// order. PostgreSQL calls those functions after it sorts, and DuckDB before.
  void add_element_keys(std::vector<SortKey>& keys) const;
  /// The rank of a row in the order of the query, for WITH TIES.
  std::string print_rank() const;
  /// Returns the clauses from QUALIFY on. With `keeps_skipped_rows`, they also yield the rows
  /// before the offset.
  std::string print_limits(const std::string& order, bool keeps_skipped_rows = false);
  /// The keys of `input_order` follow those of ORDER BY.
  PrintedQuery assemble_query(std::vector<SortKey> input_order, QueryUse use);

  const BoundQuery& query_;
  Printer& printer_;
  QueryLevel level_{query_};
  QueryLevel* outer_level_;
  std::vector<TypedSql> outputs_;
  std::optional<SourceId> locked_source_;
  /// Whether the rows may arrive in another order than that of `input_order`.
  bool needs_sort_ = false;
  bool is_ordered_by_row_id_ = false;
  /// What `project_sorted_rows` has done.
  bool has_sorted_rows_ = false;
  bool has_printed_limit_ = false;
  bool has_later_join_ = false;
  /// The rank of the first sequence call in the select list, which HAVING precedes.
  std::size_t first_output_rank_ = 0;
};

void SelectPrinter::add_row_id_column() {
  std::vector<const BoundFrom*> items;
  visit_sources(query_.from, [&](const BoundFrom& item) { items.push_back(&item); });
  const BoundFrom& item = *items.at(printer_.statement.locked_item_index);
  if (item.kind != BoundFromKind::kTable) throw_unsupported("a row locking clause on a view");
  locked_source_ = item.source;
  PrintedSource& source = printer_.sources[item.source];
  source.columns.push_back(make_sql(kBigintType, "{}.rowid", source.alias));
}

void SelectPrinter::order_by_row_id() {
  if (query_.from.size() != 1 || query_.from[0]->kind != BoundFromKind::kTable ||
      query_.is_grouped || !query_.order_by.empty())
    return;
  PrintedSource& source = printer_.sources[query_.from[0]->source];
  source.row_order = {{source.alias + ".rowid"}};
  is_ordered_by_row_id_ = true;
}

void SelectPrinter::project_grouping_inputs() {
  for (const Bound call : query_.aggregates) {
    if (repeats_volatile_input(*call)) project_call_inputs(*call, printer_);
  }
  const bool has_sets = !query_.grouping_sets.empty();
  std::vector<Bound> keys;
  std::set<std::string> printed_keys;
  for (const Bound key : std::span(query_.group_keys).first(query_.listed_key_count)) {
    // In the sets that omit a key, DuckDB replaces no outer column with NULL, but every equal
    // constant. It would also merge expressions that differ only in casts or in the form of CASE.
    if ((key->flags.is_volatile && needs_sort_key(key->type)) ||
        (has_sets && (reads_only_outer_columns(*key, &query_) || key->kind != BoundKind::kColumn ||
                      !printed_keys.insert(make_sort_key(print_expression(key, printer_))).second)))
      keys.push_back(key);
  }
  project_expressions(keys, printer_);
}

/// Defines the value of the key after grouping, and returns what GROUP BY lists.
std::string SelectPrinter::print_group_key(std::size_t index) {
  const Bound key = query_.group_keys[index];
  const TypedSql value = print_expression(key, printer_);
  const bool can_be_omitted = !query_.grouping_sets.empty() && index < query_.listed_key_count;
  std::string key_sql = make_sort_key(value);
  std::string sql = value.sql;
  if (needs_sort_key(value.type) || index >= query_.listed_key_count) {
    sql = can_be_omitted
              ? fmt::format("CASE WHEN GROUPING({}) = 0 THEN first({}) END", key_sql, sql)
              : fmt::format("first({})", sql);
  } else if (key->kind == BoundKind::kAnd || key->kind == BoundKind::kOr ||
             key->kind == BoundKind::kRowComparison) {
    // Without the cast, DuckDB merges the key into an enclosing AND or OR, where it matches no key.
    sql = fmt::format("CAST({} AS BOOLEAN)", sql);
  }
  printer_.sources[query_.source].columns.push_back({std::move(sql), value.type});
  return key_sql;
}

std::string SelectPrinter::print_group_by() {
  std::vector<std::string>& keys = level_.group_keys;
  for (std::size_t index = 0; index < query_.group_keys.size(); ++index)
    keys.push_back(print_group_key(index));
  keys.resize(query_.listed_key_count);
  // An expression above the grouping can share the node of a key, but not its input column.
  for (const Bound key : query_.group_keys) level_.projected_values.erase(key);
  if (query_.grouping_sets.empty())
    return keys.empty() ? "" : fmt::format(" GROUP BY {}", fmt::join(keys, ", "));
  const auto get_key = [&](std::uint32_t index) -> const std::string& { return keys[index]; };
  std::vector<std::string> sets;
  bool has_empty_set = false;
  for (const std::vector<std::uint32_t>& set : query_.grouping_sets) {
    if (set.empty() && std::exchange(has_empty_set, true) && copies_empty_set()) continue;
    sets.push_back(fmt::format("({})", fmt::join(set | std::views::transform(get_key), ", ")));
    printer_.count_printed_bytes(sets.back().size());
  }
  return fmt::format(" GROUP BY GROUPING SETS ({})", fmt::join(sets, ", "));
}

/// Whether DuckDB forms the right groups only if it sees a count. In a correlated query, it
/// otherwise omits the group of an empty input, which is right only for a subquery whose value is
/// an aggregate. Without any aggregate, it returns one row for several empty grouping sets.
bool SelectPrinter::needs_row_count(QueryUse use) const {
  const bool repeats_empty_set = count_empty_sets() > 1;
  const bool has_keys = !query_.group_keys.empty();
  if (repeats_empty_set || (query_.is_grouped && !has_keys && !level_.calls_aggregates))
    return true;
  const Bound value = use == QueryUse::kScalar ? query_.outputs[0].expression : nullptr;
  const bool is_aggregate_value = value != nullptr && !has_keys &&
                                  value->kind == BoundKind::kAggregate &&
                                  !value->arguments.empty() && value->call->filter == nullptr &&
                                  value->call->order_by.empty() && !value->call->is_distinct;
  return query_.is_grouped && query_.depth > 0 && !is_aggregate_value;
}

void SelectPrinter::print_having(QueryUse use) {
  const auto outer_rank = std::exchange(printer_.fixed_call_rank, first_output_rank_);
  level_.clauses += print_condition("HAVING", query_.having, printer_);
  printer_.fixed_call_rank = outer_rank;
  // DuckDB's optimizer removes this condition.
  if (needs_row_count(use))
    level_.clauses +=
        fmt::format(" {} (count(*) = 0 OR true)", query_.having != nullptr ? "AND" : "HAVING");
}

void SelectPrinter::project_groups() {
  std::map<Bound, TypedSql> values;
  for (const auto& [index, output] : std::views::enumerate(query_.outputs)) {
    level_.is_in_sort_key = std::cmp_greater_equal(index, query_.column_count);
    for (const BoundKind kind : {BoundKind::kAggregate, BoundKind::kGrouping}) {
      for (const Bound node : find_nodes({&output.expression, 1}, kind))
        values[node] = print_expression(node, printer_);
    }
  }
  level_.is_in_sort_key = false;
  print_having(QueryUse::kRows);
  level_.projected_values = std::move(values);
  visit_sources(query_.from, [&](const BoundFrom& item) { printer_.sources[item.source] = {}; });
  if (!copies_empty_set()) return void(project_values({}, printer_));
  // Without input rows, GROUPING is NULL.
  TypedSql is_empty_set{"true", kBooleanType};
  for (const std::string& key : level_.group_keys)
    is_empty_set.sql += fmt::format(" AND GROUPING({}) IS DISTINCT FROM 0", key);
  is_empty_set = project_values({is_empty_set}, printer_)[0];
  project_values({make_sql(kBigintType, "unnest(range(CASE WHEN {} THEN {} ELSE 1 END))",
                           is_empty_set.sql, count_empty_sets())},
                 printer_);
}

std::vector<Bound> SelectPrinter::find_unrepeatable_outputs() const {
  std::vector<Bound> outputs;
  if (has_set_returning_calls()) return outputs;
  for (std::size_t index = 0; index < query_.outputs.size(); ++index) {
    const Bound output = query_.outputs[index].expression;
    const bool is_volatile = output->flags.is_volatile;
    if (!is_volatile && !output->flags.has_window_call) continue;
    const bool is_sort_key = std::ranges::contains(query_.order_by, index, &OutputOrder::index);
    if ((is_sort_key && query_.keeps_ties) ||
        (is_volatile && needs_sort_key(output->type) && (is_sort_key || query_.is_distinct)))
      outputs.push_back(output);
  }
  return outputs;
}

bool SelectPrinter::defers_effects() const {
  const bool is_sorted = !query_.order_by.empty();
  return (is_sorted || query_.limit != nullptr || needs_sort_) && !query_.from.empty() &&
         (!query_.is_distinct || (is_sorted && !query_.distinct_on.empty())) &&
         (has_output_with_effect(query_) ||
          (is_sorted && !has_set_returning_calls() &&
           std::ranges::any_of(query_.outputs, reads_sequence, &BoundOutput::expression)));
}

bool SelectPrinter::can_limit_sorted_rows() const {
  // SKIP LOCKED replaces the LIMIT at the end of the statement.
  return !locked_source_ && !query_.keeps_ties && !query_.is_distinct && !has_set_returning_calls();
}

void SelectPrinter::check_limited_sequence_calls() const {
  if (query_.limit == nullptr || (query_.from.empty() && !has_set_returning_calls())) return;
  const bool limits_first = defers_effects() && can_limit_sorted_rows();
  if (has_effect(query_.where, EffectKind::kSequence) ||
      (!limits_first && has_output_with_effect(query_, EffectKind::kSequence))) {
    throw_error(ErrorCode::kFeatureNotSupported,
                "this query would call nextval or setval for rows beyond its LIMIT; apply the "
                "LIMIT in a subquery");
  }
}

void SelectPrinter::project_sorted_rows(std::vector<Bound> window_calls) {
  std::vector<Bound> inputs = std::move(window_calls);
  // The join that implements a subquery would reorder the sorted rows.
  std::vector<Bound> effectful_subqueries;
  bool& has_later_join = has_later_join_;
  const RowSubqueries& row_subqueries = printer_.row_subqueries;
  const auto add_subqueries = [&](this const auto& self, Bound node) -> void {
    if (node->subquery != nullptr) {
      const auto entry = row_subqueries.find(node->subquery);
      if (entry != row_subqueries.end() && entry->second.is_inlined) return;
      // A volatile subquery can read the effect of an earlier one.
      const bool follows_sort =
          has_effect(node) || (node->flags.is_volatile && !effectful_subqueries.empty());
      return (follows_sort ? effectful_subqueries : inputs).push_back(node);
    }
    if (node->call != nullptr) return;
    // A later argument of these kinds can read a variable, which a projection cannot.
    if (node->kind != BoundKind::kLet && node->kind != BoundKind::kAny &&
        node->kind != BoundKind::kAll)
      return void(std::ranges::for_each(node->arguments, self));
    self(node->arguments[0]);
    has_later_join |= node->arguments.back()->flags.has_subquery;
  };
  for (std::size_t index = 0; index < query_.outputs.size(); ++index) {
    const Bound output = query_.outputs[index].expression;
    const bool is_key = std::ranges::contains(query_.order_by, index, &OutputOrder::index) ||
                        std::ranges::contains(query_.distinct_on, index);
    if (is_key && output->flags.has_unnest)
      throw_unsupported("a call with an effect in a query that sorts by a set-returning function");
    is_key || !(output->flags.is_volatile || output->flags.has_unnest) ? inputs.push_back(output)
                                                                       : add_subqueries(output);
  }
  project_expressions(inputs, printer_);
  const auto print_key = [&](std::size_t index) {
    return make_sort_key(print_expression(query_.outputs[index].expression, printer_));
  };
  std::vector<SortKey> keys;
  if (query_.order_by.empty() && !query_.is_grouped && !level_.has_sorting_windows &&
      (needs_sort_ || query_.from.size() > 1 || query_.from[0]->kind == BoundFromKind::kJoin))
    keys = get_input_order(printer_);
  for (const auto& [index, is_descending, has_nulls_first] : query_.order_by)
    keys.push_back({print_key(index), is_descending, has_nulls_first});
  if (!query_.order_by.empty() && !query_.is_grouped)
    std::ranges::copy(get_tie_order(printer_), std::back_inserter(keys));
  const std::string order = format_order_by(keys);
  if (query_.is_distinct) {
    level_.clauses += fmt::format(" QUALIFY row_number() OVER (PARTITION BY {}{}) = 1",
                                  fmt::join(query_.distinct_on | std::views::transform(print_key) |
                                                std::ranges::to<std::vector>(),
                                            ", "),
                                  order);
  }
  // PostgreSQL also evaluates the select list for the rows that OFFSET skips.
  level_.clauses += can_limit_sorted_rows() ? print_limits(order, true) : order;
  has_printed_limit_ = can_limit_sorted_rows();
  has_sorted_rows_ = true;
  project_values({}, printer_);
  if (effectful_subqueries.empty()) return;
  // These run for the sorted rows, whose numbers then restore the order. Each projection keeps the
  // columns of the query's own source.
  std::vector<TypedSql>& kept_columns = printer_.sources[query_.source].columns;
  kept_columns.push_back({"row_number() OVER ()", kBigintType});
  project_values({}, printer_);
  project_expressions(effectful_subqueries, printer_);
  level_.clauses += " ORDER BY " + kept_columns.back().sql;
  project_values({}, printer_);
}

void SelectPrinter::print_outputs() {
  for (const BoundOutput& output : query_.outputs) {
    level_.is_in_sort_key = outputs_.size() >= query_.column_count;
    outputs_.push_back(print_expression(output.expression, printer_));
  }
  level_.is_in_sort_key = false;
}

std::string SelectPrinter::get_sort_key(std::size_t index) const {
  if (is_sorted_by_position(index)) return std::to_string(index + 1);
  if (index < query_.column_count && outputs_[index].is_volatile) {
    throw_unsupported("sorting by a random numeric or interval of the select list",
                      query_.outputs[index].expression->position);
  }
  return make_sort_key(outputs_[index]);
}

std::string SelectPrinter::print_distinct() const {
  if (!is_select_distinct() || has_sorted_rows_) return "";
  std::vector<std::string> keys;
  for (const std::size_t index : query_.distinct_on) keys.push_back(get_sort_key(index));
  if (keys.empty()) {
    if (std::ranges::none_of(outputs_, needs_sort_key, &TypedSql::type)) return "DISTINCT ";
    for (std::size_t index = 0; index < outputs_.size(); ++index)
      keys.push_back(get_sort_key(index));
  } else if (has_set_returning_calls()) {
    throw_unsupported("a set-returning function in the select list with DISTINCT ON");
  }
  return fmt::format("DISTINCT ON ({}) ", fmt::join(keys, ", "));
}

std::string SelectPrinter::print_row_count(Bound count, std::string_view keyword, ErrorCode code) {
  if (count == nullptr) return "NULL";
  const auto computed = printer_.computed_row_counts.find(count);
  return make_minimum_check(computed != printer_.computed_row_counts.end()
                                ? computed->second
                                : print_expression(count, printer_),
                            0, {code, fmt::format("{} must not be negative", keyword)});
}

void SelectPrinter::add_element_keys(std::vector<SortKey>& keys) const {
  const bool has_one_row = query_.is_grouped
                               ? query_.group_keys.empty() && query_.grouping_sets.empty()
                               : query_.from.empty();
  if (is_select_distinct() || !has_set_returning_calls() || (keys.empty() && !has_one_row)) return;
  if (!has_one_row && !is_ordered_by_row_id_) keys.push_back({"row_number() OVER ()"});
  for (const std::string& array : level_.expanded_arrays)
    keys.push_back({fmt::format("unnest(range(len({})))", array)});
}

std::string SelectPrinter::print_rank() const {
  std::vector<SortKey> keys;
  for (const auto& [index, is_descending, has_nulls_first] : query_.order_by) {
    const Bound key = query_.outputs[index].expression;
    const ExpressionFlags flags =
        level_.projected_values.contains(key) ? ExpressionFlags() : key->flags;
    if (is_select_distinct() || has_set_returning_calls() || flags.has_window_call ||
        flags.is_volatile) {
      throw_unsupported(
          "WITH TIES with DISTINCT, a set-returning function, or sorting by a window or random "
          "function");
    }
    keys.push_back({make_sort_key(outputs_[index]), is_descending, has_nulls_first});
  }
  return fmt::format("rank() OVER ({})", format_order_by(keys));
}

std::string SelectPrinter::print_limits(const std::string& order, bool keeps_skipped_rows) {
  if ((query_.limit == nullptr || has_printed_limit_) &&
      (query_.offset == nullptr || keeps_skipped_rows))
    return order;
  std::string offset =
      print_row_count(query_.offset, "OFFSET", ErrorCode::kInvalidRowCountInOffset);
  std::string limit = print_row_count(query_.limit, "LIMIT", ErrorCode::kInvalidRowCountInLimit);
  std::int64_t max_row_count = std::numeric_limits<std::int64_t>::max();
  const auto is_variable = [](Bound count) { return count != nullptr && count->flags.is_variable; };
  if (is_variable(query_.limit) || is_variable(query_.offset)) {
    // DuckDB refuses a larger count that it computes during execution. No result is half as long.
    max_row_count = std::int64_t{1} << 62;
    offset = fmt::format("least(coalesce({}, 0), {})", offset, max_row_count / 2);
    limit = fmt::format("least({}, {})", limit, max_row_count / 2);
  }
  if (&query_ == printer_.statement.query) printer_.limit_size = limit.size();
  const std::string offset_clause =
      query_.offset != nullptr && !keeps_skipped_rows ? " OFFSET " + offset : "";
  if (has_printed_limit_) return order + offset_clause;
  if (query_.keeps_ties) {
    return fmt::format(" QUALIFY coalesce({0} > 0 AND {1} - coalesce({2}, 0) <= {0}, true){3}{4}",
                       limit, print_rank(), offset, order, offset_clause);
  }
  if (query_.offset == nullptr) return fmt::format("{} LIMIT {}", order, limit);
  // A correlated subquery returns no rows if the sum of its limit and offset overflows. DuckDB
  // reads a NULL limit as the largest one, and least ignores NULL. The offset is checked first.
  limit = fmt::format("least({} - coalesce({}, 0), {})", max_row_count, offset, limit);
  if (!keeps_skipped_rows) return fmt::format("{} LIMIT {}{}", order, limit, offset_clause);
  return fmt::format("{0} LIMIT CASE WHEN {1} = 0 THEN 0 ELSE {1} + coalesce({2}, 0) END", order,
                     limit, offset);
}

PrintedQuery SelectPrinter::assemble_query(std::vector<SortKey> input_order, QueryUse use) {
  const bool is_sorted = !query_.order_by.empty();
  std::vector<SortKey> keys;
  for (const auto& [index, is_descending, has_nulls_first] : query_.order_by)
    keys.push_back({get_sort_key(index), is_descending, has_nulls_first});
  std::ranges::move(input_order, std::back_inserter(keys));
  add_element_keys(keys);
  const bool is_limited = query_.limit != nullptr || query_.offset != nullptr;
  const bool is_correlated = query_.is_correlated();
  // Another sort would reorder the ties, whose sequence values ascend.
  const bool is_in_order =
      has_sorted_rows_ && !has_later_join_ && !is_correlated && !query_.keeps_ties;
  const bool sorts_rows =
      !is_in_order &&
      (is_sorted || !query_.distinct_on.empty() || ((needs_sort_ || is_correlated) && is_limited) ||
       (needs_sort_ && use == QueryUse::kRows && !is_correlated));
  PrintedQuery result{
      .columns = {outputs_.begin(), outputs_.begin() + std::ssize(query_.get_columns())},
      .needs_sort = needs_sort_ && !sorts_rows && !is_in_order};
  // As in PostgreSQL, the rows that OFFSET skips are locked too, so the caller skips them.
  if (locked_source_) {
    const std::string offset =
        print_row_count(query_.offset, "OFFSET", ErrorCode::kInvalidRowCountInOffset);
    result.columns.push_back(make_duckdb_cast(fmt::format("coalesce({}, 0)", offset), kBigintType));
    result.columns.push_back(printer_.sources[*locked_source_].columns.back());
  }
  std::string select_list = print_distinct() + format_select_list(result.columns);
  std::size_t column_count = std::max<std::size_t>(query_.column_count, 1);
  for (std::size_t index = 0; use == QueryUse::kOrderedRows && index < keys.size(); ++index) {
    const SortKey& key = keys[index];
    if (index < query_.order_by.size() && is_sorted_by_position(query_.order_by[index].index)) {
      result.order.push_back(query_.order_by[index]);
    } else {
      select_list += format_hidden_column(key.sql, column_count);
      result.order.push_back({column_count++, key.is_descending, key.has_nulls_first});
    }
  }
  const std::string limits =
      print_limits(sorts_rows ? format_order_by(keys) : "", locked_source_.has_value());
  result.sql = fmt::format("SELECT {}{}{}", select_list, level_.clauses, limits);
  return result;
}

PrintedQuery SelectPrinter::print_select(QueryUse use) {
  printer_.sources[query_.source] = {};
  level_.can_end_early = (use == QueryUse::kExists || query_.limit != nullptr) &&
                         !query_.is_correlated() && !query_.is_grouped && query_.order_by.empty();
  if (!query_.from.empty())
    level_.clauses = " FROM " + print_from(query_.from, printer_, query_.where);
  if (&query_ == printer_.statement.query && printer_.statement.locks_rows) add_row_id_column();
  if (has_set_returning_calls() && (use == QueryUse::kOrderedRows || query_.is_correlated()))
    order_by_row_id();
  needs_sort_ = !query_.is_grouped && can_lose_input_order(printer_);
  level_.clauses += print_condition("WHERE", query_.where, printer_);
  project_grouping_inputs();
  level_.clauses += print_group_by();
  first_output_rank_ = printer_.fixed_call_rank.value_or(printer_.sequence_calls.size());
  const auto outputs = query_.outputs | std::views::transform(&BoundOutput::expression) |
                       std::ranges::to<std::vector>();
  const std::vector<Bound> window_calls = find_nodes(outputs, BoundKind::kWindowCall);
  const std::vector<Bound> unrepeatable_outputs = find_unrepeatable_outputs();
  // The keys of `add_element_keys` repeat each array.
  std::vector<Bound> volatile_arrays;
  for (const Bound call : find_nodes(outputs, BoundKind::kUnnest)) {
    if (call->flags.is_volatile) volatile_arrays.push_back(call->arguments[0]);
  }
  const bool projects_groups =
      query_.is_grouped &&
      (copies_empty_set() || defers_effects() || !unrepeatable_outputs.empty() ||
       !volatile_arrays.empty() || std::ranges::any_of(window_calls, [&](Bound call) {
         return needs_projected_inputs(*call, query_);
       }));
  if (projects_groups) project_groups();
  project_window_inputs(window_calls, printer_);
  project_expressions(unrepeatable_outputs, printer_);
  check_limited_sequence_calls();
  if (defers_effects()) {
    level_.is_precomputing = true;
    project_sorted_rows(window_calls);
    level_.is_precomputing = false;
  }
  const std::size_t first_array_rank = printer_.sequence_calls.size();
  project_expressions(volatile_arrays, printer_);
  defer_sequence_calls(query_.source, first_array_rank, printer_);
  LocalizedColumns localized(printer_);
  localize_window_columns(window_calls, localized, printer_);
  print_outputs();
  if (!projects_groups) print_having(use);
  if (query_.is_distinct && query_.distinct_on.empty()) return assemble_query({}, use);
  if (!query_.order_by.empty())
    return assemble_query(query_.is_grouped ? std::vector<SortKey>() : get_tie_order(printer_),
                          use);
  if (!level_.has_sorting_windows)
    return assemble_query(query_.is_grouped ? std::vector<SortKey>() : get_input_order(printer_),
                          use);
  needs_sort_ = false;
  const bool exports_window_order =
      use == QueryUse::kOrderedRows && !has_sorted_rows_ && !query_.is_distinct &&
      std::ranges::none_of(window_calls, [](Bound call) { return call->flags.has_subquery; });
  return assemble_query(
      exports_window_order ? print_window_order(window_calls, printer_) : std::vector<SortKey>(),
      use);
}

PrintedQuery SelectPrinter::print_result_clauses(const PrintedSource& input, QueryUse use) {
  print_outputs();
  level_.clauses = " FROM " + input.sql;
  needs_sort_ = true;
  return assemble_query(input.row_order, use);
}

}  // namespace

PrintedQuery print_select(const BoundQuery& query, QueryUse use, Printer& printer) {
  return SelectPrinter(query, printer).print_select(use);
}

PrintedQuery sort_and_limit(PrintedQuery input, const BoundQuery& query, QueryUse use,
                            Printer& printer) {
  if (query.order_by.empty() && query.limit == nullptr && query.offset == nullptr) return input;
  const PrintedSource& source = printer.sources[query.source] = make_source(input, printer);
  return SelectPrinter(query, printer).print_result_clauses(source, use);
}

PrintedQuery select_from(std::vector<TypedSql> columns, std::string_view source) {
  return {fmt::format("SELECT {} FROM {}", format_select_list(columns), source),
          std::move(columns)};
}

std::string format_select_list(std::span<const TypedSql> columns) {
  std::string sql;
  for (std::size_t index = 0; index < columns.size(); ++index)
    sql += fmt::format("{}{} AS o{}", index == 0 ? "" : ", ", columns[index].sql, index);
  return sql.empty() ? "NULL" : sql;
}

std::string format_hidden_column(std::string_view sql, std::size_t index) {
  return fmt::format(", {} AS c{}", sql, index);
}

std::string format_sort_key(const SortKey& key) {
  return fmt::format("{} {} NULLS {}", key.sql, key.is_descending ? "DESC" : "ASC",
                     key.has_nulls_first ? "FIRST" : "LAST");
}

std::string format_order_by(std::span<const SortKey> keys) {
  if (keys.empty()) return "";
  return fmt::format(" ORDER BY {}",
                     fmt::join(keys | std::views::transform(format_sort_key), ", "));
}

}  // namespace fenceline::dialect
