#include "sql/dialect/printer/window_inputs.h"

#include <algorithm>

#include "sql/dialect/printer/comparison.h"
#include "sql/dialect/printer/input_projection.h"

namespace fenceline::dialect {
namespace {

/// Whether `call` is an ntile whose argument can vary within a partition.
bool is_varying_ntile(const BoundExpression& call, const BoundQuery& query) {
  if (call.name != "ntile") return false;
  const Bound argument = strip_implicit_cast(call.arguments[0]);
  bool reads_row = argument->flags.has_aggregate;
  visit_columns(*argument, [&](Bound column) { reads_row |= column->source >= query.source; });
  const auto is_argument = [&](Bound key) { return are_equal(*key, *argument); };
  return argument->flags.is_volatile ||
         (reads_row && std::ranges::none_of(get_window(call).partition_by, is_argument));
}

/// Returns the volatile keys of `window`, and a key with a subquery that DuckDB would copy into
/// the bounds of a RANGE frame.
std::vector<Bound> find_unrepeatable_keys(const BoundWindow& window) {
  const BoundFrame frame = window.frame.value_or(BoundFrame());
  const bool copies_key =
      frame.unit == "range" && (frame.start_offset != nullptr || frame.end_offset != nullptr);
  std::vector<Bound> keys = window.partition_by;
  for (const BoundSortKey& key : window.order_by) keys.push_back(key.expression);
  std::erase_if(keys, [&](Bound key) {
    return !key->flags.is_volatile && !(copies_key && key->flags.has_subquery);
  });
  return keys;
}

/// In PostgreSQL, each expression above the grouping that equals a window key has that key's value.
void project_keys(std::span<const Bound> calls, Printer& printer) {
  std::vector<Bound> keys;
  const auto find_equal_key = [&](Bound node) {
    check_statement_limits();
    return std::ranges::find_if(keys, [&](Bound key) { return are_equal(*key, *node); });
  };
  for (const Bound call : calls) {
    for (const Bound key : find_unrepeatable_keys(get_window(*call))) {
      if (find_equal_key(key) == keys.end()) keys.push_back(key);
    }
  }
  if (keys.empty()) return;
  project_expressions(keys, printer);
  std::map<Bound, TypedSql>& values = printer.level->projected_values;
  const auto share_keys = [&](this const auto& self, Bound node) -> void {
    if (const auto key = find_equal_key(node); key != keys.end()) {
      values[node] = values.at(*key);
    } else if (node->kind != BoundKind::kAggregate) {
      visit_operands(*node, self);
    }
  };
  std::ranges::for_each(printer.level->query.outputs, share_keys, &BoundOutput::expression);
}

/// DuckDB reads the argument of ntile for each row. PostgreSQL takes the first one of a partition
/// that is not NULL, and starts the first bucket at that row.
void project_ntile(Bound call, Printer& printer) {
  LocalizedColumns localized(printer);
  localize_window_columns({&call, 1}, localized, printer);
  std::vector<TypedSql> values{
      print_expression(call->arguments[0], printer),
      make_sql(kBigintType, "row_number(){}", print_over_clause(*call, printer))};
  for (const Bound key : get_window(*call).partition_by)
    values.push_back({make_sort_key(print_expression(key, printer))});
  const std::vector<std::string> columns = get_sql_list(project_values(std::move(values), printer));
  const std::span keys = std::span(columns).subspan(2);
  const std::string partition =
      keys.empty() ? "" : fmt::format("PARTITION BY {}", fmt::join(keys, ", "));
  TypedSql bucket = make_sql(kIntegerType,
                             "pg_ntile(arg_min({0}, {1}) OVER ({2}), {1} - min(CASE WHEN {0} IS "
                             "NOT NULL THEN {1} END) OVER ({2}), count(*) OVER ({2}))",
                             columns[0], columns[1], partition);
  bucket = project_values({std::move(bucket)}, printer)[0];
  printer.level->projected_values[call] = std::move(bucket);
}

}  // namespace

bool needs_projected_inputs(const BoundExpression& call, const BoundQuery& query) {
  bool reads_outer_column = false;
  visit_columns(call, [&](Bound column) { reads_outer_column |= column->source < query.source; });
  return reads_outer_column || call.flags.is_volatile || is_varying_ntile(call, query) ||
         !find_unrepeatable_keys(get_window(call)).empty();
}

void project_window_inputs(std::span<const Bound> calls, Printer& printer) {
  project_keys(calls, printer);
  for (const Bound call : calls) {
    if (repeats_volatile_input(*call)) project_call_inputs(*call, printer);
    if (is_varying_ntile(*call, printer.level->query)) project_ntile(call, printer);
  }
}

}  // namespace fenceline::dialect
