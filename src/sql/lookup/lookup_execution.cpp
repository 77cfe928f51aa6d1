#include "sql/lookup/lookup_execution.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "catalog/table_scan.h"
#include "sql/lookup/aggregation.h"

namespace fenceline::lookup {
namespace {

/// These bound the time for which one lookup occupies an I/O thread, and its memory. A lookup may
/// read one row group in each partition, and `kMaxExtraRowGroupCount` more.
constexpr std::size_t kMaxPartitionCount = 2048;
constexpr std::size_t kMaxExtraRowGroupCount = 32;
constexpr std::size_t kMaxReadSize = 16 << 20;
constexpr std::size_t kMaxMatchCount = 16'384;
constexpr std::size_t kNoLimit = std::numeric_limits<std::int64_t>::max();

bool add_constraint(ScanConstraints& constraints, const Predicate& predicate,
                    std::span<const Value> parameters, const FormatOptions& options) {
  if (predicate.kind == PredicateKind::kIsNull) return true;
  if (predicate.kind == PredicateKind::kIsNotNull) {
    constraints.add_not_null(predicate.column);
    return true;
  }
  if (predicate.kind == PredicateKind::kInArray) {
    const auto values =
        evaluate_array(predicate.operands.front(), predicate.column_type, parameters, options);
    if (values) constraints.add_value_list(predicate.column, *values);
    return values.has_value();
  }
  std::vector<Value> list;
  for (const Operand& operand : predicate.operands) {
    std::optional<Value> value = evaluate_operand(operand, predicate.column_type, parameters);
    if (!value) return false;
    if (predicate.kind == PredicateKind::kComparison) {
      constraints.add_comparison(predicate.column, predicate.comparison, *value);
    } else if (predicate.kind == PredicateKind::kNotEqual) {
      constraints.add_inequality(predicate.column, *value);
    } else {
      list.push_back(*std::move(value));
    }
  }
  if (!list.empty()) constraints.add_value_list(predicate.column, list);
  return true;
}

/// Returns nothing for a negative count, which is an error.
std::optional<std::size_t> evaluate_row_count(const std::optional<Operand>& operand,
                                              std::span<const Value> parameters,
                                              std::size_t default_count) {
  if (!operand) return default_count;
  const std::optional<Value> value = evaluate_operand(*operand, {TypeId::kBigint}, parameters);
  if (value && is_null(*value)) return default_count;
  if (!value || std::get<std::int64_t>(*value) < 0) return std::nullopt;
  return std::get<std::int64_t>(*value);
}

/// Moves the rows that satisfy `constraint`, or IS NULL if that is null, to the front of `rows`.
std::span<RowSelection::Row> filter_rows(std::span<RowSelection::Row> rows,
                                         const ColumnVector& column,
                                         const ColumnConstraint* constraint) {
  const auto keep_if = [&](auto is_match) {
    const auto rejected =
        std::ranges::remove_if(rows, std::not_fn(is_match), &RowSelection::Row::index);
    return rows.first(rows.size() - rejected.size());
  };
  if (constraint == nullptr) return keep_if([&](std::size_t row) { return column.is_null(row); });
  if (column.physical_type == PhysicalType::kInteger && constraint->ranges.size() == 1 &&
      constraint->ranges.front().upper) {
    const std::int64_t lower = decode_integer_bound(constraint->ranges.front().lower);
    const std::int64_t upper = decode_integer_bound(*constraint->ranges.front().upper);
    return keep_if([&](std::size_t row) {
      return column.integers[row] >= lower && column.integers[row] < upper && !column.is_null(row);
    });
  }
  return keep_if([&](std::size_t row) { return constraint->contains(column, row); });
}

/// Applies the predicates that the scan does not enforce.
class RowFilter {
 public:
  RowFilter(const LookupQuery& query, const TableScan& scan) {
    for (const Predicate& predicate : query.predicates) {
      if (predicate.kind == PredicateKind::kIsNull) {
        conditions_.push_back({predicate.position, nullptr});
      } else if (!scan.enforces_constraint(predicate.column)) {
        conditions_.push_back({predicate.position, scan.get_constraints().find(predicate.column)});
      }
    }
  }

  /// Appends the matching rows of `batch` to `selection`.
  void select_rows(RowBatch batch, bool is_backward, RowSelection& selection) const {
    const std::size_t start = selection.rows.size();
    const auto batch_index = static_cast<std::uint32_t>(selection.batches.size());
    selection.rows.resize(start + batch.row_count);
    std::span<RowSelection::Row> rows = std::span(selection.rows).subspan(start);
    auto index = static_cast<std::uint32_t>(batch.offset);
    for (RowSelection::Row& row : rows) row = {batch_index, index++};
    for (const auto& [position, constraint] : conditions_) {
      rows = filter_rows(rows, *batch.columns[position], constraint);
    }
    if (is_backward) std::ranges::reverse(rows);
    selection.rows.resize(start + rows.size());
    if (rows.empty()) return;
    // The caller reads a few rows of each column next; their cache misses can overlap.
    const std::size_t first_row = (is_backward ? rows.back() : rows.front()).index;
    for (const auto& column : batch.columns) column->prefetch_rows(first_row, rows.size());
    selection.batches.push_back(std::move(batch));
  }

