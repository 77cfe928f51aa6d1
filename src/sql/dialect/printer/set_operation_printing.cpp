#include <algorithm>
#include <array>
#include <ranges>

#include "sql/dialect/binder/call_effects.h"
#include "sql/dialect/printer/comparison.h"
#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {
namespace {

std::vector<std::string> make_sort_keys(const PrintedSource& source) {
  return source.columns | std::views::transform(make_sort_key) | std::ranges::to<std::vector>();
}

/// Appends a column that numbers the duplicates of each row.
PrintedSource number_duplicates(const PrintedQuery& query, Printer& printer) {
  PrintedSource input = make_source(query, printer);
  input.columns.push_back(make_sql(kBigintType, "row_number() OVER (PARTITION BY {})",
                                   fmt::join(make_sort_keys(input), ", ")));
  return make_source(select_from(input.columns, input.sql), printer);
}

/// Computes INTERSECT or EXCEPT as a semijoin or an antijoin on the sort keys.
PrintedQuery join_on_keys(const BoundQuery& operation, const PrintedQuery& left,
                          const PrintedQuery& right, Printer& printer) {
  const PrintedSource kept = number_duplicates(left, printer);
  const PrintedSource other = number_duplicates(right, printer);
  std::vector<std::string> conditions;
  for (const auto& [first, second] : std::views::zip(make_sort_keys(kept), make_sort_keys(other)))
    conditions.push_back(fmt::format("({} IS NOT DISTINCT FROM {})", first, second));
  return select_from(
      {kept.columns.begin(), kept.columns.end() - 1},
      fmt::format(
          "{} {} JOIN {} ON {}{}", kept.sql,
          operation.form == QueryForm::kIntersect ? "SEMI" : "ANTI", other.sql,
          fmt::join(conditions, " AND "),
          operation.is_distinct ? fmt::format(" WHERE {} = 1", kept.columns.back().sql) : ""));
}

PrintedQuery combine_queries(const BoundQuery& operation, const PrintedQuery& left,
                             const PrintedQuery& right, Printer& printer) {
  const std::vector<DataType> types = choose_column_types(operation, left, right);
  PrintedQuery result = convert_columns(left, types, printer);
  const PrintedQuery second = convert_columns(right, types, printer);
  const bool needs_keys = std::ranges::any_of(types, needs_sort_key);
  if (needs_keys && operation.form != QueryForm::kUnion)
    return join_on_keys(operation, result, second, printer);
  result.sql = fmt::format("({}) {} {}({})", result.sql, get_keyword(operation.form),
                           operation.is_distinct && !needs_keys ? "" : "ALL ", second.sql);
  for (TypedSql& column : result.columns) column = {"", column.type};
  printer.count_printed_bytes(second.sql.size());
  if (!operation.is_distinct || !needs_keys) return result;
  const PrintedSource all = make_source(result, printer);
  result.sql =
      fmt::format("SELECT DISTINCT ON ({}) {} FROM {}", fmt::join(make_sort_keys(all), ", "),
                  format_select_list(all.columns), all.sql);
  return result;
}

/// Keeps conditions on float columns above `difference`. In an input, one that distinguishes -0
/// from 0 could remove the row that cancels another. Keeps all conditions above an antijoin, in
/// whose input they could fail for a removed row.
PrintedQuery block_pushdown(const PrintedQuery& difference, Printer& printer) {
  const bool is_antijoin = std::ranges::any_of(difference.columns, needs_sort_key, &TypedSql::type);
  const auto is_blocked = [&](const TypedSql& column) {
    return is_antijoin || is_float_type(column.type.id);
  };
  if (std::ranges::none_of(difference.columns, is_blocked)) return difference;
  PrintedSource source = make_source(difference, printer);
  for (TypedSql& column : source.columns) {
    if (is_blocked(column)) column = make_null_unless({"pg_opaque_true()"}, column);
  }
  return select_from(source.columns, source.sql);
}

bool is_unsorted_union_all(const BoundQuery& query) {
  return query.form == QueryForm::kUnion && !query.is_distinct && query.order_by.empty();
}

bool has_sorted_input(const BoundQuery& query) {
  check_statement_limits();
  if (!query.order_by.empty()) return true;
  if (is_unsorted_union_all(query))
    return has_sorted_input(*query.left) || has_sorted_input(*query.right);
  if (query.from.size() != 1 || query.is_grouped || query.is_distinct) return false;
  const BoundCommonTable* table = query.from[0]->common_table;
  const BoundQuery* input =
      table != nullptr && !table->is_recursive ? table->query : query.from[0]->subquery;
  return input != nullptr && has_sorted_input(*input);
}

/// Appends two columns: `input_index`, and the number of each row if `input` has an order.
PrintedQuery print_numbered_input(const BoundQuery& input, std::int64_t input_index,
                                  Printer& printer) {
  const std::size_t sequence_count = printer.sequence_count;
  const PrintedQuery query = print_query(input, printer, QueryUse::kOrderedRows);
  PrintedSource source = make_source(query, printer);
  for (const auto& [column, value] : std::views::zip(source.columns, query.columns)) {
    if (is_null_constant(value)) column = value;
  }
  const bool has_order = !query.order.empty() || printer.sequence_count > sequence_count;
  source.columns.push_back(make_constant(kBigintType, input_index));
  // Without another sort, the effects of one input precede those of the next.
  if (!query.needs_sort && !input.is_correlated() && has_output_with_effect(input))
    source.row_order.clear();
  source.columns.push_back(
      has_order ? make_sql(kBigintType, "row_number() OVER ({})", format_order_by(source.row_order))
                : make_constant(kBigintType, std::int64_t{0}));
  return select_from(source.columns, source.sql);
}

/// Prints `a UNION ALL b UNION ALL c` with the columns of `print_numbered_input`.
PrintedQuery print_numbered_union(const BoundQuery& query, std::int64_t& input_count,
                                  Printer& printer) {
  const BoundQuery& left = *query.left;
  const bool continues_chain = is_unsorted_union_all(left) && left.with.empty() &&
                               left.limit == nullptr && left.offset == nullptr;
  const PrintedQuery first = continues_chain ? print_numbered_union(left, input_count, printer)
                                             : print_numbered_input(left, input_count++, printer);
  return combine_queries(query, first, print_numbered_input(*query.right, input_count++, printer),
                         printer);
}

}  // namespace

