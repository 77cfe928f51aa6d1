#include <algorithm>

#include "sql/dialect/printer/comparison.h"
#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {
namespace {

/// Whether DuckDB evaluates `expression` with a join or a window operator.
bool can_reorder_rows(Bound expression) {
  return expression != nullptr &&
         (expression->flags.has_subquery || expression->flags.has_window_call);
}

bool have_equal_keys(const BoundWindow& left, const BoundWindow& right) {
  const auto is_equal = [](Bound first, Bound second) { return are_equal(*first, *second); };
  const auto is_equal_key = [&](const BoundSortKey& first, const BoundSortKey& second) {
    return first.is_descending == second.is_descending &&
           first.has_nulls_first == second.has_nulls_first &&
           is_equal(first.expression, second.expression);
  };
  return std::ranges::equal(left.partition_by, right.partition_by, is_equal) &&
         std::ranges::equal(left.order_by, right.order_by, is_equal_key);
}

}  // namespace

std::vector<SortKey> get_input_order(const Printer& printer) {
  std::vector<SortKey> keys;
  std::size_t key_count = 0;
  visit_sources(printer.level->query.from, [&](const BoundFrom& item) {
    const PrintedSource& source = printer.sources[item.source];
    for (std::size_t index = 0; item.relation != nullptr && index < item.relation->columns.size();
         ++index) {
      if (item.relation->columns[index].is_in_primary_key)
        keys.push_back({source.columns[index].sql});
    }
    keys.insert(keys.end(), source.row_order.begin(), source.row_order.end());
    if (!source.row_order.empty()) key_count = keys.size();
  });
  keys.resize(key_count);
  return keys;
}

bool can_lose_input_order(const Printer& printer) {
  const BoundQuery& query = printer.level->query;
  std::vector<const BoundFrom*> items;
  visit_sources(query.from, [&](const BoundFrom& item) { items.push_back(&item); });
  if (items.empty()) return false;
  const PrintedSource& first = printer.sources[items[0]->source];
  if (first.row_order.empty()) return false;
  // The order of any other join depends on its plan.
  if (items.size() > 1)
    return std::ranges::all_of(std::span(items).subspan(1), &BoundFrom::is_lateral);
  return first.needs_sort || query.is_correlated() || can_reorder_rows(query.where) ||
         std::ranges::any_of(query.outputs, can_reorder_rows, &BoundOutput::expression);
}

std::vector<SortKey> print_window_order(std::span<const Bound> calls, Printer& printer) {
  const BoundWindow* sorting_window = nullptr;
  for (const Bound call : calls) {
    const BoundWindow& window = get_window(*call);
    if (window.partition_by.empty() && window.order_by.empty()) continue;
    if (sorting_window != nullptr && !have_equal_keys(*sorting_window, window)) return {};
    sorting_window = &window;
  }
  if (sorting_window == nullptr || sorting_window->order_by.empty()) return {};
  std::vector<SortKey> keys;
  std::string partition;
  for (const Bound key : sorting_window->partition_by) {
    keys.push_back({make_sort_key(print_expression(key, printer))});
    partition += (partition.empty() ? "PARTITION BY " : ", ") + keys.back().sql;
  }
  std::vector<SortKey> order;
  for (const auto& [key, is_descending, has_nulls_first] : sorting_window->order_by) {
    order.push_back(
        {make_sort_key(print_expression(key, printer)), is_descending, has_nulls_first});
  }
  // Unlike the keys, the number also orders the peers as a running total does.
  keys.push_back({fmt::format("row_number() OVER ({}{})", partition, format_order_by(order))});
  return keys;
}

}  // namespace fenceline::dialect
