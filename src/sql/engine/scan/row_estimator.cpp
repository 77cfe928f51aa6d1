#include "sql/engine/scan/row_estimator.h"

#include <algorithm>
#include <ranges>

#include "common/allocation_guard.h"
#include "common/exceptions.h"
#include "sql/dialect/sql_exception.h"
#include "sql/engine/scan/eager_task.h"
#include "sql/engine/scan/scan_binding.h"

namespace fenceline {
namespace {

/// Of partitions, and then of their manifests.
constexpr std::size_t kMaxSampleSize = 16;
/// A smaller scan is cheap on either side of a join.
constexpr std::uint64_t kMinRowCount = 4096;
/// Above the wait for quota, and below the timeout of a read.
constexpr Duration kMaxIgnoredFailureTime = std::chrono::seconds(2);

/// Returns evenly spaced `elements`, and multiplies `weight` by their distance.
template <typename T>
std::vector<T> take_sample(std::span<const T> elements, std::uint64_t& weight) {
  const std::size_t stride = 1 + elements.size() / (kMaxSampleSize + 1);
  weight *= stride;
  return elements | std::views::stride(stride) | std::ranges::to<std::vector>();
}

Task<Result<std::uint64_t>> sample_row_count(TableScan& scan) {
  if (scan.can_apply_index()) CO_RETURN_IF_ERROR(co_await scan.apply_index());
  std::uint64_t weight = 1;
  const auto manifests = scan.select_manifests(take_sample(scan.get_partitions(), weight));
  CO_ASSIGN_OR_RETURN(const auto locations,
                      co_await scan.search_manifests(take_sample(std::span(manifests), weight)));
  std::uint64_t row_count = 0;
  for (const RowGroupLocation& location : locations) row_count += location.row_group->row_count;
  co_return std::max<std::uint64_t>(row_count, 1) * weight;
}

/// After a quick failure the estimate is `max_count`, because the scan may not need the same reads.
/// A slow failure ends the statement, which would otherwise wait for the store a second time.
Task<> compute_estimate(TableScan scan, std::uint64_t max_count,
                        std::shared_ptr<RowEstimate> estimate,
                        std::shared_ptr<ProgressSignal> signal) {
  const Deadline deadline = make_deadline(kMaxIgnoredFailureTime);
  const Result<std::uint64_t> row_count = co_await await_without_exceptions(sample_row_count(scan));
  if (!row_count && Clock::now() > deadline) {
    estimate->status =
        make_error(row_count.error().code, "cannot plan the join: {}", row_count.error().message);
  }
  estimate->row_count = std::min(row_count.value_or(max_count), max_count);
  signal->notify_driver();
}

}  // namespace

bool has_selective_constraint(const ScanBinding& scan) {
  const TableDefinition& definition = *scan.source.table->definition;
  std::set<ColumnId> columns = definition.get_indexed_columns();
  columns.erase(definition.partition_column);
  if (!definition.primary_key.empty()) columns.insert(definition.primary_key.front());
  return std::ranges::any_of(scan.constraints.get_all(), [&](const ColumnConstraint& constraint) {
    return constraint.has_only_points && columns.contains(constraint.column);
  });
}

std::uint64_t RowEstimator::estimate_row_count(const ScanBinding& scan,
                                               const ExecutionState& state) {
  const std::uint64_t max_count = scan.count_partition_rows();
  if (state.sources.size() < 2 || !scan.source.table || max_count < kMinRowCount ||
      !has_selective_constraint(scan)) {
    return max_count;
  }
  const UnguardedScope shared_reads;
  auto& estimate = estimates_[scan.table_index];
  if (!estimate) {
    estimate = std::make_shared<RowEstimate>();
    start_eagerly(state.read_executor, compute_estimate(scan.create_scan({}), max_count, estimate,
                                                        state.progress_signal));
  }
  if (estimate->row_count != 0) {
    get_or_throw(estimate->status);
    return estimate->row_count;
  }
  has_provisional_estimate_ = true;
  return max_count;
}

bool RowEstimator::is_reading() const {
  return std::ranges::any_of(estimates_,
                             [](const auto& entry) { return entry.second->row_count == 0; });
}

}  // namespace fenceline
