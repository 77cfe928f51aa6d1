// The execution of an Aggregation.

#include <absl/container/btree_set.h>

#include <algorithm>
#include <ranges>

#include "sql/lookup/execution.h"

namespace fenceline::lookup {
namespace {

using enum Aggregate::Function;

class Accumulator {
 public:
  void add_row(const Aggregate& aggregate, const Row* row, std::int64_t weight,
               Evaluation& evaluation) {
    if (aggregate.filter && !aggregate.filter->evaluate(row, evaluation).is_true()) return;
    if (aggregate.arguments.empty()) return void(count_ += weight);
    const Datum value = aggregate.arguments[0].evaluate(row, evaluation);
    if (value.is_null() || (aggregate.is_distinct && !distinct_values_.insert(value).second))
      return;
    if (aggregate.function == kConcatenation) {
      const Datum separator = aggregate.arguments[1].evaluate(row, evaluation);
      const std::string_view prefix = count_ > 0 && !separator.is_null() ? separator.bytes : "";
      evaluation.count_memory(prefix.size() + value.bytes.size());
      text_.append(prefix).append(value.bytes);
    }
    if (std::exchange(count_, count_ + weight) == 0) {
      value_ = value;
    } else if (aggregate.function == kSum || aggregate.function == kAverage) {
      value_ = add_numbers(value_, value);
    } else if (aggregate.function == kMinimum || aggregate.function == kMaximum) {
      if (!(aggregate.function == kMinimum ? DatumOrder()(value_, value)
                                           : DatumOrder()(value, value_)))
        value_ = value;
    }
  }

  Datum get_result(const Aggregate& aggregate, Evaluation& evaluation) const {
    if (aggregate.function == kCount) return Datum(count_);
    if (count_ > 0 && aggregate.function == kConcatenation) return evaluation.copy_bytes(text_);
    if (count_ == 0 || aggregate.function != kAverage) return value_;
    evaluation.work_count += 256;
    return divide_numbers(value_, Datum(count_));
  }

 private:
  std::int64_t count_ = 0;
  Datum value_;
  std::string text_;
  absl::btree_set<Datum, DatumOrder> distinct_values_;
};

}  // namespace

Task<Status> Execution::run_step(const Aggregation& step, PlanRun& run) {
  using enum Aggregation::Frame;
  const PlanRows rows = std::exchange(run.rows, {});
  SortedRows sorted{rows, step.keys};
  CO_COMPLETE(sort_rows(sorted));
  std::vector<Accumulator> accumulators(step.aggregates.size());
  const auto compute_values = [&](std::span<const Datum> keys) {
    const std::span<Datum> values = allocate<Datum>(keys.size() + accumulators.size());
    auto value = std::ranges::copy(keys, values.begin()).out;
    for (const auto& [accumulator, aggregate] : std::views::zip(accumulators, step.aggregates))
      *value++ = accumulator.get_result(aggregate, *this);
    return values.data();
  };
  const auto append_row = [&](const PlanRow& base, const Datum* values) {
    run.rows.push_back(
        {add_row({.previous = base.row, .source = step.source, .values = values}), base.input});
  };
  // Without a key, an input that has no rows still has a group.
  const bool has_empty_groups = step.frame == kGroups && step.group_key_count == 0;
  const Datum* empty_group = has_empty_groups ? compute_values({}) : nullptr;
  const auto append_empty_groups = [&](std::size_t end) {
    while (has_empty_groups && run.rows.size() < end)
      append_row(run.inputs[run.rows.size()], empty_group);
  };
  CO_COMPLETE(process_all(rows.size(), [&](std::size_t position) {
    const PlanRow& row = rows[sorted.order[position]];
    const auto weight =
        static_cast<std::int64_t>(step.weight ? step.weight->evaluate(row.row, *this).number : 1);
    for (auto&& [accumulator, aggregate] : std::views::zip(accumulators, step.aggregates))
      accumulator.add_row(aggregate, row.row, weight, *this);
    const bool ends_group =
        position + 1 == rows.size() || sorted.starts_group(position + 1, step.group_key_count);
    if (!ends_group && step.frame != kUntilRow &&
        (step.frame != kUntilLastPeer || !sorted.starts_group(position + 1, step.keys.size())))
      return;
    const Datum* values =
        compute_values(sorted.get_keys(sorted.order[position]).first(step.group_key_count));
    append_empty_groups(row.input);
    if (step.frame == kGroups) append_row(run.inputs[row.input], values);
    while (step.frame != kGroups && run.rows.size() <= position)
      append_row(rows[sorted.order[run.rows.size()]], values);
    if (ends_group) std::ranges::fill(accumulators, Accumulator());
  }));
  append_empty_groups(run.inputs.size());
  co_return Status();
}

}  // namespace fenceline::lookup
