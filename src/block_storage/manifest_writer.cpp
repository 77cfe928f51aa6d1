#include "block_storage/manifest_writer.h"

#include <algorithm>
#include <ranges>

#include "block_storage/block_builder.h"
#include "block_storage/block_compaction.h"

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
  const std::string summaries = summarize_blocks(blocks, definition.get_indexed_columns()) +
                                make_compaction_marker(definition, blocks);
  ManifestEntry entry{.object = object, .last_key = blocks.back().last_key, .summaries = summaries};
  for (const ManifestBlock& stored : blocks) {
    entry.row_count += stored.row_count;
    entry.byte_count += stored.block.get_stored_size();
  }
  content.append_manifest(entry);
}

std::vector<std::pair<RowDelta, std::uint64_t>> ManifestWriter::narrow_selection(RowDelta delta) {
  if (entries_.size() <= 1 || delta.is_empty()) return {{delta, content_.row_count}};
  // The last manifest takes what follows all keys, and the rows without a key.
  std::vector<RowDelta> deltas;
  for (const ManifestEntry& entry : std::span(entries_).first(entries_.size() - 1)) {
    const EncodedKey next_key = entry.last_key.empty() ? "" : EncodedKey(entry.last_key) + '\0';
    deltas.push_back(delta.take_before(next_key, entry.first_row + entry.row_count));
  }
  deltas.push_back(delta);
  const auto is_changed = [&](std::size_t index) {
    return index < deltas.size() && !deltas[index].is_empty();
  };
  std::vector<std::pair<RowDelta, std::uint64_t>> changes;
  runs_.clear();
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    const ManifestEntry& entry = entries_[index];
    const bool is_neighbour = (index > 0 && is_changed(index - 1)) || is_changed(index + 1);
    if (!is_changed(index) && (!is_neighbour || entry.object.size >= kMinManifestSize)) continue;
    if (runs_.empty() || runs_.back().end != index) {
      runs_.push_back({index});
      changes.emplace_back(deltas[index], 0);
    }
    runs_.back().end = index + 1;
    runs_.back().row_count +=
        entry.row_count + deltas[index].inserted.size() - deltas[index].deleted.size();
    changes.back().first.extend(deltas[index]);
    changes.back().second = entry.first_row + entry.row_count;
  }
  return changes;
}

void ManifestWriter::select_each_manifest(std::span<const std::size_t> indexes) {
  FENCELINE_ASSERT(!indexes.empty());
  runs_.clear();
  for (const std::size_t index : indexes)
    runs_.push_back({index, index + 1, entries_[index].row_count});
}

ManifestEntries ManifestWriter::list_selected_entries() const {
  ManifestEntries entries;
  for (const Run& run : runs_)
    entries.insert(entries.end(), entries_.begin() + run.first, entries_.begin() + run.end);
  return entries;
}

Task<Result<std::vector<ManifestBlock>>> ManifestWriter::load_blocks() const {
  const ManifestEntries entries = list_selected_entries();
  co_return co_await load_manifest_blocks(cache_, entries);
}

Task<Result<PartitionContent>> ManifestWriter::replace_blocks(
    std::vector<ManifestBlock> blocks) const {
  const ManifestEntries selected = list_selected_entries();
  for (const ManifestEntry& entry : selected) {
    if (!entry.is_inline()) sink_.discard_object({entry.object});
  }
  for (ManifestBlock& stored : blocks) prune_summaries(definition_, stored.block);
  const std::set<ColumnId> columns = list_summarized_columns(definition_);
  std::vector<std::string> summary_lists{summarize_blocks(blocks, columns)};
  PartitionContent content;
  if (selected.size() < entries_.size()) {
    summary_lists.emplace_back(content_.summaries);
  } else if (blocks.empty()) {
    co_return content;
  } else if (auto inline_content = make_inline_content(definition_, blocks)) {
    content = *std::move(inline_content);
  }
  content.source_tables = content_.source_tables;
  content.is_append_only = content_.is_append_only || content_.is_empty();
  if (!content.inline_manifest.empty()) co_return content;
  content.summaries = pack_summaries(merge_summaries(summary_lists, columns));

  std::span<const ManifestBlock> remaining = blocks;
  std::size_t index = 0;
  for (const Run& run : runs_) {
    for (; index < run.first; ++index) content.append_manifest(entries_[index]);
    std::size_t block_count = remaining.size();
    if (&run != &runs_.back()) {
      std::uint64_t row_count = 0;
      for (block_count = 0; row_count < run.row_count; ++block_count)
        row_count += remaining[block_count].row_count;
      FENCELINE_ASSERT(row_count == run.row_count);
    }
    CO_RETURN_IF_ERROR(co_await append_manifests(remaining.first(block_count), content));
    remaining = remaining.subspan(block_count);
    index = run.end;
  }
  for (; index < entries_.size(); ++index) content.append_manifest(entries_[index]);
  co_return content;
}

Task<Status> ManifestWriter::append_manifests(std::span<const ManifestBlock> blocks,
                                              PartitionContent& content) const {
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
  co_return Status();
}

}  // namespace fenceline
