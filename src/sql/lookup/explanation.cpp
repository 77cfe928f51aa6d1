// The output of EXPLAIN.

#include "sql/lookup/execution.h"

namespace fenceline::lookup {

void Execution::explain_steps(const Plan& plan, std::size_t indent, ColumnVector& lines) const {
  const auto add_line = [&](std::string_view text) {
    lines.append_bytes(fmt::format("{:{}}{}", "", indent, text));
  };
  const auto add_plans = [&](std::string_view name, std::span<const Plan> plans) {
    add_line(name);
    for (const Plan& nested : plans) explain_steps(nested, indent + 2, lines);
  };
  for (const std::vector<Step>* steps : {&plan.steps, &plan.output_steps}) {
    for (const Step& step : *steps) {
      if (const auto* access = std::get_if<TableAccess>(&step)) {
        const AccessStatistics& counts = statistics_[access->table_index];
        add_line(fmt::format("Lookup on {}", plan_.tables[access->table_index].name));
        add_line(fmt::format("  Partitions: {} of {}", counts.partition_count,
                             tables_[access->table_index]->partitions.size()));
        add_line(fmt::format("  Row groups: {}", counts.row_group_count));
        if (access->is_ordered) add_line("  Order: primary key");
      } else if (const auto* branches = std::get_if<Branches>(&step)) {
        add_plans(branches->is_outer ? "Left join" : "Any of", branches->plans);
      } else if (const auto* subquery = std::get_if<Subquery>(&step)) {
        add_plans("Subquery", subquery->plans);
      } else if (const auto* aggregation = std::get_if<Aggregation>(&step)) {
        add_line(aggregation->frame == Aggregation::Frame::kGroups ? "Aggregate" : "Window");
      } else if (const auto* sort = std::get_if<Sort>(&step)) {
        add_line(sort->removes_duplicates ? "Distinct" : "Sort");
      } else {
        add_line(std::holds_alternative<Filter>(step) ? "Filter" : "Unnest");
      }
    }
  }
}

RowBatch Execution::explain_plan() const {
  ColumnVector lines(PhysicalType::kBytes);
  const std::vector<Step>& steps = plan_.root.steps;
  if (steps.empty() || !std::holds_alternative<TableAccess>(steps.front()))
    lines.append_bytes("Lookup");
  explain_steps(plan_.root, 0, lines);
  return make_row_batch({std::move(lines)});
}

}  // namespace fenceline::lookup
