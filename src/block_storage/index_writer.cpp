#include "block_storage/index_writer.h"

#include <algorithm>
#include <ranges>

#include "block_storage/index_order.h"
#include "common/memory_budget.h"

namespace fenceline {
namespace {

/// A small, ordered partition has no segments, so each change of it rebuilds its indexes.
constexpr std::uint64_t kMaxSmallRowCount = 16'384;
constexpr std::uint64_t kMaxSmallByteCount = 2 << 20;
/// Bounds a filter in the partition map to 9 KB.
constexpr std::size_t kMaxInlineEntryCount = 4096;
/// About 50 MB for one index.
constexpr std::size_t kMaxBufferedEntryCount = 1 << 20;
constexpr std::size_t kMaxConcurrentReads = 4;
/// A statement rebuilds an index of at most this many rows for each one that it changes.
constexpr std::uint64_t kMaxRebuildCostFactor = 8;
/// It buffers the entries of all indexes at once, so it rebuilds them only up to this many.
constexpr std::uint64_t kMaxRebuildBufferedCount = 2 * kMaxBufferedEntryCount;
/// Bounds an inline page, which each version of the table stores again.
constexpr std::size_t kMaxInlinePageSize = 512;
constexpr std::size_t kMaxInlinePageEntryCount = 128;
/// With 120 partitions of more entries, the short hashes of format 2 give 3% of all lookups a
/// false match.
constexpr std::uint64_t kMaxShortHashCount = 1 << 24;

/// For the entries of all indexes of one writer.
std::size_t get_buffer_limit() { return std::max<std::size_t>(get_memory_budget() / 8, 4 << 20); }

bool has_many_short_hashes(const IndexView& index) {
  std::uint64_t count = 0;
  for (const SegmentView& segment : list_segments(index.segments))
    count += segment.hash_bit_count < kMaxHashBitCount ? segment.entry_count : 0;
  return !index.is_ordered && count > kMaxShortHashCount;
}

/// Moves the entries of the inline page of `index` to `lists`.
Status take_inline_entries(PartitionIndex& index, std::vector<EntryList>& lists) {
  EntryList& list = lists.emplace_back();
  return visit_page_entries(std::exchange(index.inline_page, {}), {}, {.selects_all = true},
                            [&](const IndexEntry& entry) { list.add_entry(entry); });
}

/// Returns an empty string if the entries of `lists` exceed an inline page.
std::string encode_inline_page(std::span<const EntryList> lists) {
  std::vector<IndexEntry> entries;
  for (const EntryList& list : lists) {
    if (entries.size() + list.size() > kMaxInlinePageEntryCount) return {};
    list.visit_entries([&](const IndexEntry& entry) {
      entries.push_back({truncate_hash(entry.hash, kMaxHashBitCount), entry.first, entry.last});
    });
  }
  std::ranges::sort(entries);
  entries.erase(std::ranges::unique(entries).begin(), entries.end());
  std::string page = encode_index_page(entries, {});
  return page.size() <= kMaxInlinePageSize ? page : std::string();
}

/// The cost of rebuilds is therefore proportional to the changes between them.
bool is_degraded(std::uint64_t changed_row_count, std::uint64_t row_count) {
  return changed_row_count > row_count / 2;
}

/// Returns the rows that lose their entries, and those that are inserted before an old row.
std::uint64_t count_changed_keyed_rows(const RowDelta& delta,
                                       std::span<const ManifestBlock> old_blocks) {
  if (old_blocks.empty()) return 0;
  const auto get_key = [&](std::uint32_t row) { return delta.new_rows->keys.get_bytes(row); };
  const auto appended =
      std::ranges::upper_bound(delta.inserted, old_blocks.back().last_key, {}, get_key);
  return delta.deleted.size() + static_cast<std::uint64_t>(appended - delta.inserted.begin());
}

/// Without a primary key, all rows of a replaced block lose their entries.
std::uint64_t count_changed_keyless_rows(std::span<const ManifestBlock> old_blocks,
                                         std::span<const BlockRewrite> rewrites) {
  std::uint64_t row_count = 0;
  for (const ManifestBlock& stored : old_blocks) row_count += stored.row_count;
  for (const BlockRewrite& rewrite : rewrites) {
    if (rewrite.keeps_block()) row_count -= rewrite.blocks.front()->row_count;
  }
  return row_count;
}

}  // namespace

bool is_small_partition(const ContentView& content) {
  return content.row_count <= kMaxSmallRowCount && content.byte_count <= kMaxSmallByteCount;
}

bool lacks_indexes(const TableDefinition& definition, const ContentView& content) {
  return !content.is_empty() &&
         std::ranges::any_of(definition.indexes, [&](const IndexDefinition& index) {
           return !find_index(content.indexes, index.columns.front());
         });
}

bool needs_index_build(const ContentView& content, ColumnId column) {
  const std::optional<IndexView> view = find_index(content.indexes, column);
  return !content.is_empty() &&
         (!view || is_degraded(view->changed_row_count, content.row_count) ||
          has_many_short_hashes(*view) || find_backfill(content.indexes, column));
}

std::vector<PartitionIndex> discard_unused_indexes(ObjectSink& sink,
                                                   const TableDefinition& definition,
                                                   std::string_view packed) {
  const std::set<ColumnId> columns = definition.get_indexed_columns();
  std::vector<PartitionIndex> indexes = unpack_indexes(packed);
  discard_indexes_if(sink, indexes,
                     [&](const PartitionIndex& index) { return !columns.contains(index.column); });
  return indexes;
}

void discard_block_index(ObjectSink& sink, Block& block) {
  if (!block.index_object) return;
  sink.discard_object({*block.index_object});
  block.index_object.reset();
  block.indexes.clear();
}

IndexWriter::IndexWriter(WriterServices services, const BlockReader& reader,
                         const ContentView& content)
    : services_(services),
      reader_(reader),
      old_content_(content),
      kept_(discard_unused_indexes(services.sink, reader.get_definition(), content.indexes)) {}

void IndexWriter::start_build() {
  is_rebuild_ = true;
  discard_indexes_if(services_.sink, kept_,
                     [](const PartitionIndex& index) { return index.backfill.has_value(); });
  for (const ColumnId column : reader_.get_definition().get_indexed_columns()) {
    if (!std::ranges::contains(kept_, column, &PartitionIndex::column))
      pending_.push_back({{column}});
  }
}

void IndexWriter::start_rebuild() {
  for (const PartitionIndex& index : std::exchange(kept_, {}))
    discard_segments(services_.sink, index.segments);
  start_build();
}

void IndexWriter::start_change(const RowDelta& delta, std::span<const ManifestBlock> old_blocks,
                               std::span<const BlockRewrite> rewrites) {
  const bool has_key = !reader_.get_definition().primary_key.empty();
  if (old_content_.is_empty()) {
    start_build();
  } else {
    const std::uint64_t changed_row_count = has_key
                                                ? count_changed_keyed_rows(delta, old_blocks)
                                                : count_changed_keyless_rows(old_blocks, rewrites);
    const std::uint64_t row_count =
        old_content_.row_count + delta.inserted.size() - delta.deleted.size();
    // Any other rebuild would dominate the statement's time, and is left to the background.
    const std::uint64_t buffered_count = kept_.size() * std::min(row_count, kMaxBufferedEntryCount);
    const bool may_rebuild =
        row_count <= kMaxSmallRowCount || (changed_row_count > row_count / kMaxRebuildCostFactor &&
                                           buffered_count <= kMaxRebuildBufferedCount);
    const auto needs_rebuild = [&](const PartitionIndex& index) {
      return !index.backfill &&
             (index.segments.empty() ||
              (may_rebuild && is_degraded(index.changed_row_count + changed_row_count, row_count)));
    };
    if (std::ranges::any_of(kept_, needs_rebuild) ||
        (is_small_partition(old_content_) &&
         lacks_indexes(reader_.get_definition(), old_content_))) {
      return start_rebuild();
    }
    // An index that a large partition lacks is left to the background.
    for (PartitionIndex& index : std::exchange(kept_, {})) {
      index.changed_row_count += changed_row_count;
      pending_.push_back({std::move(index)});
    }
  }
  if (has_key) inserted_rows_ = delta.new_rows;
}

bool IndexWriter::needs_new_summaries(const Block& block) const {
  return std::ranges::any_of(pending_, [&](const PendingIndex& pending) {
    return pending.index.backfill && !find_summary(block.summaries, pending.index.column);
  });
}

Task<Status> IndexWriter::add_block(const Block& block, std::string_view bytes) {
  if (pending_.empty()) co_return Status();
  record_block(block);
  const std::size_t row_count =
      inserted_rows_ == nullptr ? block.get_row_count() : inserted_rows_->order.size();
  const std::size_t list_size = std::min(row_count, block.get_row_count()) * sizeof(IndexEntry);
  const std::size_t group_size = 1 + get_buffer_limit() / kMaxConcurrentReads / (list_size + 1);
  for (const auto group : std::span(pending_) | std::views::chunk(group_size)) {
    std::vector<ColumnId> columns;
    for (const PendingIndex& pending : group) columns.push_back(pending.index.column);
    const auto list_entries = [&]() -> Result<std::vector<EntryList>> {
      if (inserted_rows_ == nullptr) return list_block_entries(reader_, block, bytes, columns);
      std::vector<EntryList> lists;
      for (const ColumnId column : columns) {
        lists.push_back(list_row_entries(block, *inserted_rows_,
                                         reader_.get_definition().get_column_index(column)));
      }
      return lists;
    };
    CO_ASSIGN_OR_RETURN(std::vector<EntryList> lists,
                        co_await services_.compute(row_count * sizeof(IndexEntry), list_entries));
    CO_RETURN_IF_ERROR(co_await add_lists(group, std::move(lists)));
  }
  co_return Status();
}

Task<Status> IndexWriter::run_throttled(const ManifestBlock& stored, Task<Status> step) const {
  // An entry has a hash, two sizes and usually one key, in vectors that grow by doubling.
  const std::size_t entry_size = 2 * (2 * sizeof(std::uint64_t) + stored.first_key.size());
  const std::size_t size = stored.block.get_stored_size() + stored.row_count * entry_size;
  CO_RETURN_IF_ERROR(
      co_await services_.throttle.acquire_size(size, services_.cache.find_interruption()));
  const Status status = co_await std::move(step);
  services_.throttle.release_size(size);
  co_return status;
}

Task<Status> IndexWriter::add_entries(const Block& block, std::vector<EntryList> lists) {
  record_block(block);
  return add_lists(pending_, std::move(lists));
}

void IndexWriter::record_block(const Block& block) {
  added_blocks_.insert(block.object.id);
  added_row_count_ += block.get_row_count();
  for (PendingIndex& pending : pending_) {
    pending.index.is_ordered =
        pending.index.is_ordered &&
        has_ordered_bounds(block.row_groups | std::views::transform(&RowGroup::summaries),
                           pending.index.column);
  }
}

Task<Status> IndexWriter::add_lists(std::span<PendingIndex> indexes, std::vector<EntryList> lists) {
  FENCELINE_ASSERT(lists.size() == indexes.size());
  for (auto&& [pending, list] : std::views::zip(indexes, lists)) {
    pending.entry_count += list.size();
    pending.memory_size += list.get_memory_size();
    buffered_size_ += list.get_memory_size();
    pending.lists.push_back(std::move(list));
  }
  for (PendingIndex& pending : indexes) {
    if (pending.entry_count >= kMaxBufferedEntryCount)
      CO_RETURN_IF_ERROR(co_await write_entries(pending));
  }
  if (buffered_size_ + writing_size_ <= get_buffer_limit()) co_return Status();
  co_return co_await limit_buffers();
}

Task<Status> IndexWriter::limit_buffers() {
  const Interruption no_interruption;
  CO_ASSIGN_OR_RETURN(const auto permit, co_await limit_turn_.acquire_permit(1, no_interruption));
  while (buffered_size_ > get_buffer_limit())
    CO_RETURN_IF_ERROR(co_await write_entries(
        *std::ranges::max_element(pending_, {}, &PendingIndex::memory_size)));
  co_return Status();
}

void IndexWriter::check_block_order(std::span<const ManifestBlock> blocks) {
  const auto summary_lists = blocks | std::views::transform(&ManifestBlock::block) |
                             std::views::transform(&Block::summaries);
  for (PendingIndex& pending : pending_)
    pending.index.is_ordered &= has_ordered_bounds(summary_lists, pending.index.column);
}

void IndexWriter::discard_block_indexes(std::span<ManifestBlock> blocks) const {
  if (!is_rebuild_ && lacks_indexes(reader_.get_definition(), old_content_)) return;
  for (ManifestBlock& stored : blocks) discard_block_index(services_.sink, stored.block);
}

/// Moves the buffered entries into a new segment.
Task<Status> IndexWriter::write_entries(PendingIndex& pending) {
  const std::size_t size = std::exchange(pending.memory_size, 0);
  pending.entry_count = 0;
  buffered_size_ -= size;
  writing_size_ += size;
  Result<IndexSegment> segment =
      co_await write_segment(services_, {}, std::exchange(pending.lists, {}));
  writing_size_ -= size;
  CO_RETURN_IF_ERROR(segment);
  pending.index.segments.push_back(*std::move(segment));
  co_return Status();
}

Task<Status> IndexWriter::add_kept_blocks(const ContentView& content) {
  const ManifestEntries manifests = content.list_manifests();
  for (const ManifestEntry& entry : manifests) {
    if (added_row_count_ == content.row_count) break;
    CO_ASSIGN_OR_RETURN(const auto manifest, co_await load_manifest(services_.cache, entry));
    const std::span<const ManifestBlock> blocks = manifest->blocks;
    check_block_order(blocks);
    const auto start_block = [&](std::size_t index) {
      return run_throttled(blocks[index], add_kept_block(blocks[index]));
    };
    CO_RETURN_IF_ERROR(co_await run_concurrently(blocks.size(), kMaxConcurrentReads, start_block));
  }
  co_return Status();
}

Task<Status> IndexWriter::add_kept_block(const ManifestBlock& stored) {
  if (added_blocks_.contains(stored.block.object.id)) co_return Status();
  CO_ASSIGN_OR_RETURN(const Block block, decompress_block(stored));
  const RequestOptions options{services_.read_class};
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes,
                      co_await read_block_files(services_.cache, block, options));
  co_return co_await add_block(block, bytes.get_view());
}

