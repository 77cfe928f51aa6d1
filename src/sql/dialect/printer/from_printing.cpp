#include <algorithm>
#include <array>

#include "sql/dialect/binder/call_effects.h"
#include "sql/dialect/printer/document_expansion.h"
#include "sql/dialect/printer/kept_columns.h"
#include "sql/dialect/printer/localized_columns.h"
#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {
namespace {

/// Gives `item.sql`, which is a FROM item, a new alias.
PrintedSource add_alias(const PrintedQuery& item, Printer& printer) {
  PrintedSource source{.alias = printer.make_alias(), .needs_sort = item.needs_sort};
  std::string names = "c0";
  for (std::size_t index = 0; index < item.columns.size(); ++index) {
    if (index > 0) names += fmt::format(", c{}", index);
    source.columns.push_back(make_sql(item.columns[index].type, "{}.c{}", source.alias, index));
  }
  printer.count_printed_bytes(item.sql.size() + item.columns.size() * sizeof(TypedSql));
  for (const auto& [index, is_descending, has_nulls_first] : item.order) {
    source.row_order.push_back(
        {fmt::format("{}.c{}", source.alias, index), is_descending, has_nulls_first});
  }
  source.sql = fmt::format("{} AS {}({})", item.sql, source.alias, names);
  return source;
}

/// DuckDB's table function streams the series, which may therefore have any length.
PrintedQuery print_integer_series(const BoundExpression& call, Printer& printer) {
  std::vector<std::string> arguments(3, "1");
  for (std::size_t index = 0; index < call.arguments.size(); ++index) {
    // DuckDB evaluates an argument whenever it plans the statement, unless that has a variable, as
    // the lambda for a volatile one does.
    arguments[index] =
        evaluate_once(convert(print_expression(call.arguments[index], printer), kBigintType),
                      std::identity())
            .sql;
  }
  // With a negative step, the complements of the elements ascend.
  const std::string sort_key =
      call.arguments.size() < 3
          ? "series.element"
          : fmt::format("CASE WHEN {} < 0 THEN ~series.element ELSE series.element END",
                        arguments[2]);
  const TypedSql element = make_duckdb_cast("series.element", get_element_type(call.type));
  return {
      fmt::format("SELECT {}{} FROM generate_series({}, {}, pg_check_step({})) AS series(element)",
                  element.sql, format_hidden_column(sort_key, 1), arguments[0], arguments[1],
                  arguments[2]),
      {element}};
}

/// Returns a SELECT of the rows of set-returning functions, and then their ordinals.
PrintedQuery print_arrays(const BoundFrom& item, Printer& printer) {
  std::vector<TypedSql> arrays;
  for (const Bound function : item.functions)
    arrays.push_back(print_expression(function->arguments[0], printer));
  std::string from_clause;
  if (!printer.is_correlated || std::ranges::any_of(arrays, &TypedSql::is_volatile)) {
    PrintedSource source = make_source({"SELECT " + format_select_list(arrays), arrays}, printer);
    arrays = std::move(source.columns);
    from_clause = " FROM " + source.sql;
  }
  std::vector<TypedSql> columns;
  columns.reserve(arrays.size());
  for (const TypedSql& array : arrays)
    columns.push_back(make_sql(get_element_type(array.type), "unnest({})", array.sql));
  const std::string ordinals = fmt::format("unnest(range(1, greatest(len({})) + 1))",
                                           fmt::join(get_sql_list(arrays), "), len("));
  return {fmt::format("SELECT {}{}{}", format_select_list(columns),
                      format_hidden_column(ordinals, arrays.size()), from_clause),
          std::move(columns)};
}

bool is_correlated_item(const BoundFrom& item) {
  bool is_correlated = false;
  visit_outer_references(item, [&](Bound) { is_correlated = true; });
  return is_correlated;
}

PrintedQuery print_function(const BoundFrom& item, Printer& printer) {
  const bool was_correlated = std::exchange(printer.is_correlated, is_correlated_item(item));
  const Bound first = item.functions[0];
  PrintedQuery query;
  if (first->kind != BoundKind::kUnnest) {
    query.columns = {print_expression(first, printer)};
    query.sql = fmt::format("SELECT {}, CAST(1 AS BIGINT)", query.columns[0].sql);
  } else {
    const BoundExpression& call = *first->arguments[0];
    // The sort key of a series repeats its step.
    const bool has_volatile_step =
        call.arguments.size() == 3 && call.arguments[2]->flags.is_volatile;
    query = call.name == "generate_series" && is_integer(first->type) && !item.has_ordinality &&
                    !has_volatile_step
                ? print_integer_series(call, printer)
                : print_arrays(item, printer);
    query.order = {{item.functions.size()}};
  }
  if (item.has_ordinality) query.columns.push_back({"", kBigintType});
  printer.is_correlated = was_correlated;
  return query;
}

bool is_constant_term(Bound term) { return !term->flags.is_variable && !term->flags.is_volatile; }

/// Whether a LEFT JOIN of DuckDB accepts `condition`. A term that reads only the source `right`
/// filters that input. If another term has a subquery, all others must compare a value of one input
/// with a value of the other. It disregards sources before `first_source`.
bool is_native_join_condition(Bound condition, SourceId first_source, SourceId right) {
  constexpr unsigned kLeft = 1;
  constexpr unsigned kRight = 2;
  const auto get_inputs = [&](Bound expression) {
    unsigned inputs = 0;
    visit_columns(*expression, [&](Bound column) {
      if (column->source >= first_source) inputs |= column->source == right ? kRight : kLeft;
    });
    return inputs;
  };
  bool has_subquery = false;
  bool has_only_comparisons = true;
  for (const Bound term : get_conjuncts(condition)) {
    if (get_inputs(term) == kRight || is_constant_term(term)) continue;
    has_subquery |= term->flags.has_subquery;
    has_only_comparisons &=
        term->kind == BoundKind::kComparison &&
        get_inputs(term->arguments[0]) * get_inputs(term->arguments[1]) == kLeft * kRight;
  }
  return !has_subquery || has_only_comparisons;
}

bool reads_outer_column(Bound condition, const Printer& printer) {
  bool is_found = false;
  if (condition != nullptr && printer.level != nullptr) {
    visit_columns(*condition,
                  [&](Bound column) { is_found |= column->source < printer.level->query.source; });
  }
  return is_found;
}

/// DuckDB's joins accept few conditions with a subquery, an outer column or a LATERAL input. A
/// filter within the right input may be any condition, but is slower.
bool needs_lateral_filter(const BoundFrom& join, const Printer& printer) {
  const bool is_correlated = reads_outer_column(join.condition, printer);
  if (join.right->kind == BoundFromKind::kJoin || join.join_kind == JoinKind::kRight) {
    return (join.join_kind == JoinKind::kLeft || join.join_kind == JoinKind::kRight) &&
           is_correlated && join.condition->flags.has_subquery &&
           !join.condition->flags.is_volatile;
  }
  const BoundFrom* first = &join;
  while (first->kind == BoundFromKind::kJoin) first = first->left;
  if (join.condition != nullptr && join.condition->flags.is_volatile) {
    // A filtered input that reads no left column would run only once.
    bool reads_left = false;
    const auto visit_column = [&](Bound column) {
      reads_left |= column->source >= first->source && column->source != join.right->source;
    };
    visit_columns(*join.condition, visit_column);
    visit_outer_references(*join.right, visit_column);
    if (!reads_left) return false;
  }
  if (join.join_kind != JoinKind::kLeft)
    return join.join_kind == JoinKind::kInner && join.right->is_lateral && is_correlated;
  return join.right->is_lateral || (is_correlated && join.condition->flags.has_subquery) ||
         !is_native_join_condition(join.condition, first->source, join.right->source);
}

/// `filter` is as in `print_from`.
std::string print_item(const BoundFrom& item, Bound filter, Printer& printer);

/// DuckDB merges equal terms, and evaluates the operands of a comparison once for each input row.
/// A CASE makes it evaluate each volatile term for each pair of rows.
/// Unless `right_column` is empty, each constant term reads it, and so filters the right input.
/// An inner join or a filter can hash some terms and test the others afterwards, but a join with
/// `needs_keys` is hashed only if all its terms are keys.
std::string print_join_condition(Bound condition, std::string_view right_column, bool needs_keys,
                                 Printer& printer) {
  if (condition == nullptr) return "true";
  std::vector<std::string> terms;
  for (const Bound term : get_conjuncts(condition)) {
    TypedSql value =
        needs_keys ? print_join_term(term, false, printer) : print_expression(term, printer);
    if (value.is_volatile) value = make_null_unless(make_opaque_condition(terms.size() + 2), value);
    if (is_constant_term(term) && !right_column.empty())
      value.sql = fmt::format("({} OR ({} IS NULL AND false))", value.sql, right_column);
    terms.push_back(std::move(value.sql));
  }
  return fmt::format("({})", fmt::join(terms, " AND "));
}

/// Returns the rows of `input`, whose SQL is `sql`, that satisfy `condition`, and makes its sources
/// read those.
std::string filter_input(const BoundFrom* input, std::string_view sql, std::string_view condition,
                         Printer& printer) {
  return nest_inputs({&input, 1}, fmt::format("FROM {} WHERE {}", sql, condition), printer);
}

bool is_unconditional_join(const BoundFrom& join) {
  const Bound condition = join.condition;
  return (join.join_kind == JoinKind::kInner || join.join_kind == JoinKind::kLeft) &&
         (condition == nullptr ||
          (condition->kind == BoundKind::kConstant && *condition->value == Value(std::int64_t{1})));
}

std::string print_join(const BoundFrom& join, Bound filter, Printer& printer) {
  constexpr std::array<std::string_view, 4> kKeywords = {"INNER", "LEFT", "RIGHT", "FULL"};
  const bool is_left = join.join_kind == JoinKind::kLeft;
  const bool is_inner = join.join_kind == JoinKind::kInner;
  // A condition of WHERE must see the NULLs with which an outer join extends a row.
  std::string left = print_item(*join.left, is_inner || is_left ? filter : nullptr, printer);
  if ((is_inner || is_left) && reads_document(*join.right, {&join.left, 1})) {
    const bool is_unconditional = is_unconditional_join(join);
    const std::array filters{filter, is_inner && !is_unconditional ? join.condition : nullptr};
    const std::array inputs{join.left, join.right};
    if (!can_move_expansion(printer) ||
        (!is_unconditional && (is_left || join.condition->flags.is_volatile))) {
      left = guard_input(join.left, left, filter, printer);
    } else {
      std::string rows = expand_document(inputs, left, filters, is_left, printer);
      if (is_unconditional) return rows;
      return nest_inputs(inputs, "FROM " + rows + print_condition("WHERE", join.condition, printer),
                         printer);
    }
  }
  std::string right = print_item(
      *join.right, is_inner || join.join_kind == JoinKind::kRight ? filter : nullptr, printer);
  LocalizedColumns localized(printer);
  const bool is_filtered = needs_lateral_filter(join, printer);
  if ((is_left || join.join_kind == JoinKind::kRight) && !join.right->is_lateral &&
      join.condition != nullptr && !join.condition->flags.has_subquery) {
    std::string& preserved = is_left ? left : right;
    const std::string item = localized.make_item({&join.condition, 1});
    if (!item.empty()) preserved = fmt::format("({} CROSS JOIN {})", preserved, item);
  }
  const bool was_correlated =
      std::exchange(printer.is_correlated, printer.is_correlated || is_filtered);
  std::string right_column;
  if (is_left && !is_filtered && join.right->kind != BoundFromKind::kJoin &&
      join.condition != nullptr && join.condition->flags.has_subquery)
    right_column = printer.sources[join.right->source].alias + ".c0";
  std::string condition =
      print_join_condition(join.condition, right_column, !is_inner && !is_filtered, printer);
  printer.is_correlated = was_correlated;
  if (is_filtered && join.join_kind == JoinKind::kRight)
    return fmt::format("({} LEFT JOIN {} ON true)", right,
                       filter_input(join.left, left, condition, printer));
  if (is_filtered && join.right->kind == BoundFromKind::kJoin) {
    right = filter_input(join.right, right, std::exchange(condition, "true"), printer);
  } else if (is_filtered) {
    // The alias stays, with the row ID of a locked table.
    right =
        fmt::format("(SELECT * FROM {} WHERE {}) AS {}", right, std::exchange(condition, "true"),
                    printer.sources[join.right->source].alias);
  }
  return fmt::format("({} {} JOIN {} ON {})", left, kKeywords[std::to_underlying(join.join_kind)],
                     right, condition);
}

PrintedSource print_source(const BoundFrom& item, Printer& printer) {
  if (item.kind == BoundFromKind::kSubquery || item.kind == BoundFromKind::kFunction) {
    const bool is_subquery = item.kind == BoundFromKind::kSubquery;
    const bool is_volatile = is_subquery ? item.subquery->is_volatile
                                         : std::ranges::any_of(item.functions, [](Bound function) {
                                             return function->flags.is_volatile;
                                           });
    PrintedQuery query = is_subquery ? print_query(*item.subquery, printer, QueryUse::kOrderedRows)
                                     : print_function(item, printer);
    if (is_subquery ? has_output_with_effect(*item.subquery) : has_effect(item.functions[0]))
      keep_all_columns(query);
    return is_volatile && !is_correlated_item(item) ? make_isolated_source(query, printer)
                                                    : make_source(query, printer);
  }
  if (item.kind == BoundFromKind::kCommonTable) {
    rank_deferred_calls(item.common_table->id, printer);
    PrintedQuery table = printer.common_tables.at(item.common_table->id);
    // DuckDB computes all rows of a query with several references, even of an unbounded recursion.
    const auto copy = printer.recursive_queries.find(item.common_table->id);
    if (copy != printer.recursive_queries.end() && printer.level != nullptr &&
        printer.level->can_end_early)
      table.sql = copy->second;
    return add_alias(table, printer);
  }
  PrintedQuery scan{item.relation->duckdb_sql};
  for (const RelationColumn& column : item.relation->columns)
    scan.columns.push_back({"", column.type});
  return add_alias(scan, printer);
}

std::string print_item(const BoundFrom& item, Bound filter, Printer& printer) {
  if (item.kind == BoundFromKind::kJoin) return print_join(item, filter, printer);
  return std::move((printer.sources[item.source] = print_source(item, printer)).sql);
}

/// Returns the number of `items` before the last that expands one of their documents in a lateral
/// join.
std::size_t count_lateral_inputs(std::span<const BoundFrom* const> items, const Printer& printer) {
  std::size_t input_count = 0;
  for (std::size_t index = 1; index < items.size(); ++index) {
    if (can_move_expansion(printer) && items[index]->kind != BoundFromKind::kJoin) continue;
    visit_sources(items.subspan(index, 1), [&](const BoundFrom& source) {
      if (reads_document(source, items.first(index))) input_count = index;
    });
  }
  return input_count;
}

}  // namespace

