#include "block_storage/packed_column.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "block_storage/packed_strings.h"

namespace fenceline {
namespace {

/// Doubles that all have at most 6 decimal places are stored as integers.
constexpr double kDecimalScale = 1e6;
constexpr double kMaxDecimalMagnitude = 1e12;

double convert_decimal(std::int64_t scaled) { return static_cast<double>(scaled) / kDecimalScale; }

void append_doubles(std::string& output, std::span<const double> values) {
  PageArray<std::int64_t> integers;
  bool is_decimal = true;
  for (std::size_t row = 0; row < values.size() && is_decimal; ++row) {
    const double value = values[row];
    integers[row] =
        std::abs(value) < kMaxDecimalMagnitude ? std::llround(value * kDecimalScale) : 0;
    is_decimal = std::bit_cast<std::int64_t>(convert_decimal(integers[row])) ==
                 std::bit_cast<std::int64_t>(value);
  }
  for (std::size_t row = 0; row < values.size() && !is_decimal; ++row)
    integers[row] = std::bit_cast<std::int64_t>(values[row]);
  output.push_back(is_decimal ? 1 : 0);
  append_integers(output, {integers.data(), values.size()});
}

/// The high half is stored relative to the sign of the low one, so it is 0 for every small value.
void append_wide_integers(std::string& output, std::span<const Int128> values) {
  PageArray<std::int64_t> halves;
  for (std::size_t row = 0; row < values.size(); ++row)
    halves[row] = static_cast<std::int64_t>(values[row]);
  append_integers(output, {halves.data(), values.size()});
  for (std::size_t row = 0; row < values.size(); ++row)
    halves[row] = static_cast<std::int64_t>(values[row] >> 64) ^ halves[row] >> 63;
  append_integers(output, {halves.data(), values.size()});
}

void append_values(const ColumnVector& column, RowRange rows, std::string& output) {
  const auto select_rows = [&](const auto& values) {
    return std::span(values).subspan(rows.first, rows.size());
  };
  switch (column.physical_type) {
    case PhysicalType::kInteger:
      return append_integers(output, select_rows(column.integers));
    case PhysicalType::kWideInteger:
      return append_wide_integers(output, select_rows(column.wide_integers));
    case PhysicalType::kDouble:
      return append_doubles(output, select_rows(column.doubles));
    case PhysicalType::kBytes:
      FENCELINE_ASSERT(column.offsets[rows.end] - column.offsets[rows.first] <= kMaxPackedTextSize);
      std::vector<std::string_view> values(rows.size());
      for (std::size_t index = 0; index < values.size(); ++index)
        values[index] = column.get_bytes(rows.first + index);
      return append_strings(output, values);
  }
}

void read_values(ByteReader& input, std::size_t row_count, RowRange rows, ColumnVector& column) {
  PageArray<std::int64_t> integers;
  switch (column.physical_type) {
    case PhysicalType::kInteger:
      column.integers.resize(column.integers.size() + rows.size());
      return read_integers(input, row_count, rows,
                           std::span(column.integers).last(rows.size()).data());
    case PhysicalType::kWideInteger: {
      PageArray<std::int64_t> high_halves;
      read_integers(input, row_count, rows, integers.data());
      read_integers(input, row_count, rows, high_halves.data());
      for (std::size_t index = 0; index < rows.size(); ++index)
        column.wide_integers.push_back(Int128{high_halves[index]} << 64 ^ integers[index]);
      return;
    }
    case PhysicalType::kDouble: {
      const bool is_decimal = input.read_value<std::uint8_t>() != 0;
      read_integers(input, row_count, rows, integers.data());
      for (const std::int64_t value : std::span(integers).first(rows.size())) {
        column.doubles.push_back(is_decimal ? convert_decimal(value)
                                            : std::bit_cast<double>(value));
      }
      return;
    }
    case PhysicalType::kBytes:
      return read_strings(input, row_count, rows, column);
  }
}

void read_nullable_values(ByteReader& input, std::size_t row_count, RowRange rows,
                          ColumnVector& column) {
  PageArray<std::int64_t> null_flags;
  read_integers(input, row_count, {0, row_count}, null_flags.data());
  const auto count_values = [&](std::size_t end) {
    return static_cast<std::size_t>(std::ranges::count(std::span(null_flags).first(end), 0));
  };
  ColumnVector values(column.physical_type);
  read_values(input, count_values(row_count), {count_values(rows.first), count_values(rows.end)},
              values);
  for (std::size_t row = rows.first, next_value = 0; row < rows.end;) {
    const std::size_t first = row;
    while (row < rows.end && null_flags[row] == 0) ++row;
    column.append_range(values, next_value, row - first);
    next_value += row - first;
    for (; row < rows.end && null_flags[row] != 0; ++row) column.append_null();
  }
}

}  // namespace

/// The first byte says whether null flags follow. The values omit the NULLs.
void pack_column(const ColumnVector& column, RowRange rows, std::string& output) {
  FENCELINE_ASSERT(rows.size() <= kMaxPackedRowCount && rows.end <= column.size());
  bool has_nulls = false;
  for (std::size_t row = rows.first; row < std::min(rows.end, column.null_flags.size()); ++row)
    has_nulls |= column.is_null(row);
  output.push_back(has_nulls ? 1 : 0);
  if (!has_nulls) return append_values(column, rows, output);
  PageArray<std::int64_t> null_flags;
  std::vector<std::uint32_t> value_rows;
  for (std::size_t row = rows.first; row < rows.end; ++row) {
    null_flags[row - rows.first] = column.is_null(row) ? 1 : 0;
    if (!column.is_null(row)) value_rows.push_back(static_cast<std::uint32_t>(row));
  }
  append_integers(output, {null_flags.data(), rows.size()});
  ColumnVector values(column.physical_type);
  values.append_rows(column, value_rows);
  append_values(values, {0, value_rows.size()}, output);
}

Status unpack_column(std::string_view bytes, std::size_t row_count, RowRange rows,
                     ColumnVector& column) {
  try {
    if (row_count > kMaxPackedRowCount || rows.end > row_count)
      throw MalformedInput(fmt::format("row_count={} is out of range", row_count));
    ByteReader input(bytes);
    const bool has_nulls = input.read_value<std::uint8_t>() != 0;
    (has_nulls ? read_nullable_values : read_values)(input, row_count, rows, column);
    return {};
  } catch (const MalformedInput& error) {
    return make_error(ErrorCode::kCorruptData, "malformed packed column: {}", error.what());
  }
}

}  // namespace fenceline
