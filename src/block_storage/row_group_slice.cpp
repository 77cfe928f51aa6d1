#include "block_storage/row_group_slice.h"

#include <algorithm>
#include <ranges>

#include "block_storage/byte_reader.h"
#include "common/record_codec.h"

namespace fenceline {
namespace {

// These limit the work that one request causes. Each is above what a lookup asks for.
constexpr std::size_t kMaxRowCount = 1 << 14;
constexpr std::size_t kMaxListSize = 2048;
constexpr std::size_t kMaxSliceSize = 1 << 20;

constexpr std::size_t kInitialSliceCapacity = 2048;

std::string_view read_sized_bytes(ByteReader& input) {
  return input.read_bytes(input.read_varint());
}

std::size_t read_bounded_varint(ByteReader& input, std::size_t limit) {
  const std::uint64_t value = input.read_varint();
  if (value >= limit) throw MalformedInput(fmt::format("value={} reaches limit={}", value, limit));
  return value;
}

template <typename T>
void append_array(std::string& output, const std::vector<T>& values) {
  output.append(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T));
}

template <typename T>
void read_array(ByteReader& input, std::size_t count, std::vector<T>& values) {
  const std::string_view bytes = input.read_bytes(count * sizeof(T));
  values.resize(count);
  std::ranges::copy(bytes, reinterpret_cast<char*>(values.data()));
}

/// Appends the null flags, and then integers as zigzag deltas, strings as lengths followed by their
/// bytes, and other values as they are in memory.
void append_column(std::string& output, const ColumnVector& column) {
  append_varint(output, column.null_flags.size());
  append_array(output, column.null_flags);
  std::uint64_t previous = 0;
  for (const std::int64_t integer : column.integers) {
    const auto value = static_cast<std::uint64_t>(integer);
    const std::uint64_t delta = value - std::exchange(previous, value);
    append_varint(output, (delta << 1) ^ -(delta >> 63));
  }
  append_array(output, column.wide_integers);
  append_array(output, column.doubles);
  for (std::size_t row = 1; row < column.offsets.size(); ++row) {
    append_varint(output, column.offsets[row] - column.offsets[row - 1]);
  }
  output.append(column.bytes);
}

void read_column(ByteReader& input, std::size_t row_count, ColumnVector& column) {
  read_array(input, read_bounded_varint(input, row_count + 1), column.null_flags);
  switch (column.physical_type) {
    case PhysicalType::kInteger:
      column.integers.resize(row_count);
      for (std::uint64_t sum = 0; std::int64_t& value : column.integers) {
        value = static_cast<std::int64_t>(sum += input.read_zigzag());
      }
      return;
    case PhysicalType::kWideInteger:
      return read_array(input, row_count, column.wide_integers);
    case PhysicalType::kDouble:
      return read_array(input, row_count, column.doubles);
    case PhysicalType::kBytes:
      column.offsets.resize(row_count + 1);
      for (std::size_t row = 0, offset = 0; row < row_count; ++row) {
        offset += read_bounded_varint(input, kMaxSliceSize - offset);
        column.offsets[row + 1] = static_cast<std::uint32_t>(offset);
      }
      column.bytes = input.read_bytes(column.offsets.back());
  }
}

/// Parses a request, and decodes the columns that select rows before the selected rows of the rest.
/// Throws MalformedInput.
class SliceEvaluator {
 public:
  SliceEvaluator(std::string_view row_group_bytes, ByteReader request)
      : row_count_(read_bounded_varint(request, kMaxRowCount)),
        chunks_(read_bounded_varint(request, kMaxListSize)) {
    std::size_t total_size = 0;
    for (Chunk& chunk : chunks_) {
      ByteReader row_group(row_group_bytes);
      row_group.read_bytes(request.read_varint());
      chunk.bytes = row_group.read_bytes(request.read_varint());
      chunk.type = static_cast<ChunkType>(
          read_bounded_varint(request, std::to_underlying(ChunkType::kWideDecimal) + 1));
      total_size += chunk.bytes.size();
    }
    if (total_size > row_group_bytes.size()) throw MalformedInput("the chunks overlap");
    whole_columns_.resize(chunks_.size());
    key_positions_.resize(read_bounded_varint(request, chunks_.size() + 1));
    for (std::size_t& position : key_positions_)
      position = read_bounded_varint(request, chunks_.size());
    selector_.key_positions = key_positions_;
    selector_.lower = read_sized_bytes(request);
    if (request.read_varint() != 0) selector_.upper = read_sized_bytes(request);
    filter_values_.resize(read_bounded_varint(request, kMaxListSize));
    for (std::string_view& value : filter_values_) value = read_sized_bytes(request);
    if (!filter_values_.empty())
      selector_.filter_position = read_bounded_varint(request, chunks_.size());
  }

