#include <algorithm>
#include <ranges>

#include "sql/dialect/binder/call_effects.h"
#include "sql/dialect/printer/comparison.h"
#include "sql/dialect/printer/kept_columns.h"
#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {
namespace {

/// DuckDB takes far longer to plan a value of a VALUES list than to read an element of an array.
constexpr std::size_t kMinColumnarRowCount = 16;

/// Yields the constants `values`, one for each row.
TypedSql unnest_constants(std::span<const TypedSql> values) {
  const DataType& type = values[0].type;
  std::vector<ArrayElement> texts;
  for (const TypedSql& value : values) {
    if (!value.input_text)
      return make_sql(type, "unnest([{}])", fmt::join(get_sql_list(values), ", "));
    texts.push_back(*value.input_text);
  }
  return make_input(
      make_sql(kTextType, "unnest(pg_split_array({}))", quote_string(join_array_text(texts))),
      type);
}

/// Omits ORDER BY, LIMIT and OFFSET.
PrintedQuery print_values(const BoundQuery& query, bool is_order_used, Printer& printer) {
  const std::size_t row_count = query.rows.size();
  const bool is_columnar = row_count >= kMinColumnarRowCount &&
                           std::ranges::none_of(query.rows | std::views::join,
                                                [](Bound cell) { return cell->flags.is_variable; });
  const bool numbers_rows = is_order_used && row_count > 1;
  PrintedQuery result;
  std::vector<std::string> rows(is_columnar ? 0 : row_count);
  inline_subqueries_of_values(query, printer.row_subqueries);
  // The order of printing gives the sequence calls their ranks.
  std::vector<std::vector<TypedSql>> columns(query.column_count + 1);
  for (const std::span<const Bound> row : query.rows) {
    for (const auto& [column, cell] : std::views::zip(columns, row))
      column.push_back(print_expression(cell, printer));
  }
  for (std::size_t index = 0; index < query.column_count + (numbers_rows ? 1 : 0); ++index) {
    if (is_columnar && index == query.column_count) {
      result.columns.push_back(make_sql(kBigintType, "unnest(range({}))", row_count));
      break;
    }
    std::vector<TypedSql> cells = std::move(columns[index]);
    // The last column has the row numbers.
    while (cells.size() < row_count) cells.push_back(make_constant(kBigintType, std::ssize(cells)));
    const DataType type = unify_representations(cells);
    result.columns.push_back(is_columnar      ? unnest_constants(cells)
                             : row_count == 1 ? cells[0]
                                              : TypedSql{"", type});
    for (const auto& [row, cell] : std::views::zip(rows, cells))
      row += (index == 0 ? "" : ", ") + cell.sql;
  }
  result.sql = row_count == 1 || is_columnar ? "SELECT " + format_select_list(result.columns)
                                             : fmt::format("VALUES ({})", fmt::join(rows, "), ("));
  return numbers_rows ? hide_order_columns(result, 1, printer) : result;
}

/// Prints the UNION of `table`, whose second input reads it as `name`.
PrintedQuery print_recursive_union(const BoundCommonTable& table, const std::string& name,
                                   Printer& printer) {
  const BoundQuery& query = *table.query;
  const std::string with = print_with(query.with, query.depth, printer);
  const PrintedQuery first = print_query(*query.left, printer, QueryUse::kUnorderedRows);
  std::vector<DataType> types = get_types(first.columns);
  for (DataType& type : types) type = query.is_distinct ? type : get_base_type(type);
  PrintedQuery result = convert_columns(first, types, printer);
  printer.common_tables[table.id] = {name, result.columns};
  const std::size_t volatile_subquery_count = printer.volatile_subquery_count;
  const PrintedQuery second = print_query(*query.right, printer, QueryUse::kUnorderedRows);
  // DuckDB runs it again in each iteration.
  if (printer.volatile_subquery_count > volatile_subquery_count)
    throw_unsupported("a volatile function in a subquery of a recursive term");
  if (query.is_distinct &&
      (std::ranges::any_of(types, needs_sort_key) ||
       choose_column_types(query, first, second) != types ||
       !std::ranges::equal(types, second.columns, [](auto& type, auto& column) {
         return type.max_length == 0 || type == column.type;
       }))) {
    throw_unsupported("a recursive UNION without ALL of intervals or computed numerics");
  }
  result.sql = fmt::format("{}({}) UNION {}({})", with, result.sql, query.is_distinct ? "" : "ALL ",
                           convert_columns(second, types, printer).sql);
  return result;
}

/// Returns a volatile WITH query of `query` that nothing but the FROM of `query` reads, if a named
/// query would differ from PostgreSQL. That computes only the rows before a LIMIT, and runs a
/// correlated one for each outer row, unless it reads only columns from further out.
const BoundCommonTable* find_streamed_table(const BoundQuery& query) {
  if (query.from.size() != 1) return nullptr;
  const BoundCommonTable* table = query.from[0]->common_table;
  // A volatile subquery would run before an inlined query.
  const auto has_volatile_subquery = [](Bound value) {
    return value != nullptr && value->flags.is_volatile && value->flags.has_subquery;
  };
  if (has_volatile_subquery(query.where) ||
      std::ranges::any_of(query.outputs, has_volatile_subquery, &BoundOutput::expression))
    return nullptr;
  const bool is_streamed =
      std::ranges::contains(query.with, table) && !table->is_recursive &&
      table->reference_count == 1 && table->query->is_volatile &&
      (table->query->is_correlated() ? query.depth == 1
                                     : query.limit != nullptr && query.depth == 0);
  return is_streamed ? table : nullptr;
}

/// Whether PostgreSQL runs an uncorrelated input of the correlated `query` again for each outer row
/// depends on its plan. A WITH query of `query` would be copied for each reference.
void check_volatile_inputs(const BoundQuery& query) {
  const auto check_input = [](const BoundQuery* input) {
    if (input != nullptr && input->is_volatile && !input->is_correlated())
      throw_unsupported("a volatile function in an uncorrelated input of a correlated subquery");
  };
  check_input(query.left);
  check_input(query.right);
  visit_sources(query.from, [&](const BoundFrom& item) { check_input(item.subquery); });
  const BoundCommonTable* streamed_table = find_streamed_table(query);
  if (std::ranges::any_of(query.with, [&](const BoundCommonTable* table) {
        return table->query->is_volatile &&
               (table != streamed_table || !table->query->is_correlated());
      }))
    throw_unsupported("a volatile function in a WITH query of a correlated subquery");
}

/// Keeps the conditions on those outputs of `query` that can fail outside of it, where they see
/// only its result rows. Conditions on other outputs still reach its scans.
void block_fallible_pushdown(const BoundQuery& query, PrintedQuery& printed, Printer& printer) {
  const PrintedSource source = make_source(printed, printer);
  std::vector<std::string> replacements;
  for (std::size_t index = 0; index < query.column_count; ++index) {
    if (query.outputs[index].expression->flags.can_fail)
      replacements.push_back(fmt::format(
          "{} AS c{}", make_null_unless({"pg_opaque_true()"}, source.columns[index]).sql, index));
  }
  if (!replacements.empty())
    printed.sql =
        fmt::format("SELECT * REPLACE ({}) FROM {}", fmt::join(replacements, ", "), source.sql);
}

/// Adds `table` to `Printer::recursive_queries` if it only filters or projects the rows of one of
/// them.
void add_recursion_reader(const BoundCommonTable& table, std::string_view body, Printer& printer) {
  const BoundQuery& query = *table.query;
  if (query.from.size() != 1 || query.from[0]->common_table == nullptr || query.is_volatile ||
      query.is_grouped || query.is_distinct || !query.order_by.empty() || query.limit != nullptr ||
      query.offset != nullptr || std::ranges::any_of(query.outputs, [](const BoundOutput& output) {
        return output.expression->flags.has_window_call;
      }))
    return;
  const auto input = printer.recursive_queries.find(query.from[0]->common_table->id);
  if (input == printer.recursive_queries.end()) return;
  printer.recursive_queries[table.id] =
      fmt::format("(WITH {} AS {} SELECT * FROM {})", printer.common_tables.at(input->first).sql,
                  input->second, body);
}

/// Makes the numbers of the rows of the sorted `query` its order, so that all references to it
/// agree on the order of ties.
PrintedQuery number_sorted_rows(const PrintedQuery& query, Printer& printer) {
  PrintedSource source = make_source(query, printer);
  source.columns.push_back({"row_number() OVER ()", kBigintType});
  return hide_order_columns(select_from(source.columns, source.sql), 1, printer);
}

/// The SQL of OFFSET and of WITH TIES repeats the row counts. Appends a query that computes the
/// volatile ones once to the clause `with`.
void compute_row_counts(const BoundQuery& query, std::string& with, Printer& printer) {
  if (query.offset == nullptr && !query.keeps_ties) return;
  std::vector<Bound> counts{query.offset, query.limit};
  std::erase_if(counts, [](Bound count) { return count == nullptr || !count->flags.is_volatile; });
  if (counts.empty()) return;
  if (query.is_correlated())
    throw_unsupported("a volatile LIMIT or OFFSET in a correlated subquery", counts[0]->position);
  const std::string name = printer.make_alias();
  QueryLevel* const outer_level = std::exchange(printer.level, nullptr);
  with += fmt::format("{} {} AS MATERIALIZED (SELECT {}) ", with.empty() ? "WITH" : ",", name,
                      format_select_list(print_expressions(counts, printer)));
  printer.level = outer_level;
  ++printer.volatile_subquery_count;
  for (const auto& [index, count] : std::views::enumerate(counts))
    printer.computed_row_counts[count] = make_sql(kBigintType, "(SELECT o{} FROM {})", index, name);
}

}  // namespace

