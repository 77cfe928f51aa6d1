#include <algorithm>
#include <ranges>

#include "sql/dialect/printer/comparison.h"
#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {
namespace {

bool has_subquery(const BoundQuery& query) {
  return (query.where != nullptr && query.where->flags.has_subquery) ||
         std::ranges::any_of(query.outputs, [](const BoundOutput& output) {
           return output.expression->flags.has_subquery;
         });
}

std::vector<Bound> find_window_calls(const BoundQuery& query) {
  return find_nodes(query.outputs | std::views::transform(&BoundOutput::expression) |
                        std::ranges::to<std::vector>(),
                    BoundKind::kWindowCall);
}

bool is_row_number(Bound call) { return call->name == "row_number"; }

/// Whether one task reads the input of `query` from a function, through only filters and
/// projections.
bool reads_function_serially(const BoundQuery& query) {
  if (query.from.size() != 1 || query.is_correlated() || query.is_grouped || has_subquery(query))
    return false;
  const BoundFrom& item = *query.from[0];
  if (item.kind == BoundFromKind::kFunction) return true;
  const BoundCommonTable* table = item.common_table;
  const BoundQuery* input = table != nullptr && table->reference_count == 1 &&
                                    !table->is_recursive && !table->query->is_volatile
                                ? table->query
                                : item.subquery;
  return input != nullptr && !input->is_distinct && input->order_by.empty() &&
         input->limit == nullptr && input->offset == nullptr && find_window_calls(*input).empty() &&
         reads_function_serially(*input);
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
  // Any window function but a streamed row_number stores the rows, and yields them in parallel.
  const std::vector<Bound> calls = find_window_calls(query);
  return first.needs_sort || query.is_correlated() || has_subquery(query) ||
         (!calls.empty() && !(is_row_number(calls[0]) && has_streamed_windows(printer)));
}

std::vector<SortKey> get_tie_order(const Printer& printer) {
  const BoundQuery& query = printer.level->query;
  const bool has_one_item = query.from.size() == 1 && query.from[0]->kind != BoundFromKind::kJoin;
  return has_one_item ? get_input_order(printer) : std::vector<SortKey>();
}

bool has_streamed_windows(const Printer& printer) {
  const BoundQuery& query = printer.level->query;
  if (!reads_function_serially(query)) return false;
  const std::vector<Bound> calls = find_window_calls(query);
  // DuckDB would evaluate row_number and the other calls in two operators.
  return std::ranges::all_of(calls, [&](Bound call) {
    const BoundWindow& window = get_window(*call);
    return window.partition_by.empty() && window.order_by.empty() && !call->flags.is_volatile &&
           is_row_number(call) == is_row_number(calls[0]);
  });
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
  if (!printer.level->query.is_grouped)
    std::ranges::copy(get_tie_order(printer), std::back_inserter(order));
  // Unlike the keys, the number also orders the peers as a running total does.
  keys.push_back({fmt::format("row_number() OVER ({}{})", partition, format_order_by(order))});
  return keys;
}

}  // namespace fenceline::dialect
