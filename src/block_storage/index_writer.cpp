#include "block_storage/index_writer.h"

#include <algorithm>
#include <ranges>

namespace fenceline {
namespace {

/// A small, ordered partition has no segments, so each change of it rebuilds its indexes.
constexpr std::uint64_t kMaxSmallRowCount = 16'384;
constexpr std::uint64_t kMaxSmallByteCount = 2 << 20;
/// Bounds a filter in the partition map to 9 KB.
constexpr std::size_t kMaxInlineEntryCount = 4096;
/// Bounds the memory of a rebuild to about 50 MB for each index.
constexpr std::size_t kMaxBufferedEntryCount = 1 << 20;
constexpr std::size_t kMaxConcurrentReads = 4;
/// A statement rebuilds an index of at most this many rows for each one that it changes.
constexpr std::uint64_t kMaxRebuildCostFactor = 8;
/// Reading this many row groups at once is faster than an index page and then a row group.
constexpr std::size_t kMaxOverlapCount = 2;

/// The cost of rebuilds is therefore proportional to the changes between them.
bool is_degraded(std::uint64_t changed_row_count, std::uint64_t row_count) {
  return changed_row_count > row_count / 2;
}

bool is_small(const ContentView& content) {
  return content.row_count <= kMaxSmallRowCount && content.byte_count <= kMaxSmallByteCount;
}

/// Whether no value of `column` lies within more than `kMaxOverlapCount` of `summary_lists`.
bool has_ordered_bounds(std::ranges::sized_range auto&& summary_lists, ColumnId column) {
  if (std::ranges::size(summary_lists) <= kMaxOverlapCount) return true;
  std::vector<std::string_view> minimums;
  std::vector<std::string_view> maximums;
  for (const auto& summaries : summary_lists) {
    const std::optional<SummaryView> summary = find_summary(summaries, column);
    if (!summary) return false;
    if (summary->minimum.empty()) continue;
    minimums.push_back(summary->minimum);
    maximums.push_back(summary->maximum);
  }
  std::ranges::sort(minimums);
  std::ranges::sort(maximums);
  for (std::size_t index = kMaxOverlapCount; index < minimums.size(); ++index) {
    if (minimums[index] <= maximums[index - kMaxOverlapCount]) return false;
  }
  return true;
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

std::vector<std::uint64_t> list_entry_counts(std::span<const IndexSegment> segments) {
  return segments | std::views::transform(&IndexSegment::entry_count) |
         std::ranges::to<std::vector>();
}

}  // namespace

bool lacks_indexes(const TableDefinition& definition, const ContentView& content) {
  return !content.is_empty() &&
         std::ranges::any_of(definition.indexes, [&](const IndexDefinition& index) {
           return !find_index(content.indexes, index.columns.front());
         });
}

bool has_degraded_index(const TableDefinition& definition, const ContentView& content) {
  return std::ranges::any_of(definition.indexes, [&](const IndexDefinition& index) {
    const std::optional<IndexView> view = find_index(content.indexes, index.columns.front());
    return view && is_degraded(view->changed_row_count, content.row_count);
  });
}

IndexWriter::IndexWriter(WriterServices services, const BlockReader& reader,
                         const ContentView& content)
    : services_(services), reader_(reader), old_content_(content) {
  const std::set<ColumnId> columns = reader.get_definition().get_indexed_columns();
  for (PartitionIndex& index : unpack_indexes(content.indexes)) {
    if (columns.contains(index.column)) {
      kept_.push_back(std::move(index));
    } else {
      discard_segments(services.sink, index.segments);
    }
  }
}

void IndexWriter::start_build() {
  is_rebuild_ = true;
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

void IndexWriter::start_extension(std::uint64_t stale_row_count) {
  const auto lacks_segments = [](const PartitionIndex& index) { return index.segments.empty(); };
  if (std::ranges::any_of(kept_, lacks_segments) ||
      lacks_indexes(reader_.get_definition(), old_content_)) {
    return start_rebuild();
  }
  for (PartitionIndex& index : std::exchange(kept_, {})) {
    index.changed_row_count = stale_row_count;
    pending_.push_back({std::move(index)});
  }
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
    const bool may_rebuild =
        changed_row_count > row_count / kMaxRebuildCostFactor || row_count <= kMaxSmallRowCount;
    const auto needs_rebuild = [&](const PartitionIndex& index) {
      return index.segments.empty() ||
             (may_rebuild && is_degraded(index.changed_row_count + changed_row_count, row_count));
    };
    if (std::ranges::any_of(kept_, needs_rebuild) ||
        (is_small(old_content_) && lacks_indexes(reader_.get_definition(), old_content_))) {
      return start_rebuild();
    }
    // An index that a large partition of format 1 lacks is left to the migration.
    for (PartitionIndex& index : std::exchange(kept_, {})) {
      index.changed_row_count += changed_row_count;
      pending_.push_back({std::move(index)});
    }
  }
  if (has_key) inserted_rows_ = delta.new_rows;
}

Task<Status> IndexWriter::add_block(const Block& block, std::string_view bytes) {
  if (pending_.empty()) co_return Status();
  std::vector<ColumnId> columns;
  for (const PendingIndex& pending : pending_) columns.push_back(pending.index.column);
  const auto list_entries = [&]() -> Result<std::vector<EntryList>> {
    if (inserted_rows_ == nullptr) return list_block_entries(reader_, block, bytes, columns);
    std::vector<EntryList> lists;
    for (const ColumnId column : columns) {
      lists.push_back(list_row_entries(block, *inserted_rows_,
                                       reader_.get_definition().get_column_index(column)));
    }
    return lists;
  };
  const std::size_t row_count =
      inserted_rows_ == nullptr ? block.get_row_count() : inserted_rows_->order.size();
  CO_ASSIGN_OR_RETURN(std::vector<EntryList> lists,
                      co_await services_.compute(row_count * sizeof(IndexEntry), list_entries));
  co_return co_await add_entries(block, std::move(lists));
}

Task<Status> IndexWriter::add_entries(const Block& block, std::vector<EntryList> lists) {
  FENCELINE_ASSERT(lists.size() == pending_.size());
  added_blocks_.insert(block.object.id);
  added_row_count_ += block.get_row_count();
  for (std::size_t index = 0; index < pending_.size(); ++index) {
    PendingIndex& pending = pending_[index];
    pending.index.is_ordered =
        pending.index.is_ordered &&
        has_ordered_bounds(block.row_groups | std::views::transform(&RowGroup::summaries),
                           pending.index.column);
    pending.entry_count += lists[index].size();
    pending.lists.push_back(std::move(lists[index]));
    if (pending.entry_count >= kMaxBufferedEntryCount)
      CO_RETURN_IF_ERROR(co_await write_entries(pending, 0));
  }
  co_return Status();
}

void IndexWriter::check_block_order(std::span<const ManifestBlock> blocks) {
  const auto summary_lists = blocks | std::views::transform(&ManifestBlock::block) |
                             std::views::transform(&Block::summaries);
  for (PendingIndex& pending : pending_)
    pending.index.is_ordered &= has_ordered_bounds(summary_lists, pending.index.column);
}

void IndexWriter::discard_block_indexes(std::span<ManifestBlock> blocks) const {
  for (Block& block : blocks | std::views::transform(&ManifestBlock::block)) {
    if (!block.index_object) continue;
    if (kept_.size() + pending_.size() < reader_.get_definition().get_indexed_columns().size())
      return;
    services_.sink.discard_object({*block.index_object});
    block.index_object.reset();
    block.indexes.clear();
  }
}

/// Moves the buffered entries, and the last `merged_segment_count` segments, into a new segment.
Task<Status> IndexWriter::write_entries(PendingIndex& pending, std::size_t merged_segment_count) {
  std::vector<IndexSegment>& segments = pending.index.segments;
  const std::span<const IndexSegment> last = std::span(segments).last(merged_segment_count);
  std::vector<IndexSegment> merged(last.begin(), last.end());
  segments.resize(segments.size() - merged_segment_count);
  pending.entry_count = 0;
  std::vector<EntryList> lists = std::exchange(pending.lists, {});
  CO_ASSIGN_OR_RETURN(IndexSegment segment,
                      co_await write_segment(services_, std::move(merged), std::move(lists)));
  segments.push_back(std::move(segment));
  co_return Status();
}

Task<Status> IndexWriter::add_kept_blocks(const ContentView& content) {
  const ManifestEntries manifests = content.list_manifests();
  for (const ManifestEntry& entry : manifests) {
    if (added_row_count_ == content.row_count) break;
    CO_ASSIGN_OR_RETURN(const auto manifest, co_await load_manifest(services_.cache, entry));
    const std::span<const ManifestBlock> blocks = manifest->blocks;
    check_block_order(blocks);
    const auto start_block = [&](std::size_t index) { return add_kept_block(blocks[index]); };
    CO_RETURN_IF_ERROR(co_await run_concurrently(blocks.size(), kMaxConcurrentReads, start_block));
  }
  co_return Status();
}

Task<Status> IndexWriter::add_kept_block(const ManifestBlock& stored) {
  if (added_blocks_.contains(stored.block.object.id)) co_return Status();
  CO_ASSIGN_OR_RETURN(const Block block, decompress_block(stored));
  const RequestOptions options{services_.read_class};
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes,
                      co_await services_.cache.read_uncached(block.object, options));
  co_return co_await add_block(block, bytes.get_view());
}

Task<Status> IndexWriter::finish_index(PendingIndex& pending, const ContentView& content) {
  PartitionIndex& index = pending.index;
  const ManifestEntries manifests = content.list_manifests();
  index.is_ordered &= has_ordered_bounds(
      manifests | std::views::transform(&ManifestEntry::summaries), index.column);
  if (is_rebuild_ && is_small(content) && index.is_ordered && index.segments.empty() &&
      pending.entry_count <= kMaxInlineEntryCount) {
    std::vector<std::uint64_t> hashes;
    for (const EntryList& list : pending.lists)
      list.visit_entries([&](const IndexEntry& entry) { hashes.push_back(entry.hash); });
    index.filter = encode_hash_filter(std::move(hashes));
    co_return Status();
  }
  // An index without segments would stand for a small partition, so the first may be empty.
  if (pending.entry_count > 0 || index.segments.empty()) {
    std::vector<std::uint64_t> entry_counts = list_entry_counts(index.segments);
    entry_counts.push_back(pending.entry_count);
    CO_RETURN_IF_ERROR(co_await write_entries(pending, count_merged_segments(entry_counts) - 1));
  }
  // A large change can have written many segments. Each round finishes the last one.
  std::vector<IndexSegment> finished;
  while (!index.segments.empty()) {
    const std::size_t count = count_merged_segments(list_entry_counts(index.segments));
    if (count > 1) CO_RETURN_IF_ERROR(co_await write_entries(pending, count));
    finished.insert(finished.begin(), std::move(index.segments.back()));
    index.segments.pop_back();
  }
  index.segments = std::move(finished);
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
