#include "block_storage/block_compaction.h"

#include <algorithm>
#include <ranges>

#include "block_storage/block_patch.h"
#include "block_storage/manifest_writer.h"

namespace fenceline {
namespace {

constexpr std::uint64_t kMaxCopiedSizePerFile = 128 << 10;
constexpr std::uint64_t kMaxCopiedSizePerDeadByte = 4;
constexpr std::uint64_t kMaxStepSize = 256 << 20;
constexpr std::size_t kMaxConcurrentBlocks = 2;
/// No column has this ID.
constexpr ColumnId kMarkerColumn{0};

Task<Status> compact_block(WriterServices services, const BlockReader& reader,
                           ManifestBlock& stored) {
  const std::vector<std::size_t> files =
      select_compacted_files(reader.get_definition(), stored.block);
  if (files.empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(const Block block, decompress_block(stored));
  PatchInput input;
  for (const std::size_t index : files) {
    const ObjectReference& file = block.get_file(index);
    const RequestOptions options{services.read_class};
    CO_ASSIGN_OR_RETURN(const SharedBytes bytes,
                        co_await services.cache.read_uncached(file, options));
    for (const auto& [ordinal, group] : std::views::enumerate(block.row_groups)) {
      if (group.extent.object == file.id)
        input.emplace(ordinal, bytes.slice(group.extent.offset, group.extent.size));
    }
    services.sink.discard_object({file});
  }
  const auto copy = [&] { return patch_block(reader, block, input, {}); };
  CO_ASSIGN_OR_RETURN(EncodedBlock encoded,
                      co_await run_on(services.runtime.get_compute_executor(), copy));
  FENCELINE_ASSERT(encoded.block.get_row_count() == stored.row_count);
  CO_ASSIGN_OR_RETURN(
      encoded.block.object,
      co_await services.sink.add_object(ObjectKind::kBlock, std::move(encoded.parquet_bytes)));
  stored = compress_block(std::move(encoded.block));
  co_return Status();
}

}  // namespace

std::vector<std::size_t> select_compacted_files(const TableDefinition& definition,
                                                const Block& block) {
  // Without a primary key, the entries of an index name the newest file.
  if (block.sliced_files.empty() ||
      (definition.primary_key.empty() && !definition.indexes.empty()) ||
      !std::ranges::equal(block.column_ids, definition.columns, {}, {}, &ColumnDefinition::id)) {
    return {};
  }
  auto files = std::ranges::to<std::vector>(std::views::iota(0UZ, block.get_file_count()));
  const auto get_allowed_size = [&] { return (files.size() - 1) * kMaxCopiedSizePerFile; };
  std::uint64_t size = block.get_stored_size();
  const std::uint64_t live_size = block.get_live_size();
  if (live_size <= get_allowed_size() + (size - live_size) * kMaxCopiedSizePerDeadByte)
    return files;
  std::ranges::stable_sort(files, {},
                           [&](std::size_t index) { return block.get_file(index).size; });
  for (; files.size() > 1 && size > get_allowed_size(); files.pop_back())
    size -= block.get_file(files.back()).size;
  // Merging only two would rewrite a manifest after nearly every change.
  if (files.size() <= 2) files.clear();
  return files;
}

std::string make_compaction_marker(const TableDefinition& definition,
                                   std::span<const ManifestBlock> blocks) {
  const bool is_compact = std::ranges::all_of(blocks, [&](const ManifestBlock& stored) {
    return select_compacted_files(definition, stored.block).empty();
  });
  return is_compact ? "" : pack_summaries(std::array{ColumnSummary{kMarkerColumn}});
}

bool needs_compaction(const ManifestEntry& entry) {
  return find_summary(entry.summaries, kMarkerColumn).has_value();
}

Task<Result<PartitionContent>> compact_blocks(WriterServices services,
                                              const TableDefinition& definition,
                                              PartitionContent content) {
  std::vector<std::size_t> indexes;
  std::uint64_t size = 0;
  for (const auto& [index, entry] : std::views::enumerate(content.get_view().list_manifests())) {
    if (size >= kMaxStepSize || !needs_compaction(entry)) continue;
    indexes.push_back(static_cast<std::size_t>(index));
    size += entry.byte_count;
  }
  ManifestWriter manifests(services.cache, services.sink, definition, content.get_view());
  manifests.select_each_manifest(indexes);
  CO_ASSIGN_OR_RETURN(std::vector<ManifestBlock> blocks, co_await manifests.load_blocks());
  const BlockReader reader(services.cache, definition);
  const auto start_block = [&](std::size_t index) {
    return compact_block(services, reader, blocks[index]);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(blocks.size(), kMaxConcurrentBlocks, start_block));
  CO_ASSIGN_OR_RETURN(PartitionContent result,
                      co_await manifests.replace_blocks(std::move(blocks)));
  result.indexes = content.indexes;
  co_return result;
}

}  // namespace fenceline
