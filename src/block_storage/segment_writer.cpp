#include "block_storage/segment_writer.h"

#include <algorithm>
#include <bit>
#include <ranges>

namespace fenceline {
namespace {

/// A segment of up to this many entries is merged with any successor.
constexpr std::uint64_t kMinSegmentEntryCount = 2048;
/// So is one that has at most this many times the entries of its successors.
constexpr std::uint64_t kSegmentSizeRatio = 2;
/// A larger merge waits for `kMinLargeMergeCount` segments, so that a load copies an entry rarely.
constexpr std::uint64_t kMaxEagerEntryCount = 1 << 15;
constexpr std::size_t kMinLargeMergeCount = 4;
constexpr std::size_t kMaxConcurrentReads = 8;
/// The approximate memory size of an entry.
constexpr std::size_t kEntrySize = 32;

/// Returns the hashes whose `bit_count` leading bits are `prefix`.
HashInterval get_prefix_interval(std::uint64_t prefix, int bit_count) {
  if (bit_count == 0) return {};
  const std::uint64_t first = prefix << (64 - bit_count);
  return {first, first | (HashInterval().last >> bit_count)};
}

/// The shard of an input that covers the shard being written.
struct LoadedShard {
  const IndexShard* shard = nullptr;
  SharedBytes bytes;
};

Task<Status> load_shard(WriterServices services, const IndexShard& shard, LoadedShard& loaded) {
  if (loaded.shard == &shard) co_return Status();
  loaded = {&shard};
  const RequestOptions options{services.read_class};
  CO_ASSIGN_OR_RETURN(loaded.bytes, co_await services.cache.read_uncached(shard.object, options));
  co_return Status();
}

Status copy_entries(const MergeInput& input, const LoadedShard& loaded, HashInterval interval,
                    ShardEncoder& encoder) {
  const std::string_view bytes = loaded.bytes.get_view();
  const Extent& extent = loaded.shard->directory;
  ASSIGN_OR_RETURN(const ShardDirectory directory,
                   ShardDirectory::parse_directory(
                       extent.object, bytes.substr(std::min(extent.offset, bytes.size()))));
  // The entries of one hash and source are adjacent.
  std::pair<std::uint64_t, std::uint32_t> group;
  std::size_t group_size = 0;
  return directory.scan_entries(bytes, interval.first, interval.last, [&](IndexEntry entry) {
    if (!input.new_sources.empty()) {
      if (entry.source >= input.new_sources.size() || !input.new_sources[entry.source]) return;
      entry.source = input.new_sources[entry.source].value();
      if (std::exchange(group, {entry.hash, entry.source}) != std::pair(entry.hash, entry.source))
        group_size = 0;
      if (group_size > kMaxMergedLocatorCount) return;
      if (++group_size > kMaxMergedLocatorCount) entry.first = entry.last = {};
    }
    encoder.add_entry(entry);
  });
}

Result<EncodedShard> encode_shard(SegmentLayout layout, std::size_t shard_index,
                                  std::span<const MergeInput> inputs,
                                  std::span<const LoadedShard> loaded_shards,
                                  std::span<const EntryList> lists) {
  ShardEncoder encoder(layout, shard_index);
  const HashInterval interval = get_prefix_interval(shard_index, layout.shard_bit_count);
  for (const auto& [input, loaded] : std::views::zip(inputs, loaded_shards))
    RETURN_IF_ERROR(copy_entries(input, loaded, interval, encoder));
  for (const EntryList& list : lists)
    list.visit_entries([&](const IndexEntry& entry) { encoder.add_entry(entry); });
  return std::move(encoder).finish();
}

std::vector<std::uint64_t> list_entry_counts(std::span<const IndexSegment> segments) {
  return segments | std::views::transform(&IndexSegment::entry_count) |
         std::ranges::to<std::vector>();
}

/// Replaces the last `count` of `segments` with one that also has the entries of `lists`.
Task<Status> replace_last_segments(WriterServices services, std::vector<IndexSegment>& segments,
                                   std::size_t count, std::vector<EntryList> lists) {
  const std::span<const IndexSegment> last = std::span(segments).last(count);
  std::vector<IndexSegment> merged(last.begin(), last.end());
  segments.resize(segments.size() - count);
  CO_ASSIGN_OR_RETURN(IndexSegment segment,
                      co_await write_segment(services, std::move(merged), std::move(lists)));
  segments.push_back(std::move(segment));
  co_return Status();
}

}  // namespace

std::size_t count_merged_segments(std::span<const std::uint64_t> entry_counts) {
  std::size_t count = 1;
  std::size_t eager_count = 1;
  std::uint64_t total = entry_counts.back();
  for (const std::uint64_t previous : entry_counts | std::views::reverse | std::views::drop(1)) {
    if (previous > std::max(kMinSegmentEntryCount, kSegmentSizeRatio * total) ||
        total + previous > kMaxMergedEntryCount) {
      break;
    }
    total += previous;
    ++count;
    if (total <= kMaxEagerEntryCount) eager_count = count;
  }
  return count >= kMinLargeMergeCount ? count : eager_count;
}

Task<Result<std::vector<IndexShard>>> write_shards(WriterServices services, SegmentLayout layout,
                                                   std::size_t first_shard, std::size_t end_shard,
                                                   std::span<const MergeInput> inputs,
                                                   std::span<const EntryList> lists) {
  std::uint64_t entry_count = 0;
  for (const EntryList& list : lists) entry_count += list.size();
  for (const auto& [segment, new_sources] : inputs) {
    entry_count += segment.entry_count;
    if (segment.shards.size() > 1UZ << layout.shard_bit_count ||
        segment.hash_bit_count < layout.hash_bit_count) {
      co_return make_error(ErrorCode::kCorruptData,
                           "an index segment of {} entries has {} shards and hash_bit_count={}",
                           segment.entry_count, segment.shards.size(), segment.hash_bit_count);
    }
  }
  std::vector<LoadedShard> loaded(inputs.size());
  std::vector<IndexShard> shards;
  for (std::size_t shard_index = first_shard; shard_index < end_shard; ++shard_index) {
    const std::uint64_t hash = get_prefix_interval(shard_index, layout.shard_bit_count).first;
    const auto start_read = [&](std::size_t index) {
      return load_shard(services, inputs[index].segment.select_shard(hash), loaded[index]);
    };
    CO_RETURN_IF_ERROR(co_await run_concurrently(inputs.size(), kMaxConcurrentReads, start_read));
    const auto encode = [&] { return encode_shard(layout, shard_index, inputs, loaded, lists); };
    CO_ASSIGN_OR_RETURN(EncodedShard encoded,
                        co_await services.compute(entry_count * kEntrySize, encode));
    CO_ASSIGN_OR_RETURN(
        const ObjectReference object,
        co_await services.sink.add_object(ObjectKind::kIndex, std::move(encoded.bytes)));
    shards.push_back({object,
                      {object.id, object.size - encoded.directory_size, encoded.directory_size,
                       encoded.directory_checksum}});
  }
  for (const LoadedShard& input : loaded)
    services.cache->get_memory().erase_extent(input.shard->object.get_extent());
  co_return shards;
}

Task<Result<IndexSegment>> write_segment(WriterServices services,
                                         std::vector<IndexSegment> segments,
                                         std::vector<EntryList> lists) {
  IndexSegment result;
  std::vector<MergeInput> inputs;
  for (const IndexSegment& segment : segments) {
    result.entry_count += segment.entry_count;
    result.hash_bit_count = std::min(result.hash_bit_count, segment.hash_bit_count);
    inputs.push_back({segment});
  }
  for (const EntryList& list : lists) result.entry_count += list.size();
  SegmentLayout layout = SegmentLayout::choose_layout(result.entry_count);
  layout.hash_bit_count = result.hash_bit_count;
  const std::size_t shard_count = std::size_t{1} << layout.shard_bit_count;
  CO_ASSIGN_OR_RETURN(result.shards,
                      co_await write_shards(services, layout, 0, shard_count, inputs, lists));
  discard_segments(services.sink, segments);
  co_return result;
}

Task<Status> append_segment(WriterServices services, std::vector<IndexSegment>& segments,
                            std::vector<EntryList> lists) {
  std::vector<std::uint64_t> entry_counts = list_entry_counts(segments);
  entry_counts.push_back(0);
  for (const EntryList& list : lists) entry_counts.back() += list.size();
  return replace_last_segments(services, segments, count_merged_segments(entry_counts) - 1,
                               std::move(lists));
}

Task<Status> merge_segments(WriterServices services, std::vector<IndexSegment>& segments) {
  std::vector<IndexSegment> finished;
  while (!segments.empty()) {
    const std::size_t count = count_merged_segments(list_entry_counts(segments));
    if (count > 1)
      CO_RETURN_IF_ERROR(co_await replace_last_segments(services, segments, count, {}));
    finished.insert(finished.begin(), std::move(segments.back()));
    segments.pop_back();
  }
  segments = std::move(finished);
  co_return Status();
}

Task<Result<std::vector<IndexSegment>>> compact_segments(WriterServices services,
                                                         std::vector<IndexSegment> segments) {
  std::vector<IndexSegment> compacted;
  for (auto next = segments.begin(); next != segments.end();) {
    std::vector<IndexSegment> merged;
    std::uint64_t entry_count = 0;
    do {
      entry_count += next->entry_count;
      merged.push_back(*next++);
    } while (next != segments.end() && entry_count + next->entry_count <= kMaxMergedEntryCount);
    IndexSegment& result = compacted.emplace_back(merged.front());
    if (merged.size() == 1) continue;
    CO_ASSIGN_OR_RETURN(result, co_await write_segment(services, std::move(merged), {}));
  }
  co_return compacted;
}

Task<Result<PartitionContent>> compact_indexes(WriterServices services, PartitionContent content) {
  std::vector<PartitionIndex> indexes = unpack_indexes(content.indexes);
  for (PartitionIndex& index : indexes) {
    if (index.is_ordered || index.backfill) continue;
    CO_ASSIGN_OR_RETURN(index.segments, co_await compact_segments(services, index.segments));
  }
  content.indexes = pack_indexes(indexes);
  co_return content;
}

void discard_segments(ObjectSink& sink, std::span<const IndexSegment> segments) {
  for (const IndexSegment& segment : segments) {
    for (const IndexShard& shard : segment.shards) sink.discard_object({shard.object});
  }
}

}  // namespace fenceline
