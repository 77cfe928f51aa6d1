#include "block_storage/block_builder.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>

#include "block_storage/key_counts.h"

namespace fenceline {
namespace {

/// Ends a row group of long values early.
constexpr std::size_t kMaxGroupTextSize = 1 << 20;
constexpr double kTargetBlockSize = 4 << 20;
/// These bound the memory and the time that rewriting a block of compressible rows takes.
constexpr double kTargetDecodedSize = 48 << 20;
constexpr double kTargetRowCount = 512 << 10;
constexpr double kMaxNewFillRatio = 1.125;
constexpr std::size_t kMaxSummaryValueSize = 64;
/// The pool holds all key counts, so those of a row group may take its size divided by this.
constexpr std::size_t kKeyCountsSizeDivisor = 32;

double compute_fill_ratio(std::size_t stored_size, std::size_t decoded_size,
                          std::size_t row_count) {
  return std::max({static_cast<double>(stored_size) / kTargetBlockSize,
                   static_cast<double>(decoded_size) / kTargetDecodedSize,
                   static_cast<double>(row_count) / kTargetRowCount});
}

std::size_t get_text_size(std::span<const ColumnVector> columns, std::uint32_t row) {
  std::size_t size = 0;
  for (const ColumnVector& column : columns) {
    if (!column.bytes.empty()) size += column.get_bytes(row).size();
  }
  return size;
}

std::vector<RowList> divide_into_row_groups(std::span<const ColumnVector> columns, RowList rows) {
  std::vector<RowList> row_groups;
  while (!rows.empty()) {
    std::size_t row_count = 0;
    for (std::size_t text_size = 0;
         row_count < std::min(rows.size(), kRowsPerGroup) && text_size < kMaxGroupTextSize;
         ++row_count) {
      const std::size_t row_size = get_text_size(columns, rows[row_count]);
      // A long row gets its own row group, which lookups of the preceding rows do not read.
      if (row_count > 0 && row_size >= kMaxGroupTextSize) break;
      text_size += row_size;
    }
    row_groups.push_back(rows.first(row_count));
    rows = rows.subspan(row_count);
  }
  return row_groups;
}

/// Divides `rows` as `block` does.
std::vector<RowList> list_group_rows(const Block& block, RowList rows) {
  std::vector<RowList> row_groups;
  for (const RowGroup& group : block.row_groups) {
    row_groups.push_back(rows.first(group.row_count));
    rows = rows.subspan(group.row_count);
  }
  return row_groups;
}

/// Extrapolates from one row group in the middle of `rows`, which lists all rows of `columns`.
double estimate_fill_ratio(const TableDefinition& definition, std::span<const ColumnVector> columns,
                           std::ranges::random_access_range auto&& rows) {
  const std::size_t decoded_size = get_decoded_size(columns);
  std::size_t stored_size = decoded_size;
  if (static_cast<double>(decoded_size) > kTargetBlockSize) {
    const auto middle_rows = rows | std::views::drop(rows.size() / 2) |
                             std::views::take(kRowsPerGroup) |
                             std::ranges::to<std::vector<std::uint32_t>>();
    const RowList sample = divide_into_row_groups(columns, middle_rows)[0];
    const ParquetFile file = encode_parquet(definition.columns, columns, {&sample, 1});
    stored_size = file.row_groups[0].extent.size * decoded_size / get_decoded_size(columns, sample);
  }
  return compute_fill_ratio(stored_size, decoded_size, rows.size());
}

/// Returns the types of the first key column, and of the next ones before a date or a timestamp,
/// which lookups restrict by ranges.
std::vector<PhysicalType> list_counted_types(const TableDefinition& definition,
                                             std::span<const ColumnVector> columns) {
  std::vector<PhysicalType> types;
  for (const ColumnId id : definition.primary_key) {
    const TypeId type = definition.get_column(id).type.id;
    if (!types.empty() &&
        (type == TypeId::kDate || type == TypeId::kTimestamp || type == TypeId::kTimestampTz))
      break;
    types.push_back(columns[definition.get_column_index(id)].physical_type);
  }
  return types;
}

void add_summary(std::vector<ColumnSummary>& summaries, ColumnId id, const ColumnVector& column,
                 RowList rows) {
  ColumnSummary summary{id};
  const auto has_value = [&](std::uint32_t row) { return !column.is_null(row); };
  summary.has_null = !column.null_flags.empty() && !std::ranges::all_of(rows, has_value);
  if (const auto first = std::ranges::find_if(rows, has_value); first != rows.end()) {
    std::uint32_t minimum_row = *first;
    std::uint32_t maximum_row = *first;
    for (const std::uint32_t row : rows | std::views::filter(has_value)) {
      if (compare_key_values(column, row, maximum_row) > 0) {
        maximum_row = row;
      } else if (compare_key_values(column, row, minimum_row) < 0) {
        minimum_row = row;
      }
    }
    append_key_value(summary.minimum, column, minimum_row);
    append_key_value(summary.maximum, column, maximum_row);
  }
  if (std::max(summary.minimum.size(), summary.maximum.size()) <= kMaxSummaryValueSize)
    summaries.push_back(std::move(summary));
}

void add_group_summaries(Block& block, ColumnId id, const ColumnVector& column, RowList rows) {
  const std::vector<RowList> group_rows = list_group_rows(block, rows);
  for (const auto& [group, own_rows] : std::views::zip(block.row_groups, group_rows)) {
    std::vector<ColumnSummary> summaries;
    add_summary(summaries, id, column, own_rows);
    group.summaries += pack_summaries(summaries);
  }
}

}  // namespace

std::set<ColumnId> list_summarized_columns(const TableDefinition& definition) {
  std::set<ColumnId> columns = definition.get_indexed_columns();
  // Any key column of a staging table can be the partition column of the table that it is swapped
  // into.
  columns.insert(definition.primary_key.begin(), definition.primary_key.end());
  return columns;
}

std::size_t get_decoded_size(std::span<const ColumnVector> columns) {
  std::size_t size = 0;
  for (const ColumnVector& column : columns)
    size += column.bytes.size() + column.size() * sizeof(std::int64_t);
  return size;
}

std::size_t get_decoded_size(std::span<const ColumnVector> columns, RowList rows) {
  std::size_t size = rows.size() * columns.size() * sizeof(std::int64_t);
  for (const ColumnVector& column : columns) {
    if (column.bytes.empty()) continue;
    for (const std::uint32_t row : rows) size += column.get_bytes(row).size();
  }
  return size;
}

double get_fill_ratio(const Block& block, std::uint64_t row_count) {
  return compute_fill_ratio(block.get_live_size(), block.decoded_size, row_count);
}

std::size_t estimate_row_group_count(const Block& block) {
  return std::max(block.get_row_count() / kRowsPerGroup, block.decoded_size / kMaxGroupTextSize) +
         1;
}

std::size_t estimate_full_block_size(const TableDefinition& definition,
                                     std::span<const ColumnVector> columns) {
  const auto rows = std::views::iota(0U, static_cast<std::uint32_t>(columns.front().size()));
  return static_cast<std::size_t>(static_cast<double>(get_decoded_size(columns)) /
                                  estimate_fill_ratio(definition, columns, rows));
}

std::vector<RowList> divide_into_blocks(const TableDefinition& definition, const SortedRows& rows) {
  RowList remaining = rows.order;
  const std::size_t decoded_size = get_decoded_size(rows.columns);
  const double fill_ratio = estimate_fill_ratio(definition, rows.columns, remaining);
  const std::size_t block_count = static_cast<std::size_t>(fill_ratio / kMaxNewFillRatio) + 1;
  if (block_count == 1 && !remaining.empty()) return {remaining};
  // The blocks get equal shares of the bytes, because the sizes of rows can be skewed.
  std::vector<RowList> blocks;
  while (!remaining.empty()) {
    const std::size_t max_row_count =
        std::min(remaining.size(), static_cast<std::size_t>(kTargetRowCount * kMaxNewFillRatio));
    std::size_t row_count = 0;
    for (std::size_t size = 0; row_count < max_row_count && size * block_count < decoded_size;)
      size += get_decoded_size(rows.columns, remaining.subspan(row_count++, 1));
    blocks.push_back(remaining.first(row_count));
    remaining = remaining.subspan(row_count);
  }
  return blocks;
}

EncodedBlock encode_rows(const TableDefinition& definition, const SortedRows& rows,
                         RowList block_rows) {
  const std::vector<RowList> row_groups = divide_into_row_groups(rows.columns, block_rows);
  ParquetFile file = encode_parquet(definition.columns, rows.columns, row_groups);
  Block block{.row_groups = std::move(file.row_groups),
              .decoded_size = get_decoded_size(rows.columns, block_rows)};
  for (const ColumnDefinition& column : definition.columns) block.column_ids.push_back(column.id);
  const std::vector<PhysicalType> counted_types = list_counted_types(definition, rows.columns);
  for (const auto& [row_group, group_rows] : std::views::zip(block.row_groups, row_groups)) {
    row_group.first_key = rows.keys.get_bytes(group_rows.front());
    row_group.last_key = rows.keys.get_bytes(group_rows.back());
    if (definition.primary_key.empty()) continue;
    row_group.key_counts = encode_key_counts(counted_types, rows.keys, group_rows,
                                             row_group.extent.size / kKeyCountsSizeDivisor);
  }
  for (const ColumnId id : list_summarized_columns(definition))
    add_summary(block.summaries, id, rows.columns[definition.get_column_index(id)], block_rows);
  for (const ColumnId id : definition.get_indexed_columns())
    add_group_summaries(block, id, rows.columns[definition.get_column_index(id)], block_rows);
  return {std::move(block), std::move(file.bytes)};
}

EncodedBlock encode_block(const TableDefinition& definition, const SortedRows& rows,
                          RowList block_rows) {
  EncodedBlock encoded = encode_rows(definition, rows, block_rows);
  if (encoded.block.row_groups.size() == 1) encoded.block.row_groups.front().summaries.clear();
  return encoded;
}

Status summarize_indexed_columns(const BlockReader& reader, std::string_view bytes, Block& block) {
  for (RowGroup& group : block.row_groups) group.summaries.clear();
  std::vector<std::uint32_t> rows(block.get_row_count());
  std::iota(rows.begin(), rows.end(), 0);
  for (const ColumnId id : reader.get_definition().get_indexed_columns()) {
    ASSIGN_OR_RETURN(const ColumnVector column,
                     reader.decode_column(block, block.row_groups, id, bytes));
    if (!find_summary(block.summaries, id)) add_summary(block.summaries, id, column, rows);
    if (block.row_groups.size() > 1) add_group_summaries(block, id, column, rows);
  }
  return {};
}

void prune_summaries(const TableDefinition& definition, Block& block) {
  const std::set<ColumnId> summarized = list_summarized_columns(definition);
  std::erase_if(block.summaries,
                [&](const ColumnSummary& summary) { return !summarized.contains(summary.column); });
}

}  // namespace fenceline
