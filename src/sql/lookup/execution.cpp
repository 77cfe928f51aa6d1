#include "sql/lookup/execution.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "catalog/catalog_snapshot.h"
#include "common/time_slice.h"
#include "sql/query/name_resolution.h"

namespace fenceline::lookup {
namespace {

/// The rows that are sorted at once, before such runs are merged.
constexpr std::size_t kSortRunSize = 1024;
/// If a limited access has read too few rows, the plan runs again with this many times more.
constexpr std::size_t kReadLimitGrowth = 4;
/// These two bound the copy of a column, which cannot yield.
constexpr std::size_t kMaxCopiedRowCount = 1024;
constexpr std::size_t kMaxCopiedSize = 64 << 10;

/// Returns `rows` as the inputs of a nested plan.
PlanRows make_inputs(std::span<const PlanRow> rows) {
  PlanRows inputs(rows.begin(), rows.end());
  for (std::uint32_t index = 0; index < inputs.size(); ++index) inputs[index].input = index;
  return inputs;
}

std::span<const PlanRow> find_rows(const PlanRows& rows, std::size_t input) {
  return std::ranges::equal_range(rows, input, {}, &PlanRow::input);
}

/// Returns the stored columns of `outputs` without a copy, if `rows` are consecutive in one batch.
std::optional<RowBatch> share_columns(std::span<const Expression> outputs,
                                      std::span<const ResultColumn> columns, const PlanRows& rows) {
  const Row* first =
      outputs.empty() ? nullptr : find_source(rows.front().row, outputs.front().source);
  if (first == nullptr) return std::nullopt;
  RowBatch batch{.offset = first->index};
  batch.columns.reserve(outputs.size());
  for (const auto& [output, column] : std::views::zip(outputs, columns)) {
    if (!output.is_stored || output.source != first->source ||
        first->columns[output.position]->physical_type != column.type.get_physical_type())
      return std::nullopt;
    batch.columns.push_back(first->columns[output.position]);
  }
  for (const PlanRow& entry : rows) {
    const Row* row = find_source(entry.row, first->source);
    if (row == nullptr || row->columns != first->columns ||
        row->index != batch.offset + batch.row_count++)
      return std::nullopt;
  }
  return batch;
}

}  // namespace

std::weak_ordering SortedRows::compare_rows(std::size_t left, std::size_t right,
                                            std::size_t key_count) const {
  if (!ignores_inputs && rows[left].input != rows[right].input)
    return rows[left].input <=> rows[right].input;
  for (std::size_t index = 0; index < key_count; ++index) {
    const Datum& first = values[left * keys.size() + index];
    const Datum& second = values[right * keys.size() + index];
    if (first.is_null() && second.is_null()) continue;
    if (first.is_null() || second.is_null())
      return first.is_null() == keys[index].has_nulls_first ? std::weak_ordering::less
                                                            : std::weak_ordering::greater;
    std::weak_ordering result = compare_datums(first, second);
    if (std::is_eq(result) && ignores_inputs)
      result = first.kind == Datum::Kind::kFloat
                   ? std::signbit(first.real) <=> std::signbit(second.real)
                   : first.scale <=> second.scale;
    if (std::is_neq(result)) return keys[index].is_descending ? 0 <=> result : result;
  }
  return std::weak_ordering::equivalent;
}

Task<Status> Execution::process_in_slices(std::size_t first, std::size_t end,
                                          absl::AnyInvocable<void(std::size_t)> process) {
  for (std::size_t index = first; index < end || work_count >= kWorkPerClockRead;) {
    CO_RETURN_IF_ERROR(usage.reserve_memory(0));
    if (is_time_slice_over()) {
      co_await yield_time_slice();
      CO_RETURN_IF_ERROR(context.check_interrupts());
    }
    for (work_count = 0; index < end && work_count < kWorkPerClockRead; ++work_count)
      process(index++);
  }
  co_return usage.reserve_memory(0);
}

EagerTask Execution::sort_rows(SortedRows& sorted) {
  sorted.values = allocate<Datum>(sorted.rows.size() * sorted.keys.size());
  sorted.order = allocate<std::uint32_t>(sorted.rows.size());
  const auto evaluate_keys = [this, &sorted](std::size_t index) {
    const std::size_t key_count = sorted.keys.size();
    for (std::size_t key = 0; key < key_count; ++key)
      sorted.values[index * key_count + key] =
          sorted.keys[key].expression.evaluate(sorted.rows[index].row, *this);
    sorted.order[index] = static_cast<std::uint32_t>(index);
    sorted.was_sorted =
        sorted.was_sorted &&
        (index == 0 || std::is_gteq(sorted.compare_rows(index, index - 1, key_count)));
  };
  return process_all(sorted.rows.size(), evaluate_keys).continue_with([this, &sorted] {
    return sorted.was_sorted ? EagerTask() : sort_order(sorted);
  });
}

Task<Status> Execution::sort_order(SortedRows& sorted) {
  const std::size_t row_count = sorted.rows.size();
  const auto precedes = [&](std::size_t left, std::size_t right) {
    ++work_count;
    return std::is_lt(sorted.compare_rows(left, right, sorted.keys.size()));
  };
  const auto get_position = [&](std::size_t index) {
    return sorted.order.data() + std::min(index, row_count);
  };
  for (std::size_t size = kSortRunSize;; size *= 2) {
    CO_COMPLETE(process_all((row_count + size - 1) / size, [&](std::size_t run) {
      std::uint32_t* const first = get_position(run * size);
      if (size == kSortRunSize)
        return std::stable_sort(first, get_position((run + 1) * size), precedes);
      std::inplace_merge(first, get_position(run * size + size / 2), get_position((run + 1) * size),
                         precedes);
    }));
    if (size >= row_count) co_return Status();
  }
}

Task<Status> Execution::run_step(const Step& step, PlanRun& run) {
  return std::visit([&](const auto& held) { return run_step(held, run); }, step);
}

Task<Status> Execution::run_step(const Filter& step, PlanRun& run) {
  std::size_t kept_count = 0;
  CO_COMPLETE(process_all(run.rows.size(), [&](std::size_t index) {
    if (step.condition.evaluate(run.rows[index].row, *this).is_true())
      run.rows[kept_count++] = run.rows[index];
  }));
  run.rows.resize(kept_count);
  co_return Status();
}

Task<Status> Execution::run_step(const Branches& step, PlanRun& run) {
  const PlanRows outer = std::exchange(run.rows, {});
  const PlanRows inputs = make_inputs(outer);
  std::vector<PlanRows> results(step.plans.size());
  for (auto&& [plan, rows] : std::views::zip(step.plans, results))
    CO_RETURN_IF_ERROR(co_await run_plan(plan, inputs, rows));
  CO_COMPLETE(process_all(outer.size(), [&](std::size_t input) {
    const std::size_t start = run.rows.size();
    for (const PlanRows& rows : results) {
      for (const PlanRow& match : find_rows(rows, input))
        run.rows.push_back({match.row, outer[input].input});
    }
    if (step.is_outer && run.rows.size() == start) run.rows.push_back(outer[input]);
  }));
  co_return Status();
}

const Row* Execution::choose_row(const Subquery& step, const Row* row,
                                 std::span<const Datum* const> results) {
  if (results.empty()) return row;
  Row chosen{.previous = row, .source = step.source, .values = results.front()};
  decline_unless(step.kind != Subquery::Kind::kScalar || results.size() == 1);
  for (const Datum* values : step.kind == Subquery::Kind::kScalar ? results.first(0) : results) {
    const Row candidate{.previous = row, .source = step.source, .values = values};
    const Datum outcome = step.test.evaluate(&candidate, *this);
    if (outcome.is_null())
      chosen = candidate;
    else if (outcome.is_true() == (step.kind == Subquery::Kind::kAny))
      return add_row(candidate);
  }
  // The general engine hashes a large result.
  count_rows(results.size() / 16);
  return add_row(chosen);
}

Task<Status> Execution::run_step(const Subquery& step, PlanRun& run) {
  const PlanRows outer = std::exchange(run.rows, {});
  SortedRows sorted{outer, step.variables, true};
  CO_COMPLETE(sort_rows(sorted));
  PlanRows inputs;
  const std::span input_indexes = allocate<std::size_t>(outer.size());
  for (std::size_t position = 0; position < outer.size(); ++position) {
    if (sorted.starts_group(position, step.variables.size()))
      inputs.push_back(
          {outer[sorted.order[position]].row, static_cast<std::uint32_t>(inputs.size())});
    input_indexes[sorted.order[position]] = inputs.size() - 1;
  }
  std::vector<absl::InlinedVector<const Datum*, 2>> results(inputs.size());
  for (const Plan& plan : step.plans) {
    PlanRows rows;
    CO_RETURN_IF_ERROR(co_await run_plan(plan, inputs, rows));
    CO_COMPLETE(process_all(rows.size(), [&](std::size_t index) {
      const std::span<Datum> values = allocate<Datum>(plan.outputs.size());
      for (auto&& [value, output] : std::views::zip(values, plan.outputs))
        value = output.evaluate(rows[index].row, *this);
      results[rows[index].input].push_back(values.data());
    }));
  }
  CO_COMPLETE(process_all(outer.size(), [&](std::size_t index) {
    const auto& [row, input] = outer[index];
    const std::span<const Datum* const> matches = results[input_indexes[index]];
    if (step.kind != Subquery::Kind::kJoin)
      return run.rows.push_back({choose_row(step, row, matches), input});
    count_rows(matches.size());
    for (const Datum* values : matches)
      run.rows.push_back(
          {add_row({.previous = row, .source = step.source, .values = values}), input});
  }));
  co_return Status();
}

Task<Status> Execution::run_step(const Unnest& step, PlanRun& run) {
  const PlanRows outer = std::exchange(run.rows, {});
  CO_COMPLETE(process_all(outer.size(), [&](std::size_t index) {
    const Datum array = step.array.evaluate(outer[index].row, *this);
    if (array.is_null()) return;
    count_rows(array.elements.size());
    for (const auto& [ordinal, element] : std::views::enumerate(array.elements)) {
      const std::span<Datum> values = allocate<Datum>(2);
      std::ranges::copy(std::array{element, Datum(ordinal + 1)}, values.begin());
      run.rows.push_back(
          {add_row({.previous = outer[index].row, .source = step.source, .values = values.data()}),
           outer[index].input});
    }
  }));
  co_return Status();
}

Task<Status> Execution::run_step(const Sort& step, PlanRun& run) {
  const PlanRows rows = std::exchange(run.rows, {});
  SortedRows sorted{rows, step.keys};
  CO_COMPLETE(sort_rows(sorted));
  std::span<std::uint32_t> order = sorted.order;
  if (step.removes_duplicates) {
    const auto is_duplicate = [&](std::size_t left, std::size_t right) {
      return std::is_eq(sorted.compare_rows(left, right, step.keys.size()));
    };
    order = order.first(order.size() - std::ranges::unique(order, is_duplicate).size());
    std::ranges::sort(order);
  }
  run.rows.reserve(order.size());
  for (const std::uint32_t index : order) {
    // A row that the access has not read may precede those that tie with its last one.
    if (step.ordered_key_count > 0 && !run.has_more_rows.empty() &&
        run.has_more_rows[rows[index].input]) {
      const auto last =
          static_cast<std::size_t>(&find_rows(rows, rows[index].input).back() - rows.data());
      if (std::is_eq(sorted.compare_rows(index, last, step.ordered_key_count))) continue;
    }
    run.rows.push_back(rows[index]);
  }
  co_return Status();
}

std::size_t Execution::evaluate_count(const std::optional<Expression>& count,
                                      std::size_t default_count) {
  const Datum value = count ? count->evaluate(nullptr, *this) : Datum();
  decline_unless(value.number >= 0);
  return value.is_null() ? default_count : static_cast<std::size_t>(value.number);
}

Task<Status> Execution::run_plan(const Plan& plan, std::span<const PlanRow> inputs,
                                 PlanRows& output) {
  const std::size_t offset = evaluate_count(plan.offset, 0);
  const std::size_t limit = evaluate_count(plan.limit, std::numeric_limits<std::int64_t>::max());
  if (inputs.empty() || limit == 0) co_return Status();
  PlanRun run{inputs};
  if (plan.read_factor > 0 && offset + limit <= LookupUsage::kMaxRowCount)
    run.read_limit = (offset + limit) * plan.read_factor;
  const auto needs_more_rows = [&](const PlanRow& input) {
    return run.has_more_rows[input.input] &&
           find_rows(run.rows, input.input).size() < offset + limit;
  };
  while (true) {
    run.rows.assign(inputs.begin(), inputs.end());
    for (const Step& step : plan.steps) CO_RETURN_IF_ERROR(co_await run_step(step, run));
    if (run.has_more_rows.empty() || std::ranges::none_of(inputs, needs_more_rows)) break;
    run.has_more_rows.clear();
    run.read_limit *= kReadLimitGrowth;
  }
  if (plan.offset || plan.limit) {
    std::size_t ordinal = 0;
    std::uint32_t input = 0;
    std::erase_if(run.rows, [&](const PlanRow& row) {
      ordinal = std::exchange(input, row.input) == row.input ? ordinal + 1 : 1;
      return ordinal <= offset || ordinal > offset + limit;
    });
  }
  for (const Step& step : plan.output_steps) CO_RETURN_IF_ERROR(co_await run_step(step, run));
  output = std::move(run.rows);
  co_return Status();
}

Result<const TableEntry*> Execution::resolve_entry(const TableDependency& table) const {
  // The name resolves to this ID for as long as the plan is started; see `QueryPlan`.
  if (!context.transaction && !context.past_tables) {
    if (const TableEntry* entry = context.snapshot->find_table(table.id)) return entry;
  }
  return resolve_table(context, table.name);
}

Task<Status> Execution::load_tables() {
  while (tables_.size() < plan_.tables.size()) {
    CO_ASSIGN_OR_RETURN(const TableEntry* entry, resolve_entry(plan_.tables[tables_.size()]));
    CO_ASSIGN_OR_RETURN(auto version, co_await load_version(context, *entry));
    tables_.push_back(std::move(version));
  }
  co_return Status();
}

EagerTask Execution::bind_parameters(std::span<const Value> parameters,
                                     std::span<const DataType> parameter_types) {
  for (const TableDependency& table : plan_.tables) {
    ASSIGN_OR_RETURN(const TableEntry* entry, resolve_entry(table));
    auto version = find_loaded_version(context, *entry);
    if (!version) break;
    tables_.push_back(std::move(version));
  }
  statistics_.resize(plan_.tables.size());
  constants = allocate<Datum>(parameters.size() + plan_.constants.size());
  Datum* constant = constants.data();
  for (const auto& [value, type] : std::views::zip(parameters, parameter_types))
    *constant++ = type.is_array ? copy_value(value, type) : to_datum(value, type);
  const auto evaluate_constant = [this, constant](std::size_t index) {
    constant[index] = plan_.constants[index].evaluate(nullptr, *this);
  };
  return process_all(plan_.constants.size(), evaluate_constant).continue_with([this] {
    return tables_.size() < plan_.tables.size() ? load_tables() : EagerTask();
  });
}

EagerTask Execution::compute_result(std::span<const ResultColumn> columns) {
  if (rows_.empty()) return {};
  result = share_columns(plan_.root.outputs, columns, rows_);
  return result ? EagerTask() : evaluate_outputs(columns);
}

bool Execution::try_copy_stored(const Expression& output, const DataType& type,
                                ColumnVector& column) {
  if (!output.is_stored || output.scale != type.scale || rows_.size() > kMaxCopiedRowCount ||
      work_count >= kWorkPerClockRead)
    return false;
  std::size_t byte_count = 0;
  for (const PlanRow& entry : rows_) {
    const Row* row = find_source(entry.row, output.source);
    if (row == nullptr) return false;
    const ColumnVector& source = *row->columns[output.position];
    if (source.physical_type != column.physical_type) return false;
    if (source.physical_type == PhysicalType::kBytes)
      byte_count += source.get_bytes(row->index).size();
  }
  if (byte_count > kMaxCopiedSize) return false;
  work_count += rows_.size() + byte_count / 64;
  count_memory(byte_count + rows_.size() * sizeof(Int128));
  column.bytes.reserve(byte_count);
  for (const PlanRow& entry : rows_) {
    const Row& row = *find_source(entry.row, output.source);
    const ColumnVector& source = *row.columns[output.position];
    if (source.is_null(row.index)) {
      column.append_null();
    } else if (source.physical_type == PhysicalType::kInteger) {
      column.integers.push_back(source.integers[row.index]);
    } else if (source.physical_type == PhysicalType::kBytes) {
      column.append_bytes(source.get_bytes(row.index));
    } else {
      column.append_range(source, row.index, 1);
    }
  }
  return true;
}

Task<Status> Execution::evaluate_outputs(std::span<const ResultColumn> columns) {
  const PlanRows& rows = rows_;
  const std::size_t input_size = usage.memory_size;
  RowBatch batch{.row_count = rows.size()};
  batch.columns.reserve(columns.size());
  for (const auto& [output, description] : std::views::zip(plan_.root.outputs, columns)) {
    const auto column = std::make_shared<ColumnVector>(description.type.get_physical_type());
    batch.columns.push_back(column);
    column->reserve(rows.size());
    if (try_copy_stored(output, description.type, *column)) continue;
    CO_COMPLETE(process_all(rows.size(), [&](std::size_t index) {
      const Datum value = output.evaluate(rows[index].row, *this);
      const std::size_t byte_count = value.kind == Datum::Kind::kBytes ? value.bytes.size() : 0;
      // The general path streams a large result.
      decline_unless(column->bytes.size() + byte_count <= LookupUsage::kMaxReadSize);
      work_count += byte_count / 64;
      count_memory(byte_count + sizeof(Int128));
      append_datum(*column, value, description.type);
    }));
  }
  result_size = usage.memory_size - input_size;
  result = std::move(batch);
  co_return Status();
}

}  // namespace fenceline::lookup
