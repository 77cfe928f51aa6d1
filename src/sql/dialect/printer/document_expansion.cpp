#include "sql/dialect/printer/document_expansion.h"

#include <set>

namespace fenceline::dialect {
namespace {

std::set<SourceId> list_sources(std::span<const BoundFrom* const> items) {
  std::set<SourceId> sources;
  visit_sources(items, [&](const BoundFrom& item) { sources.insert(item.source); });
  return sources;
}

bool reads_only_sources(const BoundExpression& expression, const std::set<SourceId>& sources) {
  bool reads_other_source = false;
  visit_columns(expression,
                [&](Bound column) { reads_other_source |= !sources.contains(column->source); });
  return !reads_other_source;
}

/// Returns ` AND <term>` for each term of `filter` that reads only `inputs`. DuckDB would move
/// none that can fail below the call.
std::string print_guards(std::span<const BoundFrom* const> inputs, Bound filter, Printer& printer) {
  const std::set<SourceId> sources = list_sources(inputs);
  std::string sql;
  for (const Bound term : get_conjuncts(filter)) {
    if (term->flags.is_volatile || printer.applied_conjuncts.contains(term) ||
        !reads_only_sources(*term, sources))
      continue;
    if (term->kind == BoundKind::kAny || term->kind == BoundKind::kOr)
      printer.filter_conjuncts.insert(term);
    sql += " AND " + print_expression(term, printer).sql;
    printer.applied_conjuncts.insert(term);
  }
  return sql;
}

}  // namespace

bool can_move_expansion(const Printer& printer) {
  // The subquery would hide the row ID of a locked table.
  if (printer.is_correlated || printer.statement.locks_rows) return false;
  const RelationUse kind = printer.statement.kind;
  return printer.level != nullptr || (kind != RelationUse::kUpdate && kind != RelationUse::kDelete);
}

std::string guard_input(const BoundFrom* input, std::string_view sql, Bound filter,
                        Printer& printer) {
  const bool is_join = input->kind == BoundFromKind::kJoin;
  if (is_join && printer.statement.locks_rows) return std::string(sql);
  const std::string guards = print_guards({&input, 1}, filter, printer);
  if (guards.empty()) return std::string(sql);
  const std::string clauses = fmt::format("FROM {} WHERE true{}", sql, guards);
  // The alias stays, with the row ID of a locked table.
  return is_join
             ? nest_inputs({&input, 1}, clauses, printer)
             : fmt::format("(SELECT * {}) AS {}", clauses, printer.sources[input->source].alias);
}

bool reads_document(const BoundFrom& item, std::span<const BoundFrom* const> inputs) {
  if (item.kind != BoundFromKind::kFunction || item.functions.size() != 1) return false;
  const BoundExpression& call = *item.functions[0];
  if (call.kind != BoundKind::kUnnest || call.flags.is_volatile || call.flags.has_subquery ||
      call.arguments[0]->name == "generate_series")
    return false;
  const std::set<SourceId> sources = list_sources(inputs);
  bool has_lateral_input = false;
  visit_sources(inputs, [&](const BoundFrom& input) {
    visit_outer_references(
        input, [&](Bound column) { has_lateral_input |= !sources.contains(column->source); });
  });
  bool has_document = false;
  visit_columns(call, [&](Bound column) {
    has_document |= is_string(column->type) || has_id(column->type, TypeId::kJson) ||
                    has_id(column->type, TypeId::kJsonb);
  });
  return has_document && !has_lateral_input && reads_only_sources(call, sources);
}

std::string expand_document(std::span<const BoundFrom* const> items, std::string_view sql,
                            std::span<const Bound> filters, bool keeps_unmatched_rows,
                            Printer& printer) {
  const BoundFrom& item = *items.back();
  std::string guards = " WHERE true";
  for (const Bound filter : filters)
    guards += print_guards(items.first(items.size() - 1), filter, printer);
  const TypedSql array = print_expression(item.functions[0]->arguments[0], printer);
  PrintedSource& source = printer.sources[item.source] = {.columns = {array}};
  const std::string rows = nest_inputs(items, fmt::format("FROM {}{}", sql, guards), printer);
  const std::string elements = source.columns[0].sql;
  std::string ordinals = fmt::format("range(1, len({}) + 1)", elements);
  if (keeps_unmatched_rows)
    ordinals = fmt::format("CASE WHEN len({}) > 0 THEN {} ELSE [NULL] END", elements, ordinals);
  source.columns = {make_sql(get_element_type(array.type), "unnest({})", elements),
                    make_sql(kBigintType, "unnest({})", ordinals)};
  std::string result = nest_inputs(items, "FROM " + rows, printer);
  source.row_order = {{source.columns[1].sql}};
  if (!item.has_ordinality) source.columns.pop_back();
  return result;
}

}  // namespace fenceline::dialect
