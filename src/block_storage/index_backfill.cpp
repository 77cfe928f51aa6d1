#include "block_storage/index_backfill.h"

#include <algorithm>
#include <ranges>

#include "block_storage/block_builder.h"
#include "block_storage/index_order.h"
#include "block_storage/manifest_writer.h"

namespace fenceline {
namespace {

/// A block's file, one decoded column, and the entries of that column.
constexpr std::size_t kBlockMemorySize = 16 << 20;
constexpr std::size_t kMaxConcurrentBlocks = 8;
/// Bounds the work that a takeover wastes, and the manifests that are encoded under the lock.
constexpr std::size_t kMaxStepBlockCount = 4 * kMaxManifestBlockCount;
/// If a bulk insert has spread the step's blocks over more manifests than this, and their size has
/// grown by more than this factor, the blocks get no bounds. Slices increase only their number.
constexpr std::size_t kMaxReplacedManifestCount = 16;
constexpr std::uint64_t kMaxManifestGrowthFactor = 4;

EncodedKey encode_ordinal(std::uint64_t ordinal) {
  EncodedKey position;
  append_big_endian(position, ordinal);
  return position;
}

EncodedKey get_position(const ManifestBlock& stored) {
  return stored.first_key.empty() ? encode_ordinal(stored.first_row) : stored.first_key;
}

/// Without a key, only a block that a deletion has moved across `end_position` can span it. That
/// block has its entries, and reading it again could prevent all progress.
bool may_lack_entries(const ManifestBlock& stored, std::string_view end_position) {
  if (end_position.empty()) return true;
  if (!stored.first_key.empty()) return stored.first_key < end_position;
  return encode_ordinal(stored.first_row + stored.row_count) <= end_position;
}

/// Returns the index of the first manifest that ends at or after `position`, or else of the last.
std::size_t find_manifest_index(std::span<const ManifestEntry> entries, std::string_view position) {
  const auto precedes = [&](const ManifestEntry& entry) {
    return entry.last_key.empty() ? encode_ordinal(entry.first_row + entry.row_count - 1) < position
                                  : entry.last_key < position;
  };
  const auto earlier = entries.first(entries.size() - 1);
  return static_cast<std::size_t>(std::ranges::partition_point(earlier, precedes) -
                                  earlier.begin());
}

bool lacks_backfill(const ContentView& content, ColumnId column) {
  return needs_index_build(content, column) && !find_backfill(content.indexes, column);
}

struct LoadedBlock {
  Block block;
  SharedBytes bytes;
};

/// The result has the bounds of each indexed column.
Task<Result<LoadedBlock>> load_block(WriterServices services, const BlockReader& reader,
                                     const ManifestBlock& stored) {
  LoadedBlock loaded;
  CO_ASSIGN_OR_RETURN(loaded.block, decompress_block(stored));
  const RequestOptions options{services.read_class};
  CO_ASSIGN_OR_RETURN(loaded.bytes,
                      co_await read_block_files(services.cache, loaded.block, options));
  const auto summarize = [&] {
    return summarize_indexed_columns(reader, loaded.bytes.get_view(), loaded.block);
  };
  CO_RETURN_IF_ERROR(co_await run_on(services.runtime.get_compute_executor(), summarize));
  co_return loaded;
}

Task<Result<EntryList>> list_entries(WriterServices services, const BlockReader& reader,
                                     const LoadedBlock& loaded, ColumnId column) {
  const auto list = [&] {
    return list_block_entries(reader, loaded.block, loaded.bytes.get_view(), {&column, 1});
  };
  CO_ASSIGN_OR_RETURN(auto lists, co_await run_on(services.runtime.get_compute_executor(), list));
  co_return std::move(lists.front());
}

/// Gives `content` the bounds of `column`, if each of its manifests has them.
void add_partition_summary(PartitionContent& content, ColumnId column) {
  if (find_summary(content.summaries, column)) return;
  const ManifestEntries entries = content.get_view().list_manifests();
  content.summaries += pack_summaries(merge_summaries(
      entries | std::views::transform(&ManifestEntry::summaries), std::views::single(column)));
}

}  // namespace

bool needs_backfill_start(const TableDefinition& definition, const ContentView& content) {
  return std::ranges::any_of(definition.get_indexed_columns(),
                             [&](ColumnId column) { return lacks_backfill(content, column); });
}

PartitionContent start_backfill(const TableDefinition& definition, PartitionContent content,
                                TransactionId transaction) {
  std::vector<PartitionIndex> indexes = unpack_indexes(content.indexes);
  for (const ColumnId column : definition.get_indexed_columns()) {
    if (lacks_backfill(content.get_view(), column))
      indexes.emplace_back(column).backfill = BackfillState{transaction, {}, content.row_count};
  }
  content.indexes = pack_indexes(indexes);
  return content;
}

IndexBackfill::IndexBackfill(const TableDefinition& definition, PartitionContent base)
    : definition_(definition), base_(std::move(base)) {
  const std::set<ColumnId> columns = definition.get_indexed_columns();
  for (PartitionIndex& index : unpack_indexes(base_.indexes)) {
    if (!index.backfill || !columns.contains(index.column)) continue;
    if (targets_.empty()) end_position_ = index.backfill->end_position;
    if (index.backfill->end_position != end_position_) continue;
    targets_.push_back(
        {index.column, *index.backfill, take_backfilled_segments(index), index.is_ordered});
  }
  FENCELINE_ASSERT(!targets_.empty());
}

Task<Result<std::vector<ManifestBlock>>> IndexBackfill::load_next_blocks(WriterServices services) {
  const ManifestEntries entries = base_.get_view().list_manifests();
  std::size_t end =
      end_position_.empty() ? entries.size() : find_manifest_index(entries, end_position_) + 1;
  std::vector<ManifestBlock> blocks;
  while (blocks.empty() && end > 0) {
    const std::span<const ManifestEntry> entry(&entries[--end], 1);
    loaded_manifests_size_ += entries[end].object.size;
    CO_ASSIGN_OR_RETURN(blocks,
                        co_await load_manifest_blocks(services.cache, entry, services.read_class));
    std::erase_if(blocks, [&](const ManifestBlock& stored) {
      return !may_lack_entries(stored, end_position_);
    });
  }
  co_return blocks;
}

Task<Status> IndexBackfill::write_segments(WriterServices services, std::size_t memory_size) {
  // Half is for the blocks, a quarter for the entries, and a quarter for their encoding.
  const std::size_t batch_size =
      std::clamp(memory_size / 2 / kBlockMemorySize, 1UZ, kMaxConcurrentBlocks);
  max_buffer_size_ = memory_size / 4;
  std::vector<ManifestBlock> blocks;
  do {
    if (blocks.empty()) {
      CO_ASSIGN_OR_RETURN(blocks, co_await load_next_blocks(services));
    }
    remaining_row_count_ = 0;
    if (blocks.empty()) break;
    const auto batch = std::span(blocks).last(std::min(blocks.size(), batch_size));
    CO_RETURN_IF_ERROR(co_await add_blocks(services, batch));
    if (last_position_.empty()) last_position_ = get_position(batch.back());
    end_position_ = get_position(batch.front());
    remaining_row_count_ = batch.front().first_row;
    blocks.resize(blocks.size() - batch.size());
  } while (remaining_row_count_ > 0 && !has_flushed_ &&
           summarized_blocks_.size() < kMaxStepBlockCount);
  CO_RETURN_IF_ERROR(co_await flush_entries(services));
  for (Target& target : targets_) {
    if (remaining_row_count_ > 0 || target.is_ordered) continue;
    CO_ASSIGN_OR_RETURN(target.segments, co_await compact_segments(services, target.segments));
  }
  co_return Status();
}

Task<Status> IndexBackfill::add_blocks(WriterServices services,
                                       std::span<const ManifestBlock> stored) {
  const BlockReader reader(services.cache, definition_);
  std::vector<Task<Result<LoadedBlock>>> loads;
  for (const ManifestBlock& block : stored) loads.push_back(load_block(services, reader, block));
  CO_ASSIGN_OR_RETURN(auto blocks, co_await await_all(std::move(loads), stored.size()));
  // One column at a time, so that the memory does not grow with the number of indexes.
  for (Target& target : targets_) {
    std::vector<Task<Result<EntryList>>> listings;
    for (const LoadedBlock& loaded : blocks) {
      listings.push_back(list_entries(services, reader, loaded, target.column));
      target.is_ordered &= has_ordered_bounds(
          loaded.block.row_groups | std::views::transform(&RowGroup::summaries), target.column);
    }
    CO_ASSIGN_OR_RETURN(auto lists, co_await await_all(std::move(listings), stored.size()));
    for (EntryList& list : lists) {
      buffer_size_ += list.get_memory_size();
      target.lists.push_back(std::move(list));
    }
    if (buffer_size_ >= max_buffer_size_) CO_RETURN_IF_ERROR(co_await flush_entries(services));
  }
  for (LoadedBlock& loaded : blocks) {
    const ObjectId id = loaded.block.object.id;
    summarized_blocks_.emplace(id, compress_block(std::move(loaded.block)));
  }
  co_return Status();
}

Task<Status> IndexBackfill::flush_entries(WriterServices services) {
  for (Target& target : targets_) {
    if (target.lists.empty()) continue;
    CO_RETURN_IF_ERROR(
        co_await append_segment(services, target.segments, std::exchange(target.lists, {})));
  }
  buffer_size_ = 0;
  has_flushed_ = true;
  co_return Status();
}

Task<Result<std::optional<PartitionContent>>> IndexBackfill::install_segments(
    WriterServices services, const TableDefinition& current_definition, PartitionContent current) {
  for (const Target& target : targets_) {
    if (find_backfill(current.indexes, target.column) != target.base_state) co_return std::nullopt;
  }
  const bool is_last_step = remaining_row_count_ == 0;
  std::vector<PartitionIndex> indexes = unpack_indexes(current.indexes);
  discard_indexes_if(services.sink, indexes, [&](const PartitionIndex& index) {
    return is_last_step && !index.backfill &&
           std::ranges::contains(targets_, index.column, &Target::column);
  });
  std::vector<PartitionIndex*> extended;
  for (const Target& target : targets_) {
    PartitionIndex& index = *std::ranges::find_if(indexes, [&](const PartitionIndex& other) {
      return other.backfill && other.column == target.column;
    });
    take_backfilled_segments(index);
    index.segments.insert(index.segments.begin(), target.segments.begin(), target.segments.end());
    index.backfill = BackfillState{target.base_state.id, end_position_, remaining_row_count_,
                                   target.segments.size()};
    if (is_last_step) index.backfill.reset();
    extended.push_back(&index);
  }
  current.indexes = pack_indexes(indexes);
  CO_ASSIGN_OR_RETURN(current, co_await install_summaries(services, current_definition, current));
  // Lookups need the indexes of format 1 until the last step. A later rebuild discards them.
  const bool keeps_block_indexes = lacks_indexes(current_definition, current.get_view()) &&
                                   std::ranges::any_of(summarized_blocks_, [](const auto& entry) {
                                     return entry.second.block.index_object.has_value();
                                   });
  const ManifestEntries entries = current.get_view().list_manifests();
  for (const auto& [target, index] : std::views::zip(targets_, extended)) {
    if (keeps_block_indexes) index->changed_row_count = current.row_count;
    index->is_ordered &= target.is_ordered;
    if (!is_last_step) continue;
    index->is_ordered &= has_ordered_bounds(
        entries | std::views::transform(&ManifestEntry::summaries), target.column);
    add_partition_summary(current, target.column);
  }
  current.indexes = pack_indexes(indexes);
  co_return current;
}

Task<Result<PartitionContent>> IndexBackfill::install_summaries(
    WriterServices services, const TableDefinition& current_definition, PartitionContent content) {
  if (summarized_blocks_.empty()) co_return content;
  const ManifestEntries entries = content.get_view().list_manifests();
  std::size_t first = find_manifest_index(entries, end_position_);
  // A deletion may have decreased the ordinals of the blocks.
  if (first > 0 && definition_.primary_key.empty() && content.manifest_list != base_.manifest_list)
    --first;
  const std::size_t end = find_manifest_index(entries, last_position_) + 1;
  std::uint64_t replaced_size = 0;
  for (std::size_t index = first; index < end; ++index) replaced_size += entries[index].object.size;
  if (end - first > kMaxReplacedManifestCount &&
      replaced_size > kMaxManifestGrowthFactor * loaded_manifests_size_) {
    for (Target& target : targets_) target.is_ordered = false;
    co_return content;
  }
  ManifestWriter manifests(services.cache, services.sink, current_definition, content.get_view());
  manifests.select_manifests(first, end);
  CO_ASSIGN_OR_RETURN(std::vector<ManifestBlock> blocks, co_await manifests.load_blocks());
  const bool needs_block_indexes = lacks_indexes(current_definition, content.get_view());
  std::vector<std::span<const ColumnSummary>> summary_lists;
  for (ManifestBlock& stored : blocks) {
    const auto summarized = summarized_blocks_.find(stored.block.object.id);
    if (summarized != summarized_blocks_.end()) {
      FENCELINE_ASSERT(stored.row_count == summarized->second.row_count);
      // A writer may have discarded the block's index of format 1.
      auto index_object = stored.block.index_object;
      auto block_indexes = std::move(stored.block.indexes);
      stored = summarized->second;
      stored.block.index_object = index_object;
      stored.block.indexes = std::move(block_indexes);
    }
    if (summarized != summarized_blocks_.end() || !summary_lists.empty())
      summary_lists.emplace_back(stored.block.summaries);
    if (!needs_block_indexes) discard_block_index(services.sink, stored.block);
  }
  for (Target& target : targets_)
    target.is_ordered &= has_ordered_bounds(summary_lists, target.column);
  CO_ASSIGN_OR_RETURN(PartitionContent replaced,
                      co_await manifests.replace_blocks(std::move(blocks)));
  FENCELINE_ASSERT(replaced.row_count == content.row_count);
  replaced.indexes = content.indexes;
  co_return replaced;
}

}  // namespace fenceline
