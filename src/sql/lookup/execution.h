#pragma once

#include "common/eager_task.h"
#include "log/table_change.h"
#include "sql/lookup/plan.h"

namespace fenceline::lookup {

/// A row, and the index of the input of its plan that it extends.
struct PlanRow {
  const Row* row = nullptr;
  std::uint32_t input = 0;
};

/// Ordered by input.
using PlanRows = std::vector<PlanRow>;

/// One run of the steps of a plan.
struct PlanRun {
  std::span<const PlanRow> inputs;
  PlanRows rows;
  /// The rows that a limited access reads for each input.
  std::size_t read_limit = MatchLimit::kUnlimited;
  /// For each input, whether that access may have further rows. Empty if none has.
  std::vector<bool> has_more_rows;
};

/// The values of some keys for a list of rows, and the indexes of those rows in their order.
struct SortedRows {
  std::span<const Datum> get_keys(std::size_t index) const {
    return values.subspan(index * keys.size(), keys.size());
  }
  /// Compares the inputs of two rows unless `ignores_inputs`, and then their first `key_count`
  /// keys.
  std::weak_ordering compare_rows(std::size_t left, std::size_t right, std::size_t key_count) const;
  /// Whether the row at `position` of `order` differs so from the previous one, or is the first.
  bool starts_group(std::size_t position, std::size_t key_count) const {
    return position == 0 ||
           std::is_neq(compare_rows(order[position - 1], order[position], key_count));
  }

  std::span<const PlanRow> rows;
  std::span<const SortKey> keys;
  /// If true, it also distinguishes equal values that are displayed differently, such as 1 and 1.0.
  bool ignores_inputs = false;
  std::span<Datum> values;
  std::span<std::uint32_t> order;
  /// Whether `rows` were in order already.
  bool was_sorted = true;
};

/// One execution of a plan, on the calling thread, which it yields at the end of each time slice.
/// Its tasks throw `SqlException` to decline, and return the errors of reads and interruptions.
class Execution : public Evaluation {
 public:
  struct AccessStatistics {
    std::size_t partition_count = 0;
    std::size_t row_group_count = 0;
  };

  Execution(const StatementPlan& plan, const StatementContext& statement, ObjectCache& cache)
      : Evaluation(statement), plan_(plan), cache_(cache, statement.interruption.get()) {}

  /// Complete these three in order. The last one sets `result`.
  EagerTask bind_parameters(std::span<const Value> parameters,
                            std::span<const DataType> parameter_types);
  Task<Status> compute_rows() { return run_plan(plan_.root, {&kRootInput, 1}, rows_); }
  EagerTask compute_result(std::span<const ResultColumn> columns);

  /// Returns the lines of EXPLAIN, after `compute_result`.
  RowBatch explain_plan() const;

  /// Empty if there are no rows.
  std::optional<RowBatch> result;
  /// The part of `usage.memory_size` that the result keeps.
  std::size_t result_size = 0;

 private:
  struct Scan;

  static constexpr PlanRow kRootInput{};
  /// About 30 microseconds of `work_count`.
  static constexpr std::size_t kWorkPerClockRead = 4096;

  Result<const TableEntry*> resolve_entry(const TableDependency& table) const;
  /// Appends the remaining elements of `tables_`.
  Task<Status> load_tables();
  Task<Status> evaluate_outputs(std::span<const ResultColumn> columns);
  /// Returns false unless `output` is a stored column, of which few values are copied to `column`.
  bool try_copy_stored(const Expression& output, const DataType& type, ColumnVector& column);

  void explain_steps(const Plan& plan, std::size_t indent, ColumnVector& lines) const;

  Task<Status> run_plan(const Plan& plan, std::span<const PlanRow> inputs, PlanRows& output);
  Task<Status> run_step(const TableAccess& step, PlanRun& run);
  Task<Status> run_step(const Filter& step, PlanRun& run);
  Task<Status> run_step(const Branches& step, PlanRun& run);
  Task<Status> run_step(const Subquery& step, PlanRun& run);
  Task<Status> run_step(const Unnest& step, PlanRun& run);
  Task<Status> run_step(const Aggregation& step, PlanRun& run);
  Task<Status> run_step(const Sort& step, PlanRun& run);
  Task<Status> run_step(const Step& step, PlanRun& run);

  void build_constraints(const TableAccess& access, Scan& scan);
  /// Sets `table`, which must outlive the read.
  EagerTask start_scan(const TableAccess& access, std::size_t read_limit, Scan& scan,
                       std::optional<TableScan>& table);
  Task<Status> read_scan(const TableAccess& access, std::size_t read_limit, bool may_yield,
                         Scan& scan);
  const Row* choose_row(const Subquery& step, const Row* row,
                        std::span<const Datum* const> results);
  /// The sort is stable.
  EagerTask sort_rows(SortedRows& sorted);
  Task<Status> sort_order(SortedRows& sorted);
  std::size_t evaluate_count(const std::optional<Expression>& count, std::size_t default_count);
  /// Counts rows that a step creates, and declines if they are too many.
  void count_rows(std::size_t count) {
    usage.row_count += count;
    decline_unless(!usage.exceeds_limits());
  }

  /// Calls `process(index)` for each index below `count`, and reserves what that allocates.
  template <typename Function>
  EagerTask process_all(std::size_t count, Function process) {
    for (std::size_t index = 0; index < count; ++index) {
      process(index);
      if (++work_count >= kWorkPerClockRead) [[unlikely]]
        return process_in_slices(index + 1, count, std::move(process));
    }
    return usage.reserve_memory(0);
  }
  Task<Status> process_in_slices(std::size_t first, std::size_t end,
                                 absl::AnyInvocable<void(std::size_t)> process);

  const StatementPlan& plan_;
  CacheReader cache_;
  /// By index in `StatementPlan::tables`.
  absl::InlinedVector<std::shared_ptr<const TableVersion>, 2> tables_;
  absl::InlinedVector<AccessStatistics, 2> statistics_;
  /// Keeps the columns of stored rows.
  std::vector<std::vector<RowBatch>> batches_;
  PlanRows rows_;
};

}  // namespace fenceline::lookup
