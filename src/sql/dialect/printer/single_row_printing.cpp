#include <algorithm>

#include "sql/dialect/binder/call_effects.h"
#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {
namespace {

bool has_volatile_subquery(Bound expression) {
  if (!expression->flags.is_volatile || !expression->flags.has_subquery) return false;
  bool is_found = expression->subquery != nullptr && expression->subquery->is_volatile;
  visit_operands(*expression,
                 [&](Bound operand) { is_found = is_found || has_volatile_subquery(operand); });
  return is_found;
}

bool advances_sequence(Bound expression) { return has_effect(expression, EffectKind::kSequence); }

}  // namespace

std::optional<PrintedQuery> print_dependent_row(const BoundQuery& query, Printer& printer) {
  if (!query.is_volatile || query.is_correlated() || !query.from.empty() ||
      query.where != nullptr || query.is_grouped || !query.order_by.empty() ||
      query.limit != nullptr || query.offset != nullptr || query.left != nullptr ||
      query.rows.size() > 1)
    return std::nullopt;
  std::vector<Bound> cells;
  for (const BoundOutput& output : query.get_columns()) {
    const Bound cell = query.rows.empty() ? output.expression : query.rows[0][cells.size()];
    if (cell->flags.has_unnest || cell->flags.has_window_call) return std::nullopt;
    cells.push_back(cell);
  }
  const auto first_effect = std::ranges::find_if(cells, advances_sequence);
  if (first_effect == cells.end() ||
      std::ranges::none_of(first_effect + 1, cells.end(), has_volatile_subquery))
    return std::nullopt;
  const auto effect_index = static_cast<std::size_t>(first_effect - cells.begin());
  std::vector<TypedSql> columns;
  std::string from_clause;
  for (const Bound cell : cells) {
    if (columns.size() <= effect_index || !has_volatile_subquery(cell)) {
      columns.push_back(print_expression(cell, printer));
      continue;
    }
    // The cell becomes a correlated subquery, which runs after its outer row is complete.
    PrintedSource source =
        make_source({"SELECT " + format_select_list(columns) + from_clause, columns}, printer);
    columns = std::move(source.columns);
    from_clause = " FROM " + source.sql;
    const bool was_delayed = std::exchange(printer.delays_sequence_calls, true);
    const TypedSql value = print_expression(cell, printer);
    printer.delays_sequence_calls = was_delayed;
    columns.push_back(make_sql(value.type, "(SELECT {} WHERE pg_opaque_true() OR {} IS NULL)",
                               value.sql, columns[effect_index].sql));
  }
  return PrintedQuery{"SELECT " + format_select_list(columns) + from_clause, columns};
}

}  // namespace fenceline::dialect
