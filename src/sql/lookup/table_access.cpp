// The execution of a TableAccess.

#include <algorithm>
#include <ranges>

#include "common/concurrency.h"
#include "common/time_slice.h"
#include "schema/datetime_text.h"
#include "sql/lookup/execution.h"

namespace fenceline::lookup {
namespace {

constexpr std::size_t kMaxConcurrentScans = 32;
constexpr std::size_t kScansPerClockRead = 8;
constexpr std::size_t kMaxScanCount = 1024;
/// The most values for which a scan uses an index.
constexpr std::size_t kMaxJoinValueCount = 64;

using Values = absl::InlinedVector<Value, 1>;

/// Returns a date that bounds strictly all those whose midnight, in any time zone, has `comparison`
/// with `timestamp`.
Value compute_date_bound(const Datum& timestamp, Comparison comparison) {
  const auto microseconds = static_cast<std::int64_t>(timestamp.number);
  decline_unless(std::abs(microseconds) != kInfiniteTimestamp);
  return divide_rounding(microseconds, kMicrosecondsPerDay, RoundingMode::kFloor) +
         (comparison >= Comparison::kGreater ? -1 : 2);
}

void add_row_comparison(ScanConstraints& constraints, const KeyCondition& condition,
                        std::span<const Datum> operands, const TableDefinition& table) {
  auto column = std::ranges::find(table.primary_key, condition.column->id);
  Values values;
  for (const Datum& operand : operands | std::views::take_while(std::not_fn(&Datum::is_null)))
    values.push_back(to_value(operand, table.get_column(*column++).type));
  // No row whose comparison reaches a NULL field matches, so the earlier fields bound the rest.
  if (values.empty()) return constraints.add_value_list(condition.column->id, {});
  constraints.add_row_comparison(condition.column->id, condition.comparison, values);
}

void add_constraint(ScanConstraints& constraints, const KeyCondition& condition,
                    std::span<const Datum> operands) {
  Values values;
  for (const Datum& operand : operands) {
    for (const Datum& element :
         operand.kind == Datum::Kind::kArray ? operand.elements : std::span(&operand, 1)) {
      if (element.is_null()) continue;
      values.push_back(condition.has_timestamps ? compute_date_bound(element, condition.comparison)
                                                : to_value(element, condition.column->type));
    }
  }
  if (values.empty() || (values.size() > 1 && condition.comparison == Comparison::kEqual))
    return constraints.add_value_list(condition.column->id, values);
  const auto precedes = [&](const Value& left, const Value& right) {
    return std::is_lt(condition.comparison >= Comparison::kGreater ? compare_values(left, right)
                                                                   : compare_values(right, left));
  };
  constraints.add_comparison(condition.column->id, condition.comparison,
                             *std::ranges::min_element(values, precedes));
}

}  // namespace

/// Reads the matches of the rows whose variables are equal, except for that of the join condition.
struct Execution::Scan {
  const Row* first_row = nullptr;
  /// Distinct.
  absl::InlinedVector<Datum, 1> join_values;
  ScanConstraints constraints;
  LookupRows matches;
  /// That of the batches of `matches`, without weights.
  std::size_t column_count = 0;
  /// Whether `matches` are in the order of the join column.
  bool is_sorted = false;
};

Task<Status> Execution::read_scan(const TableAccess& access, std::size_t read_limit, bool may_yield,
                                  Scan& scan) {
  if (may_yield && is_time_slice_over()) co_await yield_time_slice();
  std::optional<TableScan> table;
  CO_COMPLETE(start_scan(access, read_limit, scan, table));
  co_return Status();
}

EagerTask Execution::start_scan(const TableAccess& access, std::size_t read_limit, Scan& scan,
                                std::optional<TableScan>& table) {
  if (usage.exceeds_limits()) return {};
  table.emplace(cache_, tables_[access.table_index], plan_.scan_columns[access.source],
                std::move(scan.constraints));
  const MatchLimit limit{access.is_limited ? read_limit : MatchLimit::kUnlimited,
                         access.is_backward};
  if (std::vector<TotalRole> roles = access.total_roles; !roles.empty()) {
    // In a zone that has skipped a day, the midnight of a date can lie in the next month.
    if (context.settings->format_options.time_zone != absl::UTCTimeZone())
      std::ranges::replace(roles, TotalRole::kMonth, TotalRole::kKey);
    table->apply_totals(std::move(roles));
  }
  scan.column_count = table->get_columns().size();
  return read_lookup_rows(*table, limit, access.order, usage, scan.matches);
}

Task<Status> Execution::run_step(const TableAccess& step, PlanRun& run) {
  if (run.rows.empty()) co_return Status();
  const PlanRows outer = std::exchange(run.rows, {});
  SortedRows sorted{outer, step.variables, true};
  absl::InlinedVector<Scan, 1> scans;
  absl::InlinedVector<std::uint32_t, 8> scan_indexes(outer.size());
  if (step.variables.empty())
    scans.emplace_back();
  else
    CO_COMPLETE(sort_rows(sorted));
  for (std::size_t position = 0; position < sorted.order.size(); ++position) {
    const std::size_t index = sorted.order[position];
    if (sorted.starts_group(position, step.variables.size())) {
      if (!step.join_condition || sorted.starts_group(position, step.variables.size() - 1) ||
          scans.back().join_values.size() == kMaxJoinValueCount)
        scans.emplace_back(outer[index].row);
      scans.back().join_values.push_back(sorted.get_keys(index).back());
      decline_unless(scans.size() <= kMaxScanCount);
    }
    scan_indexes[index] = static_cast<std::uint32_t>(scans.size() - 1);
  }
  CO_COMPLETE(
      process_all(scans.size(), [&](std::size_t index) { build_constraints(step, scans[index]); }));

  AccessStatistics& counts = statistics_[step.table_index];
  const AccessStatistics before{usage.partition_count, usage.row_group_count};
  if (scans.size() == 1) {
    std::optional<TableScan> table;
    CO_COMPLETE(start_scan(step, run.read_limit, scans.front(), table));
  } else {
    const auto read = [&](std::size_t index) {
      return read_scan(step, run.read_limit, index % kScansPerClockRead == kScansPerClockRead - 1,
                       scans[index]);
    };
    CO_RETURN_IF_ERROR(co_await run_concurrently(scans.size(), kMaxConcurrentScans, read));
  }
  for (Scan& scan : std::span(scans).first(step.total_roles.empty() ? 0 : scans.size())) {
    for (RowBatch& batch : scan.matches.batches) {
      batch.columns.resize(scan.column_count + 1);
      std::swap(batch.columns[step.total_roles.size()], batch.columns.back());
    }
  }
  counts.partition_count += usage.partition_count - before.partition_count;
  counts.row_group_count += usage.row_group_count - before.row_group_count;
  count_rows(0);

  const auto make_row = [&](const Scan& scan, LookupRows::Row match, const Row* previous) {
    return Row{previous, step.source, match.index,
               scan.matches.batches[match.batch_index].columns.data()};
  };
  CO_COMPLETE(process_all(outer.size(), [&](std::size_t index) {
    Scan& scan = scans[scan_indexes[index]];
    std::span<LookupRows::Row> matches = scan.matches.rows;
    if (scan.join_values.size() > 1) {
      const auto get_join_value = [&](LookupRows::Row match) {
        const Row row = make_row(scan, match, nullptr);
        return step.join_column.evaluate(&row, *this);
      };
      if (!std::exchange(scan.is_sorted, true))
        std::ranges::stable_sort(matches, DatumOrder(), get_join_value);
      const Datum& value = sorted.get_keys(index).back();
      matches =
          value.is_null()
              ? matches.first(0)
              : std::span(std::ranges::equal_range(matches, value, DatumOrder(), get_join_value));
    }
    if (step.is_limited && matches.size() >= run.read_limit) {
      run.has_more_rows.resize(run.inputs.size());
      run.has_more_rows[outer[index].input] = true;
    }
    decline_unless(run.rows.size() + matches.size() <= LookupUsage::kMaxRowCount);
    work_count += matches.size();
    if (index == 0) run.rows.reserve(std::max(matches.size(), outer.size()));
    for (auto&& [row, match] : std::views::zip(allocate<Row>(matches.size()), matches))
      run.rows.push_back(
          {std::construct_at(&row, make_row(scan, match, outer[index].row)), outer[index].input});
  }));
  for (Scan& scan : scans) batches_.push_back(std::move(scan.matches.batches));
  co_return Status();
}

void Execution::build_constraints(const TableAccess& access, Scan& scan) {
  for (const auto& [index, condition] : std::views::enumerate(access.conditions)) {
    absl::InlinedVector<Datum, 4> operands;
    if (access.join_condition == static_cast<std::size_t>(index)) {
      operands.assign(scan.join_values.begin(), scan.join_values.end());
    } else {
      for (const Expression& operand : condition.operands)
        operands.push_back(operand.evaluate(scan.first_row, *this));
    }
    if (condition.is_row)
      add_row_comparison(scan.constraints, condition, operands,
                         *tables_[access.table_index]->definition);
    else
      add_constraint(scan.constraints, condition, operands);
    const std::size_t range_count = scan.constraints.find(condition.column->id)->ranges.size();
    work_count += range_count * 16;
    count_memory(range_count * sizeof(KeyRange));
  }
}

}  // namespace fenceline::lookup
