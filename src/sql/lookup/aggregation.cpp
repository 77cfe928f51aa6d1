#include "sql/lookup/aggregation.h"

#include <absl/time/civil_time.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "schema/datetime_text.h"
#include "schema/number_text.h"

namespace fenceline::lookup {
namespace {

using Row = RowSelection::Row;

bool is_numeric_aggregate(const Expression& column) {
  return is_aggregate(column.function) && column.type.id == TypeId::kNumeric;
}

/// date_trunc('month', ...) in UTC. Remembers the last month, which most rows share.
class MonthTruncator {
 public:
  explicit MonthTruncator(const Expression& expression)
      : is_input_date_(expression.input_type.id == TypeId::kDate),
        is_result_date_(expression.type.id == TypeId::kDate) {}

  /// Returns nothing for infinity, and for a month outside the range of timestamps.
  std::optional<std::int64_t> truncate_value(std::int64_t value) {
    const std::int64_t day =
        is_input_date_ ? value
                       : value / kMicrosecondsPerDay - (value % kMicrosecondsPerDay < 0 ? 1 : 0);
    if (day < first_day_ || day >= end_day_) {
      constexpr absl::CivilDay kEpoch(1970, 1, 1);
      const absl::CivilMonth month(kEpoch + day);
      first_day_ = absl::CivilDay(month) - kEpoch;
      end_day_ = absl::CivilDay(month + 1) - kEpoch;
    }
    if (first_day_ < kMinimumDate || end_day_ >= kTimestampLimit / kMicrosecondsPerDay) {
      return std::nullopt;
    }
    return is_result_date_ ? first_day_ : first_day_ * kMicrosecondsPerDay;
  }

