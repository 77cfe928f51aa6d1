#include <algorithm>
#include <numeric>
#include <ranges>

#include "block_storage/parquet_splice.h"
#include "block_storage/partition_content.h"
#include "block_storage/row_group_slice.h"
#include "support/value_generator.h"

namespace fenceline {
namespace {

ColumnId draw_column_id() { return {draw_integer<std::uint32_t>()}; }

/// Some objects belong to `writer`, and some blocks have enough row groups to be compressed.
Block draw_block(const TransactionId& writer) {
  const auto draw_object = [&](ObjectKind kind) {
    ObjectReference object = draw_reference(kind);
    if (writer != TransactionId() && draw_boolean()) object.id.transaction = writer;
    return object;
  };
  Block block{draw_object(ObjectKind::kBlock), draw_list(1, 3, draw_column_id)};
  for (const ColumnId id : draw_list(0, 2, draw_column_id))
    block.constants[id] = draw_value(draw_column_type());
  block.summaries = draw_list(0, 2, [] {
    return ColumnSummary{draw_column_id(), draw_bytes(), draw_bytes(), draw_boolean()};
  });
  block.sliced_files = draw_list(0, 3, [&] { return draw_object(ObjectKind::kBlock); });
  block.slices_size = draw_integer<std::uint64_t>();
  block.row_groups = draw_list(1, 20, [&] {
    const std::size_t file_index = draw_integer<std::uint32_t>() % block.get_file_count();
    RowGroup group{draw_extent(block.get_file(file_index).id),
                   draw_integer<std::uint32_t>(),
                   {},
                   draw_bytes(),
                   draw_bytes(),
                   0,
                   draw_bytes()};
    group.extent.size = 0;
    while (group.chunk_sizes.size() < block.column_ids.size())
      group.extent.size += group.chunk_sizes.emplace_back(draw_integer<std::uint32_t>());
    return group;
  });
  if (draw_boolean()) block.index_object = draw_object(ObjectKind::kIndex);
  block.decoded_size = draw_integer<std::uint64_t>();
  return block;
}

bool are_equal(const Block& left, const Block& right) {
  const auto tie_group = [](const RowGroup& group) {
    return std::tie(group.extent, group.row_count, group.chunk_sizes, group.first_key,
                    group.last_key, group.first_row, group.summaries);
  };
  const auto tie_summary = [](const ColumnSummary& summary) {
    return std::tie(summary.column, summary.minimum, summary.maximum, summary.has_null);
  };
  const auto tie_block = [](const Block& block) {
    return std::tie(block.object, block.column_ids, block.constants, block.index_object,
                    block.decoded_size, block.sliced_files, block.slices_size);
  };
  return tie_block(left) == tie_block(right) &&
         std::ranges::equal(left.summaries, right.summaries, {}, tie_summary, tie_summary) &&
         std::ranges::equal(left.row_groups, right.row_groups, {}, tie_group, tie_group);
}

TEST(BlockFormat, round_trips_manifests) {
  check_property([] {
    // An inline manifest has no ID.
    const ObjectReference object =
        draw_boolean() ? draw_reference(ObjectKind::kManifest) : ObjectReference();
    std::vector<Block> blocks = draw_list(1, 3, [&] { return draw_block(object.id.transaction); });
    std::vector<ManifestBlock> compressed;
    std::ranges::transform(blocks, std::back_inserter(compressed), compress_block);
    const std::string bytes = encode_manifest(compressed, object.id.transaction);
    const Manifest manifest = decode_manifest(object, bytes).value();
    RC_ASSERT(manifest.blocks.size() == blocks.size());
    std::uint64_t next_row = 0;
    for (const auto& [stored, block] : std::views::zip(manifest.blocks, blocks)) {
      for (RowGroup& group : block.row_groups)
        group.first_row = std::exchange(next_row, next_row + group.row_count);
      RC_ASSERT(are_equal(decompress_block(stored).value(), block));
      RC_ASSERT(stored.first_key == block.row_groups.front().first_key);
      RC_ASSERT(stored.last_key == block.row_groups.back().last_key);
      RC_ASSERT(stored.row_count == block.get_row_count());
    }
    RC_ASSERT(encode_manifest(manifest.blocks, object.id.transaction) == bytes);
  });
}

TEST(BlockFormat, round_trips_manifest_lists) {
  check_property([] {
    const std::vector<std::string> keys = draw_list(1, 5, draw_bytes);
    PartitionContent content;
    std::vector<ManifestEntry> entries;
    for (const std::string& key : keys) {
      content.append_manifest(entries.emplace_back(
          draw_reference(ObjectKind::kManifest), "", draw_integer<std::uint32_t>(),
          draw_integer<std::uint32_t>(), key, keys.front(), content.row_count));
    }
    const auto tie_entry = [](const ManifestEntry& entry) {
      return std::tie(entry.object, entry.inline_bytes, entry.row_count, entry.byte_count,
                      entry.last_key, entry.summaries, entry.first_row);
    };
    RC_ASSERT(
        std::ranges::equal(content.get_view().list_manifests(), entries, {}, tie_entry, tie_entry));
  });
}

TEST(BlockFormat, round_trips_columns_through_parquet_and_slices) {
  check_property([] {
    const std::size_t row_count = 1 + draw_integer<std::size_t>(70);
    std::vector<ColumnDefinition> definitions;
    std::vector<ColumnVector> columns;
    for (const DataType& type : draw_list(1, 3, draw_column_type)) {
      definitions.push_back({.name = std::to_string(columns.size()), .type = type});
      columns.push_back(draw_column(type, row_count));
    }
    std::vector<std::uint32_t> rows(row_count);
    std::ranges::iota(rows, 0U);
    ParquetFile file = encode_parquet(definitions, columns, std::array{RowList(rows)});
    const std::array<std::string_view, 1> sources = {file.bytes};
    RC_ASSERT(splice_parquet(definitions, file.row_groups, sources).value() == file.bytes);
    const RowGroup& group = file.row_groups.front();
    const std::string bytes = file.bytes.substr(group.extent.offset, group.extent.size);
    RC_ASSERT(verify_extent(group.extent, bytes).has_value());

    std::vector<ChunkLocation> chunks;
    std::size_t offset = 0;
    for (const auto& [definition, size] : std::views::zip(definitions, group.chunk_sizes))
      chunks.push_back(
          {std::exchange(offset, offset + size), size, get_chunk_type(definition.type)});
    std::vector<std::optional<ChunkType>> types;
    for (const ChunkLocation& chunk : chunks) types.emplace_back(chunk.type);
    const RowBatch slice =
        decode_slice(evaluate_slice(bytes, row_count, chunks, {}).value(), types).value();
    const std::size_t first = draw_integer(row_count);
    const RowRange range{first, first + 1 + draw_integer(row_count - first)};
    for (const auto& [column, chunk, sliced] : std::views::zip(columns, chunks, slice.columns)) {
      RC_ASSERT((list_values(*sliced) == list_values(column)));
      ColumnVector expected(column.physical_type);
      expected.append_range(column, range.first, range.size());
      const auto decoded =
          decode_column_chunk(bytes.substr(chunk.offset, chunk.size), chunk.type, range);
      RC_ASSERT((list_values(decoded.value()) == list_values(expected)));
    }
  });
}

}  // namespace
}  // namespace fenceline