 private:
  struct Condition {
    std::size_t position;
    /// Null for IS NULL.
    const ColumnConstraint* constraint;
  };

  std::vector<Condition> conditions_;
};

/// Removes and returns up to `count` elements from one end of `elements`.
template <typename T>
std::span<T> take_elements(std::span<T>& elements, std::size_t count, bool is_backward) {
  count = std::min(count, elements.size());
  const std::span<T> taken = is_backward ? elements.last(count) : elements.first(count);
  elements = is_backward ? elements.first(elements.size() - count) : elements.subspan(count);
  return taken;
}

/// Appends matching rows, in scan order, until there are `required_count` or no more. Without a
/// limit it reads everything at once; with one, it doubles the amount in each round. Returns false
/// if the lookup is too large.
Task<Result<bool>> collect_rows(const LookupQuery& query, const TableScan& scan,
                                std::size_t required_count, RowSelection& selection,
                                LookupResult& result) {
  const bool is_backward = query.scan_order == ScanOrder::kBackward;
  const RowFilter filter(query, scan);
  std::size_t step = required_count < kNoLimit ? 1 : kMaxPartitionCount * 2;
  std::size_t read_size = 0;
  std::span<const std::size_t> partitions = scan.get_partitions();
  while (!partitions.empty() && selection.rows.size() < required_count) {
    const auto next_partitions = take_elements(partitions, step, is_backward);
    result.partition_count += next_partitions.size();
    if (result.partition_count > kMaxPartitionCount) co_return false;
    CO_ASSIGN_OR_RETURN(const auto all_locations, co_await scan.select_row_groups(next_partitions));
    std::span<const RowGroupLocation> locations = all_locations;
    while (!locations.empty() && selection.rows.size() < required_count) {
      const auto next_locations = take_elements(locations, step, is_backward);
      result.row_group_count += next_locations.size();
      for (const RowGroupLocation& location : next_locations) {
        read_size += location.row_group->extent.size;
      }
      if (result.row_group_count > result.partition_count + kMaxExtraRowGroupCount ||
          read_size > kMaxReadSize) {
        co_return false;
      }
      CO_ASSIGN_OR_RETURN(std::vector<RowBatch> batches,
                          co_await scan.read_matches(next_locations));
      if (is_backward) std::ranges::reverse(batches);
      for (RowBatch& batch : batches) {
        filter.select_rows(std::move(batch), is_backward, selection);
        if (selection.rows.size() > kMaxMatchCount) co_return false;
      }
      if (!locations.empty()) step = std::min(step * 2, kMaxPartitionCount);
    }
    step = std::min(step * 2, kMaxPartitionCount);
  }
  co_return true;
}

}  // namespace

Task<Result<std::optional<LookupResult>>> execute_lookup(const LookupQuery& query,
                                                         ObjectCache& cache,
                                                         std::shared_ptr<const TableVersion> table,
                                                         std::span<const Value> parameters,
                                                         const FormatOptions& options) {
  const std::optional<std::size_t> offset = evaluate_row_count(query.offset, parameters, 0);
  const std::optional<std::size_t> limit = evaluate_row_count(query.limit, parameters, kNoLimit);
  if (!offset || !limit) co_return std::nullopt;
  ScanConstraints constraints;
  for (const Predicate& predicate : query.predicates) {
    if (!add_constraint(constraints, predicate, parameters, options)) co_return std::nullopt;
  }
  TableScan scan(cache, std::move(table), query.scan_columns, std::move(constraints));
  if (scan.can_apply_index_summary()) CO_RETURN_IF_ERROR(co_await scan.apply_index_summary());

  const bool needs_sort = query.scan_order == ScanOrder::kNeedsSort;
  const std::size_t required_count = needs_sort ? kNoLimit : *offset + *limit;
  LookupResult result;
  RowSelection selection;
  CO_ASSIGN_OR_RETURN(const bool is_complete,
                      co_await collect_rows(query, scan, required_count, selection, result));
  if (!is_complete) co_return std::nullopt;
  if (query.is_grouped()) {
    std::optional<RowSelection> groups = aggregate_rows(selection, query.group_columns);
    if (!groups) co_return std::nullopt;
    selection = *std::move(groups);
  }
  if (needs_sort) selection.sort_rows(query.sort_keys);
  selection.keep_range(*offset, *limit);
  if (query.is_grouped()) finalize_aggregates(selection, query.group_columns);
  if (selection.rows.empty()) co_return result;
  result.rows = selection.project(query.output_positions);
  co_return result;
}

}  // namespace fenceline::lookup