 private:
  bool is_input_date_;
  bool is_result_date_;
  std::int64_t first_day_ = 0;
  std::int64_t end_day_ = 0;
};

/// Returns the value of the grouping `key` for each row of `input`.
std::optional<std::shared_ptr<const ColumnVector>> evaluate_key(const RowSelection& input,
                                                                const Expression& key) {
  auto values = std::make_shared<ColumnVector>(key.type.get_physical_type());
  values->reserve(input.rows.size());
  MonthTruncator truncator(key);
  for (const Row row : input.rows) {
    const ColumnVector& column = input.get_column(row, key.position);
    if (key.function == Function::kNone || column.is_null(row.index)) {
      values->append_range(column, row.index, 1);
      continue;
    }
    const std::optional<std::int64_t> month = truncator.truncate_value(column.integers[row.index]);
    if (!month) return std::nullopt;
    values->integers.push_back(*month);
  }
  return values;
}

RowSelection select_all_rows(RowBatch batch) {
  RowSelection selection;
  selection.rows.resize(batch.row_count);
  for (std::uint32_t row = 0; row < batch.row_count; ++row) selection.rows[row] = {0, row};
  selection.batches.push_back(std::move(batch));
  return selection;
}

Int128 get_number(const ColumnVector& column, std::size_t row) {
  return column.physical_type == PhysicalType::kInteger ? column.integers[row]
                                                        : column.wide_integers[row];
}

/// Appends the aggregate of `group`, whose rows are indexes in `input.rows`. Returns false on
/// overflow.
bool append_aggregate(ColumnVector& result, const Expression& aggregate, const RowSelection& input,
                      std::span<const Row> group) {
  if (aggregate.function == Function::kCountRows) {
    result.integers.push_back(std::ssize(group));
    return true;
  }
  std::int64_t value_count = 0;
  Int128 sum = 0;
  const ColumnVector* extreme_column = nullptr;
  std::size_t extreme_row = 0;
  for (const Row member : group) {
    const Row row = input.rows[member.index];
    const ColumnVector& column = input.get_column(row, aggregate.position);
    if (column.is_null(row.index)) continue;
    ++value_count;
    if (aggregate.function == Function::kSum) {
      if (__builtin_add_overflow(sum, get_number(column, row.index), &sum)) return false;
    } else if (aggregate.function != Function::kCount &&
               (extreme_column == nullptr ||
                std::is_lt(compare_cells(column, row.index, *extreme_column, extreme_row)) ==
                    (aggregate.function == Function::kMinimum))) {
      extreme_column = &column;
      extreme_row = row.index;
    }
  }
  if (aggregate.function == Function::kCount) {
    result.integers.push_back(value_count);
  } else if (value_count == 0) {
    result.append_null();
  } else if (is_numeric_aggregate(aggregate)) {
    result.wide_integers.push_back(extreme_column ? get_number(*extreme_column, extreme_row) : sum);
  } else if (extreme_column != nullptr) {
    result.append_range(*extreme_column, extreme_row, 1);
  } else {
    result.integers.push_back(static_cast<std::int64_t>(sum));
  }
  return true;
}

/// Sorts `keys`, and returns the runs of equal rows. Without a key, all rows form one group.
std::vector<std::span<const Row>> divide_into_groups(RowSelection& keys) {
  const auto& columns = keys.batches.front().columns;
  if (columns.empty()) return {keys.rows};
  const auto are_equal = [&](Row left, Row right) {
    return std::ranges::all_of(columns, [&](const auto& column) {
      return column->is_null(left.index) == column->is_null(right.index) &&
             std::is_eq(compare_cells(*column, left.index, *column, right.index));
    });
  };
  std::vector<SortKey> sort_keys(columns.size());
  for (std::size_t index = 0; index < columns.size(); ++index) sort_keys[index].position = index;
  keys.sort_rows(sort_keys);
  std::vector<std::span<const Row>> groups;
  for (const auto group : keys.rows | std::views::chunk_by(are_equal)) groups.emplace_back(group);
  return groups;
}

}  // namespace

std::optional<RowSelection> aggregate_rows(const RowSelection& input,
                                           std::span<const Expression> columns) {
  RowBatch key_values{.row_count = input.rows.size()};
  for (const Expression& column : columns) {
    if (is_aggregate(column.function)) break;
    auto values = evaluate_key(input, column);
    if (!values) return std::nullopt;
    key_values.columns.push_back(*std::move(values));
  }
  RowSelection keys = select_all_rows(std::move(key_values));
  const std::vector<std::span<const Row>> groups = divide_into_groups(keys);

  RowBatch result{.row_count = groups.size()};
  for (const Expression& column : columns) {
    auto values = std::make_shared<ColumnVector>(is_numeric_aggregate(column)
                                                     ? PhysicalType::kWideInteger
                                                     : column.type.get_physical_type());
    values->reserve(groups.size());
    for (const std::span<const Row> group : groups) {
      if (!is_aggregate(column.function)) {
        values->append_range(keys.get_column(group[0], result.columns.size()), group[0].index, 1);
      } else if (!append_aggregate(*values, column, input, group)) {
        return std::nullopt;
      }
    }
    result.columns.push_back(std::move(values));
  }
  return select_all_rows(std::move(result));
}

std::shared_ptr<const ColumnVector> convert_to_unconstrained(const ColumnVector& decimals,
                                                             int scale) {
  auto texts = std::make_shared<ColumnVector>(PhysicalType::kBytes);
  texts->reserve(decimals.size());
  for (std::size_t row = 0; row < decimals.size(); ++row) {
    if (decimals.is_null(row)) {
      texts->append_null();
      continue;
    }
    append_decimal_text(texts->bytes, get_number(decimals, row), scale);
    texts->offsets.push_back(static_cast<std::uint32_t>(texts->bytes.size()));
  }
  return texts;
}

void finalize_aggregates(RowSelection& groups, std::span<const Expression> columns) {
  for (const auto& [column, values] : std::views::zip(columns, groups.batches.front().columns)) {
    if (is_numeric_aggregate(column)) {
      values = convert_to_unconstrained(*values, column.input_type.scale);
    }
  }
}

}  // namespace fenceline::lookup
