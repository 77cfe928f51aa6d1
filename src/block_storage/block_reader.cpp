#include "block_storage/block_reader.h"

#include <algorithm>
#include <ranges>

#include "block_storage/page_decoder.h"
#include "block_storage/row_group_slice.h"
#include "common/allocation_guard.h"
#include "common/memory_queue.h"

namespace fenceline {
namespace {

std::optional<std::uint32_t> find_position(const Block& block, ColumnId column) {
  const auto position = std::ranges::find(block.column_ids, column);
  if (position == block.column_ids.end()) return std::nullopt;
  return position - block.column_ids.begin();
}

/// The text of packed pages is small, and is not known before it is decoded.
Result<std::size_t> estimate_decoded_size(const RowGroup& row_group, const ColumnPage& first_page,
                                          std::size_t index, ChunkType type) {
  const std::size_t fixed_size = row_group.row_count * sizeof(std::int64_t);
  if (type != ChunkType::kByteArray || first_page.is_packed) return fixed_size;
  ASSIGN_OR_RETURN(const ChunkPages pages, read_chunk_pages(first_page.columns[index]));
  return fixed_size + pages.uncompressed_size;
}

}  // namespace

ColumnVector repeat_value(const ColumnDefinition& column, const Value& value,
                          std::size_t row_count) {
  ColumnVector values(column.type.get_physical_type());
  for (std::size_t row = 0; row < row_count; ++row) values.append_value(value);
  return values;
}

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

const Value& BlockReader::get_constant(const Block& block, ColumnId column) const {
  const auto constant = block.constants.find(column);
  return constant == block.constants.end() ? definition_.get_column(column).initial_value
                                           : constant->second;
}

ColumnVector BlockReader::make_constant_column(const Block& block, ColumnId column,
                                               std::size_t row_count) const {
  return repeat_value(definition_.get_column(column), get_constant(block, column), row_count);
}

std::size_t BlockReader::get_constant_size(const Block& block, ColumnId column) const {
  if (find_position(block, column)) return 0;
  const auto* bytes = std::get_if<std::string>(&get_constant(block, column));
  return sizeof(std::int64_t) + (bytes != nullptr ? bytes->size() : 0);
}

Result<ColumnVector> BlockReader::decode_column(const Block& block, const RowGroup& row_group,
                                                ColumnId column,
                                                std::string_view row_group_bytes) const {
  const ChunkType type = get_chunk_type(definition_.get_column(column).type);
  const ChunkLocation chunk = locate_chunk(block, row_group, column, type);
  if (chunk.size == 0) {
    RETURN_IF_ERROR(check_allocation());
    return make_constant_column(block, column, row_group.row_count);
  }
  return decode_column_chunk(row_group_bytes.substr(chunk.offset, chunk.size), chunk.type,
                             {0, row_group.row_count});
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
  const auto decoded = cache_->get_memory().find_decoded<DecodedRowGroup>(row_group.extent);
  if (decoded) {
    // Each copy of a pointer is an atomic operation, which would await its cache miss alone.
    for (const auto& column : decoded->columns) __builtin_prefetch(column.get());
  }
  return select_columns(block, row_group, decoded.get(), columns);
}

auto BlockReader::copy_cached_columns(const Block& block, const RowGroup& row_group) const
    -> DecodedRowGroup {
  const auto cached = cache_->get_memory().find_decoded<DecodedRowGroup>(row_group.extent);
  DecodedRowGroup decoded = cached ? *cached : DecodedRowGroup();
  decoded.columns.resize(block.column_ids.size());
  return decoded;
}

void BlockReader::cache_columns(const Block& block, const RowGroup& row_group,
                                std::span<const ColumnId> columns, const RowBatch& batch) const {
  DecodedRowGroup decoded = copy_cached_columns(block, row_group);
  for (const auto& [column, values] : std::views::zip(columns, batch.columns)) {
    if (const std::optional<std::uint32_t> position = find_position(block, column))
      decoded.columns[*position] = values;
  }
  cache_->get_memory().insert_decoded(row_group.extent, std::move(decoded));
}

Task<Result<RowBatch>> BlockReader::read_row_group(const Block& block, const RowGroup& row_group,
                                                   Placement placement,
                                                   std::span<const ColumnId> columns,
                                                   RequestOptions options,
                                                   DecodingMemory* memory) const {
  MemoryQueue::PendingRelease pending_release;
  const auto reserve_size = [&](std::size_t size) {
    pending_release.add_size(size);
    return memory->add_size(size);
  };
  if (memory != nullptr) CO_RETURN_IF_ERROR(reserve_size(row_group.extent.size));
  DecodedRowGroup decoded = copy_cached_columns(block, row_group);
  ChunkRead read{.extent = row_group.extent, .row_count = row_group.row_count};
  for (const auto& [column, values] : std::views::zip(block.column_ids, decoded.columns)) {
    if (values || !std::ranges::contains(columns, column)) continue;
    const ChunkType type = get_chunk_type(definition_.get_column(column).type);
    add_chunk(read, locate_chunk(block, row_group, column, type));
  }
  RowGroupPages group;
  if (auto bytes = find_in_written_block(*cache_, block, row_group.extent)) {
    group = read.select_chunks(*std::move(bytes));
  } else {
    CO_ASSIGN_OR_RETURN(group, co_await cache_.read_pages(read, placement, options));
  }
  // Another statement may have decoded columns during the read.
  const DecodedRowGroup cached = copy_cached_columns(block, row_group);
  for (const auto& [values, cached_values] : std::views::zip(decoded.columns, cached.columns)) {
    if (cached_values) values = cached_values;
  }
  for (std::size_t index = 0; index < read.columns.size(); ++index) {
    const std::uint32_t position = read.columns[index].position;
    if (decoded.columns[position]) continue;
    const auto type = static_cast<ChunkType>(read.columns[index].type);
    if (memory != nullptr) {
      CO_ASSIGN_OR_RETURN(const std::size_t size,
                          estimate_decoded_size(row_group, group.pages.front(), index, type));
      CO_RETURN_IF_ERROR(reserve_size(size));
    }
    CO_ASSIGN_OR_RETURN(ColumnVector values,
                        decode_page_column(group, index, type, row_group.row_count));
    if (memory != nullptr && group.pages.front().is_packed)
      CO_RETURN_IF_ERROR(reserve_size(values.bytes.size()));
    decoded.columns[position] = std::make_shared<ColumnVector>(std::move(values));
  }
  const auto extended = cache_->get_memory().insert_decoded(row_group.extent, std::move(decoded));
  co_return *select_columns(block, row_group, extended.get(), columns);
}

Result<ColumnVector> BlockReader::decode_column(const Block& block,
                                                std::span<const RowGroup> row_groups,
                                                ColumnId column, std::string_view bytes) const {
  ColumnVector result(definition_.get_column(column).type.get_physical_type());
  for (const RowGroup& row_group : row_groups) {
    ASSIGN_OR_RETURN(
        const ColumnVector values,
        decode_column(block, row_group, column, block.get_row_group_bytes(row_group, bytes)));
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
