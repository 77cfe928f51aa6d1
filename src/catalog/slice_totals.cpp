#include "catalog/slice_totals.h"

#include <algorithm>
#include <ranges>

#include "block_storage/row_group_slice.h"
#include "common/record_codec.h"
#include "schema/civil_date.h"

namespace fenceline {
namespace {

/// A row is compared with this many of the newest groups, which bounds its time.
constexpr std::size_t kMaxComparedGroupCount = 16;
/// Bounds the rows of one column that are compared in vain, if another column ends their run.
constexpr std::size_t kMaxRunLength = 32;
/// Merging fewer rows costs more than it saves.
constexpr std::size_t kMinMergedRowCount = 8;

/// Returns the first and the last value that belong to the group of `value`.
std::pair<std::int64_t, std::int64_t> get_group_bounds(std::int64_t value, TotalRole role) {
  // The years 1 to 9999, which excludes the infinities.
  if (role != TotalRole::kMonth || value < -719'162 || value > 2'932'896) return {value, value};
  const CivilDate date = get_civil_date(value);
  return {value - date.day + 1, value - date.day + get_days_in_month(date.year, date.month)};
}

/// Returns the first of the rows from `first` to `end` of `source` that cannot join the row `group`
/// of `merged`, after those before it have; or `end`.
std::size_t find_run_end(const ColumnVector& merged, std::size_t group, const ColumnVector& source,
                         std::size_t first, std::size_t end, TotalRole role) {
  if (role == TotalRole::kUnused) return end;
  // A weight therefore also counts the values of a summed column that are not NULL.
  const bool is_null = merged.is_null(group);
  const auto skip_rows = [&](auto can_merge) {
    std::size_t row = first;
    while (row < end && source.is_null(row) == is_null && (is_null || can_merge(row))) ++row;
    return row;
  };
  const auto skip_summands = [&](auto total, const auto& values) {
    return skip_rows(
        [&](std::size_t row) { return !__builtin_add_overflow(total, values[row], &total); });
  };
  switch (source.physical_type) {
    case PhysicalType::kInteger: {
      if (role == TotalRole::kSum) return skip_summands(merged.integers[group], source.integers);
      const auto [minimum, maximum] = get_group_bounds(merged.integers[group], role);
      return skip_rows([&](std::size_t row) {
        return source.integers[row] >= minimum && source.integers[row] <= maximum;
      });
    }
    case PhysicalType::kWideInteger:
      if (role == TotalRole::kSum)
        return skip_summands(merged.wide_integers[group], source.wide_integers);
      return skip_rows([&](std::size_t row) {
        return source.wide_integers[row] == merged.wide_integers[group];
      });
    default:
      return skip_rows([&](std::size_t row) {
        return source.physical_type == PhysicalType::kBytes && role != TotalRole::kSum &&
               merged.get_bytes(group) == source.get_bytes(row);
      });
  }
}

void add_values(ColumnVector& merged, std::size_t group, const ColumnVector& source,
                std::size_t first, std::size_t end) {
  if (merged.is_null(group)) return;
  for (std::size_t row = first; row < end; ++row) {
    if (source.physical_type == PhysicalType::kInteger)
      merged.integers[group] += source.integers[row];
    else
      merged.wide_integers[group] += source.wide_integers[row];
  }
}

std::vector<ColumnVector> make_columns(std::span<const ChunkType> types) {
  std::vector<ColumnVector> columns;
  columns.reserve(types.size() + 1);
  for (const ChunkType type : types) columns.emplace_back(get_physical_type(type));
  return columns;
}

/// Appends `row_count` weights, which are 1 if `bytes` are empty.
Status read_weights(std::string_view bytes, std::size_t row_count,
                    std::vector<std::int64_t>& weights) {
  const std::size_t start = weights.size();
  if (bytes.empty()) weights.resize(start + row_count, 1);
  for (RecordReader input(bytes); !input.is_at_end();)
    weights.push_back(static_cast<std::uint32_t>(input.read_varint()));
  if (weights.size() == start + row_count) return {};
  return make_error(ErrorCode::kCorruptData, "a slice has weight_count={}, but row_count={}",
                    weights.size() - start, row_count);
}

}  // namespace

TotalsMerger::TotalsMerger(std::span<const ChunkType> types, std::span<const TotalRole> roles)
    : roles_(roles), source_(make_columns(types)), merged_(make_columns(types)) {
  FENCELINE_ASSERT(!roles.empty() && roles.size() == types.size());
}

void TotalsMerger::merge_rows(std::size_t row_count) {
  for (ColumnVector& column : merged_) reset_column(column, column.physical_type);
  weights_.clear();
  // Adds the rows from `row` on to `group` for as long as they belong to it.
  const auto extend_group = [&](std::size_t group, std::size_t& row) {
    std::size_t end = std::min(row + kMaxRunLength, row_count);
    for (std::size_t index = 0; index < roles_.size() && end > row; ++index)
      end = find_run_end(merged_[index], group, source_[index], row, end, roles_[index]);
    for (std::size_t index = 0; index < roles_.size() && end > row; ++index) {
      if (roles_[index] == TotalRole::kSum)
        add_values(merged_[index], group, source_[index], row, end);
    }
    weights_[group] += end - row;
    return std::exchange(row, end) < end;
  };
  for (std::size_t row = 0; row < row_count;) {
    const std::size_t oldest = weights_.size() - std::min(weights_.size(), kMaxComparedGroupCount);
    std::size_t end = weights_.size();
    while (end > oldest && !extend_group(end - 1, row)) --end;
    if (end > oldest) continue;
    for (auto&& [merged, source] : std::views::zip(merged_, source_))
      merged.append_range(source, row, 1);
    weights_.push_back(1);
    ++row;
  }
}

Result<std::string> TotalsMerger::compute_totals(std::string_view result) {
  std::string output;
  for (RecordReader input(result); !input.is_at_end();) {
    const std::string_view slice = input.read_sized_bytes();
    const std::string_view absent_columns = input.read_sized_bytes();
    std::string weights;
    // The asking server may still have to select rows by an absent column.
    if (absent_columns.empty() && get_slice_row_count(slice) >= kMinMergedRowCount) {
      for (ColumnVector& column : source_) reset_column(column, column.physical_type);
      ASSIGN_OR_RETURN(const std::size_t row_count, append_slice_rows(slice, source_));
      merge_rows(row_count);
      append_sized_bytes(output, encode_slice(merged_));
      for (const std::size_t weight : weights_) append_varint(weights, weight);
    } else {
      append_sized_bytes(output, slice);
    }
    append_sized_bytes(output, absent_columns);
    append_sized_bytes(output, weights);
  }
  return output;
}

TotalsCollector::TotalsCollector(std::span<const ChunkType> types) : columns_(make_columns(types)) {
  constexpr std::size_t kInitialCapacity = 16;
  columns_.emplace_back(PhysicalType::kInteger);
  for (ColumnVector& column : columns_) column.reserve(kInitialCapacity);
}

Status TotalsCollector::append_rows(std::string_view slice, std::string_view weights) {
  ASSIGN_OR_RETURN(const std::size_t row_count,
                   append_slice_rows(slice, std::span(columns_).first(columns_.size() - 1)));
  return read_weights(weights, row_count, columns_.back().integers);
}

Status append_weights(std::string_view bytes, RowBatch& batch) {
  if (bytes.empty()) return {};
  auto weights = std::make_shared<ColumnVector>(PhysicalType::kInteger);
  RETURN_IF_ERROR(read_weights(bytes, batch.row_count, weights->integers));
  batch.columns.push_back(std::move(weights));
  return {};
}

}  // namespace fenceline
