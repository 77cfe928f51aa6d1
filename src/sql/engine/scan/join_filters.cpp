#include "sql/engine/scan/join_filters.h"

#include <duckdb/optimizer/join_filter_pushdown_optimizer.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>

#include "sql/engine/scan/filter_pushdown.h"
#include "sql/engine/scan/scan_function.h"

namespace fenceline {
namespace {

using duckdb::JoinType;
using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

void enable_filter_pushdown(LogicalOperator& plan) {
  if (is_scan(plan)) plan.Cast<duckdb::LogicalGet>().function.filter_pushdown = true;
  for (const auto& child : plan.children) enable_filter_pushdown(*child);
}

bool is_inner_or_semi_join(const LogicalOperator& plan) {
  if (plan.type != LOGICAL_COMPARISON_JOIN) return false;
  const JoinType type = plan.Cast<duckdb::LogicalComparisonJoin>().join_type;
  return type == JoinType::INNER || type == JoinType::SEMI;
}

/// Returns the filter set of the scan whose rows reach `plan` each by itself, or null.
const duckdb::DynamicTableFilterSet* find_prunable_scan(const LogicalOperator& plan) {
  if (is_scan(plan)) return plan.Cast<duckdb::LogicalGet>().dynamic_filters.get();
  return streams_first_input(plan) ? find_prunable_scan(*plan.children[0]) : nullptr;
}

/// DuckDB chooses further scans, but a filter below a LIMIT or a DISTINCT ON would change the
/// result.
void remove_unsafe_filters(LogicalOperator& plan, bool is_repeated) {
  if (plan.type == LOGICAL_COMPARISON_JOIN || plan.type == LOGICAL_DELIM_JOIN ||
      plan.type == LOGICAL_ASOF_JOIN) {
    auto& join = plan.Cast<duckdb::LogicalComparisonJoin>();
    const bool discards_unmatched_rows = is_inner_or_semi_join(plan) ||
                                         join.join_type == JoinType::RIGHT ||
                                         join.join_type == JoinType::RIGHT_SEMI;
    const auto* target =
        plan.type == LOGICAL_COMPARISON_JOIN && discards_unmatched_rows && !is_repeated
            ? find_prunable_scan(*plan.children[0])
            : nullptr;
    if (join.filter_pushdown) {
      std::erase_if(join.filter_pushdown->probe_info,
                    [&](const auto& probe) { return probe.dynamic_filters.get() != target; });
    }
  }
  for (const auto& child : plan.children)
    remove_unsafe_filters(*child, is_repeated || plan.type == LOGICAL_RECURSIVE_CTE);
}

}  // namespace

bool streams_first_input(const LogicalOperator& plan) {
  if (plan.type == LOGICAL_PROJECTION || plan.type == LOGICAL_FILTER) return true;
  using enum duckdb::JoinType;
  constexpr std::array kJoinTypes = {INNER, LEFT, SEMI, ANTI, MARK};
  return plan.type == LOGICAL_COMPARISON_JOIN &&
         std::ranges::contains(kJoinTypes, plan.Cast<duckdb::LogicalComparisonJoin>().join_type);
}

void push_filters_below_lateral_joins(LogicalOperator& plan) {
  LogicalOperator* join = plan.type == LOGICAL_FILTER ? plan.children[0].get() : nullptr;
  if (join != nullptr && join->type == LOGICAL_DELIM_JOIN &&
      std::ranges::contains(std::array{JoinType::INNER, JoinType::LEFT},
                            join->Cast<duckdb::LogicalJoin>().join_type)) {
    std::unordered_set<duckdb::idx_t> outer_tables;
    duckdb::LogicalJoin::GetTableReferences(*join->children[0], outer_tables);
    auto filter = duckdb::make_uniq<duckdb::LogicalFilter>();
    for (const auto& condition : plan.expressions) {
      std::unordered_set<duckdb::idx_t> tables;
      duckdb::LogicalJoin::GetExpressionBindings(*condition, tables);
      const auto is_outer = [&](duckdb::idx_t table) { return outer_tables.contains(table); };
      if (!condition->IsVolatile() && std::ranges::all_of(tables, is_outer))
        filter->expressions.push_back(condition->Copy());
    }
    if (!filter->expressions.empty()) {
      filter->children.push_back(std::move(join->children[0]));
      join->children[0] = std::move(filter);
    }
  }
  for (const auto& child : plan.children) push_filters_below_lateral_joins(*child);
}

void plan_join_filters(duckdb::Optimizer& optimizer, LogicalOperator& plan) {
  // Set before the optimizer runs, this flag would oblige the scan to enforce WHERE conditions.
  enable_filter_pushdown(plan);
  duckdb::JoinFilterPushdownOptimizer(optimizer).VisitOperator(plan);
  remove_unsafe_filters(plan, false);
}

JoinFilters::JoinFilters(duckdb::PhysicalPlanGenerator& planner, const duckdb::LogicalGet& scan)
    : filters_(scan.dynamic_filters) {
  if (!filters_) return;
  description_ = &planner
                      .Make<duckdb::PhysicalTableScan>(
                          scan.types, scan.function, nullptr, scan.returned_types,
                          scan.GetColumnIds(), scan.projection_ids, scan.names, nullptr, 0,
                          duckdb::ExtraOperatorInfo(), scan.parameters, scan.virtual_columns)
                      .Cast<duckdb::PhysicalTableScan>();
}

void JoinFilters::add_constraints(std::span<const ColumnDefinition> columns,
                                  ScanConstraints& constraints) const {
  if (!filters_ || !filters_->HasFilters()) return;
  const auto filters = filters_->GetFinalTableFilters(*description_, nullptr);
  if (!filters) return;
  for (const auto& [position, filter] : filters->filters) {
    const std::size_t index = description_->column_ids[position].GetPrimaryIndex();
    if (index < columns.size()) derive_constraints(*filter, columns[index], constraints);
  }
}

}  // namespace fenceline