PrintedQuery print_query(const BoundQuery& query, Printer& printer, QueryUse use) {
  if (query.is_correlated() && query.is_volatile) check_volatile_inputs(query);
  const bool was_correlated = std::exchange(printer.is_correlated, query.is_correlated());
  std::string with = print_with(query.with, query.depth, printer, find_streamed_table(query));
  compute_row_counts(query, with, printer);
  const bool is_order_used =
      query.order_by.empty() &&
      (use == QueryUse::kOrderedRows || query.limit != nullptr || query.offset != nullptr);
  PrintedQuery result;
  if (std::optional<PrintedQuery> row = print_dependent_row(query, printer)) {
    result = *std::move(row);
  } else if (query.form == QueryForm::kSelect) {
    result = print_select(query, use, printer);
  } else {
    result = sort_and_limit(query.form == QueryForm::kValues
                                ? print_values(query, is_order_used, printer)
                                : print_set_operation(query, is_order_used, printer),
                            query, use, printer);
  }
  result.sql.insert(0, with);
  printer.is_correlated = was_correlated;
  return result;
}

std::string print_with(std::span<const BoundCommonTable* const> tables, std::size_t depth,
                       Printer& printer, const BoundCommonTable* streamed_table) {
  const bool is_recursive = std::ranges::any_of(tables, &BoundCommonTable::is_recursive);
  std::vector<std::string> definitions;
  for (const BoundCommonTable* table : tables) {
    const std::string name = printer.make_alias();
    const std::size_t first_rank = printer.sequence_calls.size();
    PrintedQuery query = table->is_recursive
                             ? print_recursive_union(*table, name, printer)
                             : print_query(*table->query, printer, QueryUse::kOrderedRows);
    defer_sequence_calls(table->id, first_rank, printer);
    // DuckDB stores the rows of a named query in any order, unless it inlines that. An ordered
    // query with one reference is therefore inlined here. So is any of a subquery, because DuckDB
    // misreads a named query of a correlated subquery from a nested one. A volatile query must run
    // only once.
    const bool is_named = table != streamed_table &&
                          (table->query->is_volatile ||
                           (depth == 0 && (query.order.empty() || table->reference_count > 1)));
    if (is_named && !table->query->order_by.empty()) query = number_sorted_rows(query, printer);
    query.needs_sort |= is_named;
    if (!table->is_recursive && has_output_with_effect(*table->query)) keep_all_columns(query);
    if (table->is_materialized && !table->is_recursive)
      block_fallible_pushdown(*table->query, query, printer);
    std::string body = fmt::format("({})", query.sql);
    // The conditions of the reader must not change for which rows the volatile calls run.
    if (table == streamed_table) body = fmt::format("(SELECT * FROM {} OFFSET 0)", body);
    // DuckDB keeps the duplicates of a UNION that could recurse but does not.
    if (is_recursive && !table->is_recursive) body = fmt::format("(SELECT * FROM {})", body);
    if (table->query->is_volatile && !table->query->is_correlated())
      ++printer.volatile_subquery_count;
    if (table->is_recursive && !table->query->is_volatile) {
      printer.recursive_queries[table->id] =
          fmt::format("(WITH RECURSIVE {0} AS {1} SELECT * FROM {0})", name, body);
    }
    if (depth == 0) add_recursion_reader(*table, body, printer);
    if (is_named) {
      definitions.push_back(fmt::format("{} AS {}", name, body));
      query.sql = name;
    } else if (table->is_recursive) {
      query.sql = printer.recursive_queries.at(table->id);
    } else {
      query.sql = std::move(body);
    }
    printer.common_tables[table->id] = std::move(query);
  }
  if (definitions.empty()) return "";
  return fmt::format("WITH {}{} ", is_recursive ? "RECURSIVE " : "", fmt::join(definitions, ", "));
}

}  // namespace fenceline::dialect