PrintedQuery print_set_operation(const BoundQuery& query, bool is_order_used, Printer& printer) {
  // PostgreSQL returns the inputs of UNION ALL in the order in which they are written. DuckDB may
  // not if one is sorted or correlated. Any other stays unordered, so that no consumer must sort.
  if (is_order_used && is_unsorted_union_all(query) &&
      (has_sorted_input(query) || query.depth > 0)) {
    std::int64_t input_count = 0;
    PrintedQuery result =
        hide_order_columns(print_numbered_union(query, input_count, printer), 2, printer);
    result.needs_sort = query.depth > 0;
    return result;
  }
  const QueryUse use = is_unsorted_union_all(query) ? QueryUse::kRows : QueryUse::kUnorderedRows;
  const PrintedQuery left = print_query(*query.left, printer, use);
  const PrintedQuery result =
      combine_queries(query, left, print_query(*query.right, printer, use), printer);
  return query.form == QueryForm::kExcept ? block_pushdown(result, printer) : result;
}

std::vector<DataType> choose_column_types(const BoundQuery& operation, const PrintedQuery& left,
                                          const PrintedQuery& right) {
  std::vector<DataType> types = get_types(left.columns);
  for (std::size_t index = 0; index < operation.column_count; ++index) {
    const DataType& type = types[index] = operation.outputs[index].expression->type;
    std::array values{left.columns[index], right.columns[index]};
    if (has_id(type, TypeId::kNumeric)) {
      for (TypedSql& value : values) value = convert_to_numeric(std::move(value));
    }
    if (type.id == TypeId::kNumeric && values[0].type.id == values[1].type.id)
      types[index] = choose_representation(values);
  }
  return types;
}

PrintedQuery convert_columns(const PrintedQuery& query, std::span<const DataType> types,
                             Printer& printer) {
  if (std::ranges::equal(query.columns, types, {}, &TypedSql::type)) return query;
  PrintedSource source = make_source(query, printer);
  for (const auto& [column, type] : std::views::zip(source.columns, types))
    column = convert(column.type.id == type.id ? column : remove_padding(column), type);
  return select_from(source.columns, source.sql);
}

PrintedQuery hide_order_columns(const PrintedQuery& query, std::size_t key_count,
                                Printer& printer) {
  const PrintedSource source = make_source(query, printer);
  const std::span<const TypedSql> columns = source.columns;
  const std::span<const TypedSql> visible = columns.first(columns.size() - key_count);
  PrintedQuery result{"SELECT " + format_select_list(visible), {visible.begin(), visible.end()}};
  std::size_t index = std::max<std::size_t>(visible.size(), 1);
  for (const TypedSql& key : columns.last(key_count)) {
    result.sql += format_hidden_column(key.sql, index);
    result.order.push_back({index++});
  }
  result.sql += " FROM " + source.sql;
  return result;
}

}  // namespace fenceline::dialect
