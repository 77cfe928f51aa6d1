#include "block_storage/manifest_writer.h"

#include <algorithm>
#include <ranges>

#include "block_storage/block_builder.h"

namespace fenceline {
namespace {

/// A manifest below this size lists few row groups.
constexpr std::size_t kMinManifestSize = 4 << 10;
/// A manifest with a sliced block is likely to be rewritten by further small changes.
constexpr std::size_t kMaxSlicedManifestSize = 24 << 10;

/// Appends `blocks` to `parts`, and halves each part with a sliced block down to `max_size` bytes.
void append_parts(std::span<const ManifestBlock> blocks, std::size_t max_size,
                  std::vector<std::span<const ManifestBlock>>& parts) {
  const auto is_sliced = [](const ManifestBlock& stored) {
    return !stored.block.sliced_files.empty();
  };
  if (blocks.size() == 1 || std::ranges::none_of(blocks, is_sliced) ||
      encode_manifest(blocks, {}).size() <= max_size) {
    return parts.push_back(blocks);
  }
  append_parts(blocks.first(blocks.size() / 2), max_size, parts);
  append_parts(blocks.subspan(blocks.size() / 2), max_size, parts);
}

/// Returns nothing if the manifest of `blocks` is too large.
std::optional<PartitionContent> make_inline_content(const TableDefinition& definition,
                                                    std::span<const ManifestBlock> blocks) {
  if (blocks.size() > kMaxManifestBlockCount) return std::nullopt;
  // The row groups alone mostly rule it out before any encoding.
  std::size_t min_size = 0;
  for (const ManifestBlock& stored : blocks)
    min_size +=
        stored.compressed_row_groups.size() + stored.block.row_groups.size() * sizeof(Checksum);
  if (min_size > kMaxInlineManifestSize) return std::nullopt;
  PartitionContent content{.inline_manifest = encode_manifest(blocks, {})};
  if (content.inline_manifest.size() > kMaxInlineManifestSize) return std::nullopt;
  for (const ManifestBlock& stored : blocks) {
    content.row_count += stored.row_count;
    content.byte_count += stored.block.get_stored_size();
  }
  content.summaries = summarize_blocks(blocks, definition.get_indexed_columns());
  return content;
}

}  // namespace

std::string summarize_blocks(std::span<const ManifestBlock> blocks,
                             const std::set<ColumnId>& columns) {
  const auto summary_lists = blocks | std::views::transform(&ManifestBlock::block) |
                             std::views::transform(&Block::summaries);
  return pack_summaries(merge_summaries(summary_lists, columns));
}

void append_manifest_entry(const TableDefinition& definition, const ObjectReference& object,
                           std::span<const ManifestBlock> blocks, PartitionContent& content) {
  const std::string summaries = summarize_blocks(blocks, definition.get_indexed_columns());
  ManifestEntry entry{.object = object, .last_key = blocks.back().last_key, .summaries = summaries};
  for (const ManifestBlock& stored : blocks) {
    entry.row_count += stored.row_count;
    entry.byte_count += stored.block.get_stored_size();
  }
  content.append_manifest(entry);
}

void ManifestWriter::narrow_selection(const RowDelta& delta) {
  if (entries_.size() <= 1 || delta.is_empty()) return;
  std::vector<std::size_t> indexes;
  // The last manifest takes what follows all keys, and the rows without a key.
  const std::span<const ManifestEntry> earlier = std::span(entries_).first(entries_.size() - 1);
  const auto add_partition_point = [&](auto precedes) {
    indexes.push_back(static_cast<std::size_t>(std::ranges::partition_point(earlier, precedes) -
                                               earlier.begin()));
  };
  if (!delta.inserted.empty()) {
    for (const std::uint32_t row : {delta.inserted.front(), delta.inserted.back()}) {
      const std::string_view key = delta.new_rows->keys.get_bytes(row);
      add_partition_point(
          [&](const ManifestEntry& entry) { return key.empty() || entry.last_key < key; });
    }
  }
  if (!delta.deleted.empty()) {
    for (const std::uint64_t row : {delta.deleted.front(), delta.deleted.back()}) {
      add_partition_point(
          [&](const ManifestEntry& entry) { return entry.first_row + entry.row_count <= row; });
    }
  }
  first_ = std::ranges::min(indexes);
  end_ = std::ranges::max(indexes) + 1;
  if (first_ > 0 && entries_[first_ - 1].object.size < kMinManifestSize) --first_;
  if (end_ < entries_.size() && entries_[end_].object.size < kMinManifestSize) ++end_;
}

Task<Result<PartitionContent>> ManifestWriter::replace_blocks(
    std::vector<ManifestBlock> blocks) const {
  for (const ManifestEntry& entry : get_selection()) {
    if (!entry.is_inline()) sink_.discard_object({entry.object});
  }
  for (ManifestBlock& stored : blocks) prune_summaries(definition_, stored.block);
  const std::set<ColumnId> columns = list_summarized_columns(definition_);
  std::vector<std::string> summary_lists{summarize_blocks(blocks, columns)};
  PartitionContent content;
  if (get_selection().size() < entries_.size()) {
    summary_lists.emplace_back(content_.summaries);
  } else if (blocks.empty()) {
    co_return content;
  } else if (auto inline_content = make_inline_content(definition_, blocks)) {
    co_return *std::move(inline_content);
  }
  content.summaries = pack_summaries(merge_summaries(summary_lists, columns));

  for (const ManifestEntry& entry : std::span(entries_).first(first_))
    content.append_manifest(entry);
  // Each change also rewrites the manifest list, which smaller manifests would only lengthen.
  const std::size_t max_sliced_size =
      std::max(kMaxSlicedManifestSize, content_.manifest_list.size());
  std::vector<std::span<const ManifestBlock>> parts;
  // Equal parts leave room for further blocks in each.
  std::span<const ManifestBlock> remaining = blocks;
  for (std::size_t count = (blocks.size() + kMaxManifestBlockCount - 1) / kMaxManifestBlockCount;
       count > 0; --count) {
    const std::span<const ManifestBlock> part = remaining.first(remaining.size() / count);
    remaining = remaining.subspan(part.size());
    append_parts(part, max_sliced_size, parts);
  }
  for (const std::span<const ManifestBlock> part : parts) {
    std::string bytes = encode_manifest(part, sink_.get_transaction_id());
    CO_ASSIGN_OR_RETURN(const ObjectReference object,
                        co_await sink_.add_object(ObjectKind::kManifest, std::move(bytes)));
    append_manifest_entry(definition_, object, part, content);
  }
  for (const ManifestEntry& entry : std::span(entries_).subspan(end_))
    content.append_manifest(entry);
  co_return content;
}

}  // namespace fenceline
