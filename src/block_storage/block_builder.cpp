#include "block_storage/block_builder.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "block_storage/block_index.h"
#include "common/checksum.h"

namespace fenceline {
namespace {

constexpr std::size_t kRowsPerGroup = 1024;
/// Ends a row group of long values early.
constexpr std::size_t kMaxGroupTextSize = 1 << 20;
/// Bounds the memory that rewriting a block of highly compressible rows takes.
constexpr std::size_t kMaxDecodedBlockSize = 48 << 20;
constexpr std::size_t kMaxSummaryValueSize = 64;

std::vector<RowList> divide_into_row_groups(std::span<const ColumnVector> columns, RowList rows) {
  std::vector<RowList> row_groups;
  while (!rows.empty()) {
    std::size_t row_count = 0;
    for (std::size_t text_size = 0;
         row_count < std::min(rows.size(), kRowsPerGroup) && text_size < kMaxGroupTextSize;
         ++row_count) {
      for (const ColumnVector& column : columns) {
        if (!column.bytes.empty()) text_size += column.get_bytes(rows[row_count]).size();
      }
    }
    row_groups.push_back(rows.first(row_count));
    rows = rows.subspan(row_count);
  }
  return row_groups;
}

ColumnSummary summarize_column(ColumnId id, const ColumnVector& column,
                               std::span<const RowList> row_groups) {
  ColumnSummary summary{id};
  EncodedKey key;
  for (const std::uint32_t row : row_groups | std::views::join) {
    summary.has_null |= column.is_null(row);
    if (column.is_null(row)) continue;
    key.clear();
    append_key_value(key, column, row);
    if (summary.minimum.empty() || key < summary.minimum) summary.minimum = key;
    if (key > summary.maximum) summary.maximum = key;
  }
  return summary;
}

}  // namespace

std::vector<RowList> divide_into_blocks(const TableDefinition& definition, const SortedRows& rows) {
  const RowList order = rows.order;
  std::size_t decoded_size = 0;
  for (const ColumnVector& column : rows.columns) {
    decoded_size += column.bytes.size() + column.size() * sizeof(std::int64_t);
  }
  std::size_t block_count = 1;
  if (decoded_size > kTargetBlockSize) {
    const RowList sample =
        divide_into_row_groups(rows.columns,
                               order.subspan(order.size() / 2)
                                   .first(std::min(kRowsPerGroup, order.size() - order.size() / 2)))
            .front();
    const ParquetFile file = encode_parquet(definition.columns, rows.columns, {&sample, 1});
    const std::size_t encoded_size = file.row_groups[0].extent.size * order.size() / sample.size();
    block_count +=
        std::max(encoded_size / (kTargetBlockSize * 9 / 8), decoded_size / kMaxDecodedBlockSize);
  }
  std::vector<RowList> blocks;
  for (const auto block : order | std::views::chunk(order.size() / block_count + 1)) {
    blocks.emplace_back(block);
  }
  return blocks;
}

EncodedBlock encode_block(const TableDefinition& definition, const SortedRows& rows,
                          RowList block_rows) {
  const std::vector<RowList> row_groups = divide_into_row_groups(rows.columns, block_rows);
  ParquetFile file = encode_parquet(definition.columns, rows.columns, row_groups);
  EncodedBlock encoded{{.row_groups = std::move(file.row_groups)}, std::move(file.bytes)};
  for (const ColumnDefinition& column : definition.columns)
    encoded.block.column_ids.push_back(column.id);
  for (const auto& [row_group, group_rows] :
       std::views::zip(encoded.block.row_groups, row_groups)) {
    row_group.first_key = rows.keys.get_bytes(group_rows.front());
    row_group.last_key = rows.keys.get_bytes(group_rows.back());
  }
  index_block(definition, rows.columns, row_groups, encoded);
  return encoded;
}

void index_block(const TableDefinition& definition, std::span<const ColumnVector> columns,
                 std::span<const RowList> row_groups, EncodedBlock& encoded) {
  const std::set<ColumnId> indexed_columns = definition.get_indexed_columns();
  std::set<ColumnId> summarized_columns = indexed_columns;
  // Any key column of a staging table can be the partition column of the table that it is swapped
  // into.
  summarized_columns.insert(definition.primary_key.begin(), definition.primary_key.end());
  Block& block = encoded.block;
  block.summaries.clear();
  for (const ColumnId id : summarized_columns) {
    ColumnSummary summary =
        summarize_column(id, columns[definition.get_column_index(id)], row_groups);
    if (std::max(summary.minimum.size(), summary.maximum.size()) <= kMaxSummaryValueSize) {
      block.summaries.push_back(std::move(summary));
    }
  }
  block.indexes.clear();
  block.index_object.reset();
  if (row_groups.size() == 1) return;
  for (const ColumnId id : indexed_columns) {
    for (const std::string& page :
         build_index_pages(columns[definition.get_column_index(id)], row_groups)) {
      block.indexes[id].push_back(
          {{}, encoded.index_bytes.size(), page.size(), compute_checksum(page)});
      encoded.index_bytes += page;
    }
  }
}

}  // namespace fenceline
