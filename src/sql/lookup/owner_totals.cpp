#include "sql/lookup/owner_totals.h"

#include <algorithm>

namespace fenceline::lookup {

void plan_owner_totals(const dialect::BoundQuery& query, const TableDefinition& table,
                       std::span<const ColumnId> columns, TableAccess& access,
                       Aggregation& aggregation) {
  using enum Aggregate::Function;
  if (columns.empty() || aggregation.keys.size() != aggregation.group_key_count) return;
  std::vector roles(columns.size(), TotalRole::kUnused);
  const auto require_role = [&](Bound column, TotalRole role) {
    if (column->source != access.source) return;
    const auto position = std::ranges::find(columns, table.columns[column->index].id);
    if (position == columns.end()) return;
    TotalRole& current = roles[static_cast<std::size_t>(position - columns.begin())];
    if (current != TotalRole::kKey) current = role;
  };
  for (const Bound key : query.group_keys) {
    const Bound day = match_month(key);
    if (day != nullptr && day->kind == BoundKind::kColumn && day->type == DataType{TypeId::kDate})
      require_role(day, TotalRole::kMonth);
    else
      dialect::visit_columns(*key, [&](Bound column) { require_role(column, TotalRole::kKey); });
  }
  if (access.join_condition) roles[access.join_column.position] = TotalRole::kKey;
  for (const Aggregate& aggregate : aggregation.aggregates) {
    if (aggregate.filter || aggregate.is_distinct ||
        !std::ranges::contains(std::array{kCount, kSum, kAverage}, aggregate.function))
      return;
    if (aggregate.arguments.empty()) continue;
    const Expression& argument = aggregate.arguments.front();
    if (!argument.is_stored || argument.source != access.source) return;
    const TotalRole previous = std::exchange(roles[argument.position], TotalRole::kSum);
    if (previous != TotalRole::kUnused && previous != TotalRole::kSum) return;
  }
  access.total_roles = std::move(roles);
  aggregation.weight =
      Expression{[source = access.source, position = columns.size()](const Row* row, Evaluation&) {
        row = find_source(row, source);
        return Datum(row->columns[position] ? row->columns[position]->integers[row->index] : 1);
      }};
}

}  // namespace fenceline::lookup
