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
/// Merging fewer rows costs more than it saves.
constexpr std::size_t kMinMergedRowCount = 8;

bool have_same_month(std::int64_t first_day, std::int64_t day) {
  // The years 1 to 9999, which excludes the infinities.
  if (first_day < -719'162 || first_day > 2'932'896) return false;
  const CivilDate date = get_civil_date(first_day);
  const std::int64_t start = first_day - date.day + 1;
  return day >= start && day < start + get_days_in_month(date.year, date.month);
}

/// Whether `row` of `source` can join the row `group` of `merged`.
bool can_merge(const ColumnVector& merged, std::size_t group, const ColumnVector& source,
               std::size_t row, TotalRole role) {
  if (role == TotalRole::kUnused) return true;
  // A weight therefore also counts the values of a summed column that are not NULL.
  if (merged.is_null(group) || source.is_null(row))
    return merged.is_null(group) && source.is_null(row);
  const auto can_merge_numbers = [role](auto total, auto value) {
    return role == TotalRole::kSum ? !__builtin_add_overflow(total, value, &total) : total == value;
  };
  switch (source.physical_type) {
    case PhysicalType::kInteger:
      return can_merge_numbers(merged.integers[group], source.integers[row]) ||
             (role == TotalRole::kMonth &&
              have_same_month(merged.integers[group], source.integers[row]));
    case PhysicalType::kWideInteger:
      return can_merge_numbers(merged.wide_integers[group], source.wide_integers[row]);
    case PhysicalType::kBytes:
      return role != TotalRole::kSum && merged.get_bytes(group) == source.get_bytes(row);
    default:
      return false;
  }
}

}  // namespace

SliceTotals merge_rows(const RowBatch& slice, std::span<const TotalRole> roles) {
  FENCELINE_ASSERT(slice.offset == 0 && !roles.empty() && roles.size() == slice.columns.size());
  std::vector<ColumnVector> merged;
  merged.reserve(roles.size());
  for (const auto& column : slice.columns) merged.emplace_back(column->physical_type);
  std::vector<std::int64_t> weights;
  for (std::size_t row = 0; row < slice.row_count; ++row) {
    const auto accepts_row = [&](std::size_t group) {
      for (std::size_t index = 0; index < roles.size(); ++index) {
        if (!can_merge(merged[index], group, *slice.columns[index], row, roles[index]))
          return false;
      }
      return true;
    };
    const std::size_t oldest = weights.size() - std::min(weights.size(), kMaxComparedGroupCount);
    std::size_t end = weights.size();
    while (end > oldest && !accepts_row(end - 1)) --end;
    const bool is_new = end == oldest;
    is_new ? weights.push_back(1) : void(++weights[end - 1]);
    for (std::size_t index = 0; index < roles.size(); ++index) {
      const ColumnVector& source = *slice.columns[index];
      if (is_new) merged[index].append_range(source, row, 1);
      if (is_new || roles[index] != TotalRole::kSum || source.is_null(row)) continue;
      if (source.physical_type == PhysicalType::kInteger)
        merged[index].integers[end - 1] += source.integers[row];
      else
        merged[index].wide_integers[end - 1] += source.wide_integers[row];
    }
  }
  return {make_row_batch(std::move(merged)), std::move(weights)};
}

Result<std::string> compute_totals(std::string_view result, std::span<const ChunkType> types,
                                   std::span<const TotalRole> roles) {
  const SliceTypes slice_types(types.begin(), types.end());
  std::string output;
  for (RecordReader input(result); !input.is_at_end();) {
    const std::string_view slice = input.read_sized_bytes();
    const std::string_view absent_columns = input.read_sized_bytes();
    std::string weights;
    // The asking server may still have to select rows by an absent column.
    if (absent_columns.empty() && get_slice_row_count(slice) >= kMinMergedRowCount) {
      ASSIGN_OR_RETURN(const RowBatch rows, decode_slice(slice, slice_types));
      const SliceTotals totals = merge_rows(rows, roles);
      append_sized_bytes(output, encode_slice(totals.rows));
      for (const std::int64_t weight : totals.weights)
        append_varint(weights, static_cast<std::uint64_t>(weight));
    } else {
      append_sized_bytes(output, slice);
    }
    append_sized_bytes(output, absent_columns);
    append_sized_bytes(output, weights);
  }
  return output;
}

Status append_weights(std::string_view bytes, RowBatch& batch) {
  if (bytes.empty()) return {};
  auto weights = std::make_shared<ColumnVector>(PhysicalType::kInteger);
  weights->integers.reserve(batch.row_count);
  for (RecordReader input(bytes); !input.is_at_end();)
    weights->integers.push_back(static_cast<std::uint32_t>(input.read_varint()));
  if (weights->size() != batch.row_count) {
    return make_error(ErrorCode::kCorruptData, "a slice has weight_count={}, but row_count={}",
                      weights->size(), batch.row_count);
  }
  batch.columns.push_back(std::move(weights));
  return {};
}

}  // namespace fenceline