  Result<std::string> encode_slice() {
    for (const std::size_t position : key_positions_)
      RETURN_IF_ERROR(decode_whole_column(position));
    RowRange rows = find_key_range(selector_, whole_columns_, row_count_);
    // Relative to `rows`. Empty if they all match.
    std::vector<std::uint32_t> matches;
    if (!filter_values_.empty()) {
      RETURN_IF_ERROR(decode_whole_column(selector_.filter_position));
      matches =
          find_matching_rows(*whole_columns_[selector_.filter_position], rows, filter_values_);
      rows = matches.empty() ? RowRange() : RowRange{matches.front(), matches.back() + 1};
      if (matches.size() == rows.size()) matches.clear();
      for (std::uint32_t& row : matches) row -= static_cast<std::uint32_t>(rows.first);
    }
    std::string slice;
    slice.reserve(kInitialSliceCapacity);
    append_varint(slice, matches.empty() ? rows.size() : matches.size());
    for (std::size_t position = 0; position < chunks_.size(); ++position) {
      if (chunks_[position].bytes.empty()) continue;
      ASSIGN_OR_RETURN(ColumnVector column, decode_rows(position, rows));
      if (!matches.empty()) {
        column.append_rows(std::exchange(column, ColumnVector(column.physical_type)), matches);
      }
      append_column(slice, column);
      if (slice.size() >= kMaxSliceSize) return "";
    }
    slice.shrink_to_fit();
    return slice;
  }

 private:
  struct Chunk {
    std::string_view bytes;
    ChunkType type = ChunkType::kBoolean;
  };

  Status decode_whole_column(std::size_t position) {
    if (whole_columns_[position]) return {};
    ASSIGN_OR_RETURN(ColumnVector column, decode_rows(position, {0, row_count_}));
    whole_columns_[position] = std::make_shared<ColumnVector>(std::move(column));
    return {};
  }

  Result<ColumnVector> decode_rows(std::size_t position, RowRange rows) const {
    const auto& whole = whole_columns_[position];
    if (!whole) return decode_column_chunk(chunks_[position].bytes, chunks_[position].type, rows);
    ColumnVector column(whole->physical_type);
    column.append_range(*whole, rows.first, rows.size());
    return column;
  }

  std::size_t row_count_;
  std::vector<Chunk> chunks_;
  std::vector<std::size_t> key_positions_;
  std::vector<std::string_view> filter_values_;
  RowSelector selector_;
  /// Null for a column that selects no rows.
  std::vector<std::shared_ptr<const ColumnVector>> whole_columns_;
};

}  // namespace

std::string encode_slice_request(std::size_t row_count, std::span<const ChunkLocation> chunks,
                                 const RowSelector& selector) {
  std::string request;
  request.reserve(chunks.size() * 5 + selector.lower.size() * 2 + 24);
  append_varint(request, row_count);
  append_varint(request, chunks.size());
  for (const ChunkLocation& chunk : chunks) {
    append_varint(request, chunk.offset);
    append_varint(request, chunk.size);
    append_varint(request, std::to_underlying(chunk.type));
  }
  append_varint(request, selector.key_positions.size());
  for (const std::size_t position : selector.key_positions) append_varint(request, position);
  append_sized_bytes(request, selector.lower);
  append_varint(request, selector.upper ? 1 : 0);
  if (selector.upper) append_sized_bytes(request, *selector.upper);
  append_varint(request, selector.filter_values.size());
  for (const std::string_view value : selector.filter_values) append_sized_bytes(request, value);
  if (!selector.filter_values.empty()) append_varint(request, selector.filter_position);
  return request;
}

Result<std::string> evaluate_slice_request(std::string_view row_group_bytes,
                                           std::string_view request) {
  try {
    return SliceEvaluator(row_group_bytes, ByteReader(request)).encode_slice();
  } catch (const MalformedInput& error) {
    return make_error(ErrorCode::kCorruptData, "malformed slice request: {}", error.what());
  }
}

Result<RowBatch> decode_slice(std::string_view slice, std::span<const ChunkLocation> chunks) {
  try {
    ByteReader input(slice);
    RowBatch batch{.row_count = read_bounded_varint(input, kMaxRowCount)};
    batch.columns.resize(chunks.size());
    for (auto&& [chunk, target] : std::views::zip(chunks, batch.columns)) {
      if (chunk.size == 0) continue;
      auto column = std::make_shared<ColumnVector>(get_physical_type(chunk.type));
      read_column(input, batch.row_count, *column);
      target = std::move(column);
    }
    if (input.get_remaining_size() > 0) throw MalformedInput("bytes follow the last column");
    return batch;
  } catch (const MalformedInput& error) {
    return make_error(ErrorCode::kCorruptData, "malformed slice: {}", error.what());
  }
}

}  // namespace fenceline
