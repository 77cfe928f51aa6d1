#include "sql/dialect/printer/input_projection.h"

#include <ranges>

namespace fenceline::dialect {

std::vector<TypedSql> project_values(std::vector<TypedSql> values, Printer& printer) {
  QueryLevel& level = *printer.level;
  std::vector<TypedSql*> live_values;
  std::vector<SortKey*> live_keys;
  const auto add_live_values = [&](auto&& range) {
    for (TypedSql& value : range) live_values.push_back(&value);
  };
  add_live_values(values);
  add_live_values(level.projected_values | std::views::values);
  add_live_values(printer.sources[level.query.source].columns);
  visit_sources(level.query.from, [&](const BoundFrom& item) {
    add_live_values(printer.sources[item.source].columns);
    for (SortKey& key : printer.sources[item.source].row_order) live_keys.push_back(&key);
  });
  PrintedQuery query;
  for (const TypedSql* value : live_values) query.columns.push_back(*value);
  for (const SortKey* key : live_keys) query.columns.push_back({key->sql});
  query.sql = fmt::format("SELECT {}{}", format_select_list(query.columns), level.clauses);
  const PrintedSource source = make_source(query, printer);
  auto column = source.columns.begin();
  for (TypedSql* value : live_values) *value = *column++;
  for (SortKey* key : live_keys) key->sql = column++->sql;
  level.clauses = " FROM " + source.sql;
  return values;
}

void project_expressions(std::span<const Bound> expressions, Printer& printer) {
  if (expressions.empty()) return;
  LocalizedColumns localized(printer);
  localize_window_columns(expressions, localized, printer);
  const auto columns = project_values(print_expressions(expressions, printer), printer);
  for (const auto& [expression, column] : std::views::zip(expressions, columns))
    printer.level->projected_values[expression] = column;
}

void project_call_inputs(const BoundExpression& call, Printer& printer) {
  const Bound filter = call.call->filter;
  if (filter != nullptr) project_expressions({&filter, 1}, printer);
  TypedSql value = print_expression(call.arguments.back(), printer);
  if (filter != nullptr) value = make_null_unless(print_expression(filter, printer), value);
  value = project_values({std::move(value)}, printer)[0];
  printer.level->projected_values[call.arguments.back()] = std::move(value);
}

void localize_window_columns(std::span<const Bound> expressions, LocalizedColumns& localized,
                             Printer& printer) {
  const std::string item = localized.make_item(find_nodes(expressions, BoundKind::kWindowCall));
  if (item.empty()) return;
  project_values({}, printer);
  printer.level->clauses += ", " + item;
}

}  // namespace fenceline::dialect
