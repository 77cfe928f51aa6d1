#include "block_storage/block_reader.h"

#include <algorithm>
#include <numeric>

#include "block_storage/slice_evaluation.h"

namespace fenceline {
namespace {

std::optional<std::uint32_t> find_position(const Block& block, ColumnId column) {
  const auto position = std::ranges::find(block.column_ids, column);
  if (position == block.column_ids.end()) return std::nullopt;
  return position - block.column_ids.begin();
}

}  // namespace

/// The columns of a row group that have been decoded so far. They share one cache entry, because
/// finding an entry costs about as much as encoding a column of a lookup's result.
struct BlockReader::DecodedRowGroup {
  std::size_t get_memory_size() const {
    std::size_t size = columns.capacity() * sizeof(columns[0]);
    for (const auto& column : columns) size += column ? column->get_memory_size() : 0;
    return size;
  }

  /// By position in the file. Null if not decoded.
  std::vector<std::shared_ptr<const ColumnVector>> columns;
};

ColumnVector BlockReader::make_constant_column(const Block& block, ColumnId column,
                                               std::size_t row_count) const {
  const ColumnDefinition& definition = definition_.get_column(column);
  const auto constant = block.constants.find(column);
  const Value& value =
      constant == block.constants.end() ? definition.initial_value : constant->second;
  ColumnVector values(definition.type.get_physical_type());
  for (std::size_t row = 0; row < row_count; ++row) values.append_value(value);
  return values;
}

Result<ColumnVector> BlockReader::decode_column(const Block& block, const RowGroup& row_group,
                                                ColumnId column,
                                                std::string_view row_group_bytes) const {
  const std::optional<std::uint32_t> position = find_position(block, column);
  if (!position) return make_constant_column(block, column, row_group.row_count);
  const ChunkLocation chunk = locate_chunk(row_group, *position, column);
  return decode_column_chunk(row_group_bytes.substr(chunk.offset, chunk.size), chunk.type,
                             {0, row_group.row_count});
}

ChunkLocation BlockReader::locate_chunk(const RowGroup& row_group, std::size_t position,
                                        ColumnId column) const {
  const auto preceding_sizes = std::span(row_group.chunk_sizes).first(position);
  return {std::accumulate(preceding_sizes.begin(), preceding_sizes.end(), std::size_t{0}),
          row_group.chunk_sizes[position], get_chunk_type(definition_.get_column(column).type)};
}

std::vector<ChunkLocation> BlockReader::locate_chunks(const Block& block, const RowGroup& row_group,
                                                      std::span<const ColumnId> columns) const {
  std::vector<ChunkLocation> chunks;
  chunks.reserve(columns.size());
  for (const ColumnId column : columns) {
    const std::optional<std::uint32_t> position = find_position(block, column);
    chunks.push_back(position ? locate_chunk(row_group, *position, column) : ChunkLocation());
  }
  return chunks;
}

std::optional<SliceRequest> BlockReader::make_slice_request(const Block& block,
                                                            const RowGroup& row_group,
                                                            std::span<const ColumnId> columns,
                                                            const RowSelector& selector) const {
  const auto is_stored = [&](std::size_t position) {
    return std::ranges::contains(block.column_ids, columns[position]);
  };
  if (!std::ranges::all_of(selector.key_positions, is_stored) ||
      (!selector.filter_values.empty() && !is_stored(selector.filter_position))) {
    return std::nullopt;
  }
  SliceRequest request{locate_chunks(block, row_group, columns)};
  request.encoded = encode_slice_request(row_group.row_count, request.chunks, selector);
  return request;
}

std::optional<RowBatch> BlockReader::convert_slice(const Block& block,
                                                   std::span<const ColumnId> columns,
                                                   std::span<const ChunkLocation> chunks,
                                                   std::string_view slice) const {
  Result<RowBatch> batch = decode_slice(slice, chunks);
  if (!batch) return std::nullopt;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    if (batch->columns[index]) continue;
    batch->columns[index] = std::make_shared<ColumnVector>(
        make_constant_column(block, columns[index], batch->row_count));
  }
  return *std::move(batch);
}

