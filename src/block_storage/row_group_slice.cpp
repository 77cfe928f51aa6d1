#include "block_storage/row_group_slice.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>

#include "block_storage/byte_reader.h"
#include "block_storage/page_decoder.h"
#include "common/record_codec.h"

namespace fenceline {
namespace {

// These limit the memory that a slice can claim. Each is above what a lookup asks for.
constexpr std::size_t kMaxRowCount = 1 << 14;
constexpr std::size_t kMaxSliceSize = 1 << 20;
constexpr std::size_t kMaxColumnSize = 1 << 30;

constexpr std::size_t kInitialSliceCapacity = 2048;
constexpr std::size_t kInlineColumnCount = 16;

[[noreturn]] void throw_limit_error(std::uint64_t value, std::size_t limit) {
  throw MalformedInput(fmt::format("value={} reaches limit={}", value, limit));
}

[[gnu::always_inline]] inline std::size_t read_bounded_varint(ByteReader& input,
                                                              std::size_t limit) {
  const std::uint64_t value = input.read_varint();
  if (value >= limit) throw_limit_error(value, limit);
  return value;
}

template <typename T>
void append_array(std::string& output, const std::vector<T>& values) {
  output.append(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T));
}

template <typename T>
void append_values(std::string_view bytes, std::vector<T>& values) {
  const std::size_t start = values.size();
  values.resize(start + bytes.size() / sizeof(T));
  std::ranges::copy(bytes, reinterpret_cast<char*>(values.data() + start));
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

/// Appends to `column`, which has `first_row` rows.
void read_column(ByteReader& source, std::size_t first_row, std::size_t row_count,
                 ColumnVector& column) {
  // Unlike `source`, a local copy stays in registers.
  ByteReader input = source;
  if (const std::size_t flag_count = read_bounded_varint(input, row_count + 1); flag_count > 0) {
    column.null_flags.resize(first_row);
    append_values(input.read_bytes(flag_count), column.null_flags);
  }
  switch (column.physical_type) {
    case PhysicalType::kInteger:
      column.integers.resize(first_row + row_count);
      for (std::uint64_t sum = 0;
           std::int64_t& value : std::span(column.integers).last(row_count)) {
        value = static_cast<std::int64_t>(sum += input.read_zigzag());
      }
      break;
    case PhysicalType::kWideInteger:
      append_values(input.read_bytes(row_count * sizeof(Int128)), column.wide_integers);
      break;
    case PhysicalType::kDouble:
      append_values(input.read_bytes(row_count * sizeof(double)), column.doubles);
      break;
    case PhysicalType::kBytes: {
      const std::size_t start = column.bytes.size();
      if (start > kMaxColumnSize) throw_limit_error(start, kMaxColumnSize);
      std::size_t size = 0;
      column.offsets.resize(first_row + row_count + 1);
      for (std::uint32_t& offset : std::span(column.offsets).last(row_count)) {
        size += read_bounded_varint(input, kMaxSliceSize - size);
        offset = static_cast<std::uint32_t>(start + size);
      }
      column.bytes += input.read_bytes(size);
    }
  }
  source = input;
}

/// Decodes the columns that select rows before the selected rows of the rest.
class SliceEvaluator {
 public:
  SliceEvaluator(std::span<const std::optional<ChunkType>> types, const RowSelector& selector)
      : types_(types), selector_(selector) {
    for (std::size_t index = 0; const std::optional<ChunkType>& type : types)
      page_indexes_.push_back(type ? index++ : 0);
  }

  Result<std::string> encode_slice(std::span<const ColumnPage> pages) {
    for (std::size_t step = 0; step < pages.size() && row_count_ < selector_.limit.count; ++step)
      RETURN_IF_ERROR(select_rows(pages[selector_.limit.get_scan_index(step, pages.size())]));
    if (selector_.limit.is_backward) std::ranges::reverse(selections_);
    std::string slice;
    slice.reserve(kInitialSliceCapacity);
    append_varint(slice, row_count_);
    ColumnVector column(PhysicalType::kInteger);
    for (std::size_t position = 0; position < types_.size(); ++position) {
      if (!types_[position]) continue;
      reset_column(column, get_physical_type(*types_[position]));
      for (const Selection& selection : selections_)
        RETURN_IF_ERROR(append_selection(selection, position, column));
      append_column(slice, column);
      if (slice.size() >= kMaxSliceSize) return "";
    }
    return slice;
  }

 private:
  struct Selection {
    const ColumnPage* page = nullptr;
    /// The rows of `page` that the first key column does not exclude.
    RowRange candidates;
    /// Relative to `candidates`.
    RowRange rows;
    /// Relative to `rows`. Empty if they all match.
    std::vector<std::uint32_t> matches;
    /// The candidates' values by position. Null for a column that selects no rows.
    absl::InlinedVector<std::shared_ptr<const ColumnVector>, kInlineColumnCount> decoded_columns;
  };

  Status select_rows(const ColumnPage& page) {
    Selection& selection = selections_.emplace_back(&page, RowRange{0, page.row_count});
    RowRange& rows = selection.rows;
    std::vector<std::uint32_t>& matches = selection.matches;
    selection.decoded_columns.resize(types_.size());
    RETURN_IF_ERROR(narrow_candidates(selection));
    for (const std::size_t position : selector_.key_positions)
      RETURN_IF_ERROR(decode_candidates(selection, position));
    const MatchLimit limit{selector_.limit.count - row_count_, selector_.limit.is_backward};
    rows = limit.clip_rows(
        find_key_range(selector_, selection.decoded_columns, selection.candidates.size()));
    if (!selector_.filter_values.empty()) {
      RETURN_IF_ERROR(decode_candidates(selection, selector_.filter_position));
      matches = find_matching_rows(*selection.decoded_columns[selector_.filter_position], rows,
                                   selector_.filter_values);
      rows = matches.empty() ? RowRange() : RowRange{matches.front(), matches.back() + 1};
      if (matches.size() == rows.size()) matches.clear();
      for (std::uint32_t& row : matches) row -= static_cast<std::uint32_t>(rows.first);
    }
    row_count_ += matches.empty() ? rows.size() : matches.size();
    if (rows.size() == 0) selections_.pop_back();
    return {};
  }

  Status narrow_candidates(Selection& selection) const {
    if (selector_.key_positions.size() < 2) return {};
    const std::size_t position = selector_.key_positions.front();
    RETURN_IF_ERROR(decode_candidates(selection, position));
    const ColumnVector& whole = *selection.decoded_columns[position];
    selection.candidates = find_candidate_rows(selector_, whole);
    auto column = std::make_shared<ColumnVector>(whole.physical_type);
    column->append_range(whole, selection.candidates.first, selection.candidates.size());
    selection.decoded_columns[position] = std::move(column);
    return {};
  }

  Status append_rows(const Selection& selection, std::size_t position, RowRange rows,
                     ColumnVector& column) const {
    if (const auto& whole = selection.decoded_columns[position]) {
      column.append_range(*whole, rows.first, rows.size());
      return {};
    }
    const std::size_t base = selection.candidates.first;
    return append_page_rows(*selection.page, page_indexes_[position], *types_[position],
                            {base + rows.first, base + rows.end}, column);
  }

  Status append_selection(const Selection& selection, std::size_t position,
                          ColumnVector& column) const {
    if (selection.matches.empty()) return append_rows(selection, position, selection.rows, column);
    ColumnVector candidates(column.physical_type);
    RETURN_IF_ERROR(append_rows(selection, position, selection.rows, candidates));
    column.append_rows(candidates, selection.matches);
    return {};
  }

  Status decode_candidates(Selection& selection, std::size_t position) const {
    if (selection.decoded_columns[position]) return {};
    auto column = std::make_shared<ColumnVector>(get_physical_type(*types_[position]));
    if (const std::size_t row_count = selection.candidates.size(); row_count > 0)
      RETURN_IF_ERROR(append_rows(selection, position, {0, row_count}, *column));
    selection.decoded_columns[position] = std::move(column);
    return {};
  }

  std::span<const std::optional<ChunkType>> types_;
  const RowSelector& selector_;
  /// By position: the index in `ColumnPage::columns`.
  absl::InlinedVector<std::size_t, kInlineColumnCount> page_indexes_;
  /// Of the pages that have matches.
  absl::InlinedVector<Selection, 2> selections_;
  std::size_t row_count_ = 0;
};

}  // namespace

ChunkLocation locate_chunk(const Block& block, const RowGroup& row_group, ColumnId column,
                           ChunkType type) {
  std::size_t offset = 0;
  std::uint32_t position = 0;
  for (const auto& [id, size] : std::views::zip(block.column_ids, row_group.chunk_sizes)) {
    if (id == column) return {offset, size, type, position};
    ++position;
    offset += size;
  }
  return {};
}

Result<std::string> evaluate_slice(std::string_view row_group_bytes, std::size_t row_count,
                                   std::span<const ChunkLocation> chunks,
                                   const RowSelector& selector) {
  try {
    ColumnPage page{static_cast<std::uint32_t>(row_count)};
    SliceTypes types(chunks.size());
    for (const auto& [chunk, type] : std::views::zip(chunks, types)) {
      if (chunk.size == 0) continue;
      ByteReader row_group(row_group_bytes);
      row_group.read_bytes(chunk.offset);
      page.columns.push_back(row_group.read_bytes(chunk.size));
      type = chunk.type;
    }
    return evaluate_slice({&page, 1}, types, selector);
  } catch (const MalformedInput& error) {
    return make_error(ErrorCode::kCorruptData, "malformed row group: {}", error.what());
  }
}

Result<std::string> evaluate_slice(std::span<const ColumnPage> pages,
                                   std::span<const std::optional<ChunkType>> types,
                                   const RowSelector& selector) {
  return SliceEvaluator(types, selector).encode_slice(pages);
}

void reset_column(ColumnVector& column, PhysicalType type) {
  column.physical_type = type;
  column.integers.clear();
  column.wide_integers.clear();
  column.doubles.clear();
  column.offsets.assign(type == PhysicalType::kBytes ? 1 : 0, 0);
  column.bytes.clear();
  column.null_flags.clear();
}

std::string encode_slice(std::span<const ColumnVector> columns) {
  std::string slice;
  append_varint(slice, columns.front().size());
  for (const ColumnVector& column : columns) append_column(slice, column);
  return slice;
}

Result<std::size_t> append_slice_rows(std::string_view slice, std::span<ColumnVector> columns) {
  try {
    ByteReader input(slice);
    const std::size_t first_row = columns.empty() ? 0 : columns.front().size();
    const std::size_t row_count = read_bounded_varint(input, kMaxRowCount);
    for (ColumnVector& column : columns) read_column(input, first_row, row_count, column);
    if (input.get_remaining_size() > 0) throw MalformedInput("bytes follow the last column");
    return row_count;
  } catch (const MalformedInput& error) {
    return make_error(ErrorCode::kCorruptData, "malformed slice: {}", error.what());
  }
}

std::size_t get_slice_row_count(std::string_view slice) { return ByteReader(slice).read_varint(); }

Result<RowBatch> decode_slice(std::string_view slice,
                              std::span<const std::optional<ChunkType>> types) {
  // The columns share one reference count.
  const auto columns = std::make_shared<std::vector<ColumnVector>>();
  columns->reserve(types.size());
  RowBatch batch;
  batch.columns.resize(types.size());
  for (std::size_t index = 0; index < types.size(); ++index) {
    if (types[index])
      batch.columns[index] = {columns, &columns->emplace_back(get_physical_type(*types[index]))};
  }
  ASSIGN_OR_RETURN(batch.row_count, append_slice_rows(slice, *columns));
  return batch;
}

}  // namespace fenceline