Task<Status> IndexWriter::finish_index(PendingIndex& pending, const ContentView& content) {
  PartitionIndex& index = pending.index;
  const ManifestEntries manifests = content.list_manifests();
  index.is_ordered &= has_ordered_bounds(
      manifests | std::views::transform(&ManifestEntry::summaries), index.column);
  if (is_rebuild_ && is_small_partition(content) && index.is_ordered && index.segments.empty() &&
      pending.entry_count <= kMaxInlineEntryCount) {
    std::vector<std::uint64_t> hashes;
    for (const EntryList& list : pending.lists)
      list.visit_entries([&](const IndexEntry& entry) { hashes.push_back(entry.hash); });
    index.filter = encode_hash_filter(std::move(hashes));
    co_return Status();
  }
  // A step of the backfill may be merging its own segments.
  const std::vector<IndexSegment> backfilled = take_backfilled_segments(index);
  // An index without segments would stand for a small partition, so the first may be empty.
  if (pending.entry_count > 0 || (index.segments.empty() && !index.backfill)) {
    CO_RETURN_IF_ERROR(take_inline_entries(index, pending.lists));
    if (!index.segments.empty()) index.inline_page = encode_inline_page(pending.lists);
    if (index.inline_page.empty()) {
      CO_RETURN_IF_ERROR(
          co_await append_segment(services_, index.segments, std::move(pending.lists)));
    }
  }
  // A large change can have written many segments.
  CO_RETURN_IF_ERROR(co_await merge_segments(services_, index.segments));
  index.segments.insert(index.segments.begin(), backfilled.begin(), backfilled.end());
  co_return Status();
}

Task<Result<PartitionContent>> IndexWriter::finish(PartitionContent content) {
  const ContentView view = content.get_view();
  if (is_rebuild_ && !pending_.empty()) CO_RETURN_IF_ERROR(co_await add_kept_blocks(view));
  for (PendingIndex& pending : pending_) {
    if (content.is_empty()) {
      discard_segments(services_.sink, pending.index.segments);
      continue;
    }
    CO_RETURN_IF_ERROR(co_await finish_index(pending, view));
    kept_.push_back(std::move(pending.index));
  }
  content.indexes = pack_indexes(kept_);
  co_return content;
}

}  // namespace fenceline