std::optional<RowBatch> BlockReader::find_slice(const Block& block, const RowGroup& row_group,
                                                std::span<const ColumnId> columns,
                                                const SliceRequest& request) const {
  const std::optional<SharedBytes> slice = cache_.find_slice(row_group.extent, request.encoded);
  if (!slice) return std::nullopt;
  return convert_slice(block, columns, request.chunks, slice->get_view());
}

Task<Result<std::optional<RowBatch>>> BlockReader::read_slice(const Block& block,
                                                              const RowGroup& row_group,
                                                              Placement placement,
                                                              std::span<const ColumnId> columns,
                                                              SliceRequest request) const {
  const RequestOptions options{RequestClass::kLookup};
  CO_ASSIGN_OR_RETURN(const SharedBytes slice,
                      co_await cache_.read_slice(evaluate_slice, row_group.extent, placement,
                                                 std::move(request.encoded), options));
  co_return convert_slice(block, columns, request.chunks, slice.get_view());
}

std::optional<RowBatch> BlockReader::select_columns(const Block& block, const RowGroup& row_group,
                                                    const DecodedRowGroup* decoded,
                                                    std::span<const ColumnId> columns) const {
  RowBatch batch{.row_count = row_group.row_count};
  batch.columns.reserve(columns.size());
  for (const ColumnId column : columns) {
    if (const std::optional<std::uint32_t> position = find_position(block, column)) {
      if (decoded == nullptr || !decoded->columns[*position]) return std::nullopt;
      batch.columns.push_back(decoded->columns[*position]);
    } else {
      batch.columns.push_back(
          std::make_shared<ColumnVector>(make_constant_column(block, column, row_group.row_count)));
    }
  }
  return batch;
}

std::optional<RowBatch> BlockReader::find_row_group(const Block& block, const RowGroup& row_group,
                                                    std::span<const ColumnId> columns) const {
  const auto decoded = cache_.find_decoded<DecodedRowGroup>(row_group.extent);
  if (decoded) {
    // Each copy of a pointer is an atomic operation, which would await its cache miss alone.
    for (const auto& column : decoded->columns) __builtin_prefetch(column.get());
  }
  return select_columns(block, row_group, decoded.get(), columns);
}

Task<Result<RowBatch>> BlockReader::read_row_group(const Block& block, const RowGroup& row_group,
                                                   Placement placement,
                                                   std::span<const ColumnId> columns,
                                                   RequestOptions options) const {
  std::optional<SharedBytes> bytes = cache_.find_part(block.object, row_group.extent);
  if (!bytes) {
    CO_ASSIGN_OR_RETURN(bytes,
                        co_await cache_.read_placed_extent(row_group.extent, placement, options));
  }
  const auto cached = cache_.find_decoded<DecodedRowGroup>(row_group.extent);
  DecodedRowGroup decoded = cached ? *cached : DecodedRowGroup();
  decoded.columns.resize(block.column_ids.size());
  for (const ColumnId column : columns) {
    const std::optional<std::uint32_t> position = find_position(block, column);
    if (!position || decoded.columns[*position]) continue;
    CO_ASSIGN_OR_RETURN(ColumnVector values,
                        decode_column(block, row_group, column, bytes->get_view()));
    decoded.columns[*position] = std::make_shared<ColumnVector>(std::move(values));
  }
  const auto extended = cache_.insert_decoded(row_group.extent, std::move(decoded));
  co_return *select_columns(block, row_group, extended.get(), columns);
}

Result<ColumnVector> BlockReader::decode_column(const Block& block,
                                                std::span<const RowGroup> row_groups,
                                                ColumnId column, std::string_view bytes) const {
  ColumnVector result(definition_.get_column(column).type.get_physical_type());
  for (const RowGroup& row_group : row_groups) {
    ASSIGN_OR_RETURN(const ColumnVector values,
                     decode_column(block, row_group, column,
                                   bytes.substr(row_group.extent.offset, row_group.extent.size)));
    result.append_range(values, 0, values.size());
  }
  return result;
}

Result<std::vector<ColumnVector>> BlockReader::decode_row_groups(
    const Block& block, std::span<const RowGroup> row_groups, std::string_view bytes) const {
  std::vector<ColumnVector> columns;
  for (const ColumnDefinition& definition : definition_.columns) {
    ASSIGN_OR_RETURN(ColumnVector column, decode_column(block, row_groups, definition.id, bytes));
    columns.push_back(std::move(column));
  }
  return columns;
}

}  // namespace fenceline
