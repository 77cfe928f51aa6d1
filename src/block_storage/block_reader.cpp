#include "block_storage/block_reader.h"

#include <algorithm>
#include <numeric>

#include "block_storage/parquet_codec.h"

namespace fenceline {
namespace {

std::optional<std::uint32_t> find_position(const Block& block, ColumnId column) {
  const auto position = std::ranges::find(block.column_ids, column);
  if (position == block.column_ids.end()) return std::nullopt;
  return position - block.column_ids.begin();
}

}  // namespace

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
  const auto& sizes = row_group.chunk_sizes;
  const std::size_t offset =
      std::accumulate(sizes.begin(), sizes.begin() + *position, std::size_t{0});
  return decode_column_chunk(row_group_bytes.substr(offset, sizes[*position]),
                             definition_.get_column(column).type, row_group.row_count);
}

std::optional<RowBatch> BlockReader::find_row_group(const Block& block, const RowGroup& row_group,
                                                    std::span<const ColumnId> columns) const {
  RowBatch batch{.row_count = row_group.row_count};
  batch.columns.reserve(columns.size());
  for (const ColumnId column : columns) {
    if (const std::optional<std::uint32_t> position = find_position(block, column)) {
      batch.columns.push_back(cache_.find_decoded<ColumnVector>(row_group.extent, *position));
      if (!batch.columns.back()) return std::nullopt;
    } else {
      batch.columns.push_back(
          std::make_shared<ColumnVector>(make_constant_column(block, column, row_group.row_count)));
    }
  }
  return batch;
}

Task<Result<RowBatch>> BlockReader::read_row_group(const Block& block, const RowGroup& row_group,
                                                   std::span<const ColumnId> columns,
                                                   RequestOptions options) const {
  if (std::optional<RowBatch> batch = find_row_group(block, row_group, columns)) co_return *batch;
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes,
                      co_await cache_.read_extent(row_group.extent, options));
  RowBatch batch{.row_count = row_group.row_count};
  for (const ColumnId column : columns) {
    CO_ASSIGN_OR_RETURN(ColumnVector values,
                        decode_column(block, row_group, column, bytes.get_view()));
    const std::optional<std::uint32_t> position = find_position(block, column);
    batch.columns.push_back(
        position ? cache_.insert_decoded(row_group.extent, std::move(values), *position)
                 : std::make_shared<ColumnVector>(std::move(values)));
  }
  co_return batch;
}

Result<std::vector<ColumnVector>> BlockReader::decode_block(const Block& block,
                                                            std::string_view bytes) const {
  std::vector<ColumnVector> columns;
  for (const ColumnDefinition& definition : definition_.columns) {
    ColumnVector& column = columns.emplace_back(definition.type.get_physical_type());
    for (const RowGroup& row_group : block.row_groups) {
      ASSIGN_OR_RETURN(const ColumnVector values,
                       decode_column(block, row_group, definition.id,
                                     bytes.substr(row_group.extent.offset, row_group.extent.size)));
      column.append_range(values, 0, values.size());
    }
  }
  return columns;
}

}  // namespace fenceline