std::string print_from(std::span<const BoundFrom* const> items, Printer& printer, Bound filter) {
  const std::size_t guarded_count = count_lateral_inputs(items, printer);
  std::string sql;
  for (std::size_t index = 0; index < items.size(); ++index) {
    if (can_move_expansion(printer) && reads_document(*items[index], items.first(index))) {
      sql = expand_document(items.first(index + 1), sql, {&filter, 1}, false, printer);
    } else {
      std::string item = print_item(*items[index], filter, printer);
      if (index < guarded_count) item = guard_input(items[index], item, filter, printer);
      sql += (sql.empty() ? "" : ", ") + item;
    }
  }
  return sql;
}

PrintedSource make_source(const PrintedQuery& query, Printer& printer) {
  return add_alias({fmt::format("({})", query.sql), query.columns, query.order, query.needs_sort},
                   printer);
}

PrintedSource make_isolated_source(PrintedQuery query, Printer& printer) {
  // Within a correlated query, DuckDB evaluates the topmost projection for each outer row.
  query.sql = fmt::format("SELECT * FROM ({})", query.sql);
  return make_source(query, printer);
}

std::string nest_inputs(std::span<const BoundFrom* const> inputs, std::string_view clauses,
                        Printer& printer) {
  std::vector<std::string*> values;
  PrintedQuery query;
  visit_sources(inputs, [&](const BoundFrom& item) {
    for (TypedSql& column : printer.sources[item.source].columns) values.push_back(&column.sql);
    for (SortKey& key : printer.sources[item.source].row_order) values.push_back(&key.sql);
  });
  for (const std::string* value : values) query.columns.push_back({*value});
  query.sql = fmt::format("SELECT {} {}", format_select_list(query.columns), clauses);
  PrintedSource source = make_source(query, printer);
  for (std::size_t index = 0; index < values.size(); ++index)
    *values[index] = source.columns[index].sql;
  return std::move(source.sql);
}

void visit_outer_references(const BoundFrom& item, absl::FunctionRef<void(Bound)> visit) {
  if (item.subquery != nullptr) std::ranges::for_each(item.subquery->outer_references, visit);
  for (const Bound function : item.functions) visit_columns(*function, visit);
}

void visit_sources(std::span<const BoundFrom* const> items,
                   absl::FunctionRef<void(const BoundFrom&)> visit) {
  for (const BoundFrom* item : items) {
    item->kind == BoundFromKind::kJoin ? visit_sources(std::array{item->left, item->right}, visit)
                                       : visit(*item);
  }
}

}  // namespace fenceline::dialect
