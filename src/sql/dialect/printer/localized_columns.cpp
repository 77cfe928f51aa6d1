#include "sql/dialect/printer/localized_columns.h"

#include <ranges>

namespace fenceline::dialect {

LocalizedColumns::~LocalizedColumns() {
  for (auto& [key, column] : outer_columns_)
    printer_.sources[key.first].columns[key.second] = std::move(column);
}

std::string LocalizedColumns::make_item(std::span<const Bound> expressions) {
  if (printer_.level == nullptr || !printer_.level->query.is_correlated()) return "";
  for (const Bound expression : expressions) {
    visit_columns(*expression, [&](Bound column) {
      if (column->source < printer_.level->query.source)
        outer_columns_.try_emplace({column->source, column->index},
                                   print_expression(column, printer_));
    });
  }
  if (outer_columns_.empty()) return "";
  const auto columns = outer_columns_ | std::views::values | std::ranges::to<std::vector>();
  const PrintedSource item =
      make_source({"SELECT " + format_select_list(columns), columns}, printer_);
  for (const auto& [key, column] : std::views::zip(outer_columns_ | std::views::keys, item.columns))
    printer_.sources[key.first].columns[key.second] = column;
  return item.sql;
}

}  // namespace fenceline::dialect
