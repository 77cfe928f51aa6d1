#include "maintenance/summary_builder.h"

#include <algorithm>
#include <ranges>

#include "block_storage/block_index.h"
#include "block_storage/block_reader.h"
#include "common/checksum.h"
#include "common/concurrency.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentPartitions = 32;
/// Bounds the memory of a build. An entry takes 24 bytes while its segment is encoded.
constexpr std::size_t kMaxSegmentEntryCount = std::size_t{1} << 23;
/// A segment is rebuilt together with the new rows unless it has this many times as many.
constexpr std::uint64_t kSegmentSizeRatio = 4;
constexpr RequestOptions kReadOptions{RequestClass::kCollection};

std::vector<ContentView> list_contents(const TableVersion& table) {
  std::vector<ContentView> contents;
  for (const auto& page : table.partitions.get_pages()) {
    for (const PartitionView& partition : page->list_views()) {
      if (!partition.content.is_empty()) contents.push_back(partition.content);
    }
  }
  return contents;
}

/// Returns the sorted distinct hashes of `column` in `block`, whose file is `bytes`.
Result<std::vector<std::uint64_t>> hash_block_values(const BlockReader& reader, const Block& block,
                                                     ColumnId column, std::string_view bytes) {
  std::vector<std::uint64_t> hashes;
  EncodedKey key;
  for (const RowGroup& group : block.row_groups) {
    ASSIGN_OR_RETURN(const ColumnVector values,
                     reader.decode_column(block, group, column,
                                          bytes.substr(group.extent.offset, group.extent.size)));
    for (std::size_t row = 0; row < values.size(); ++row) {
      if (values.is_null(row)) continue;
      key.clear();
      append_key_value(key, values, row);
      hashes.push_back(hash_index_value(key));
    }
  }
  std::ranges::sort(hashes);
  hashes.erase(std::ranges::unique(hashes).begin(), hashes.end());
  return hashes;
}

class SummaryBuilder {
 public:
  SummaryBuilder(WriterServices services, const TableVersion& table, ColumnId column,
                 const IndexSummary& previous)
      : services_(services),
        reader_(services.cache, *table.definition),
        column_(column),
        previous_(previous),
        contents_(list_contents(table)),
        content_blocks_(contents_.size()) {
    for (const SummarySegment& segment : previous.segments) {
      previous_blocks_.insert(previous_blocks_.end(), segment.blocks.begin(), segment.blocks.end());
    }
  }

  Task<Result<ObjectReference>> build_summary() {
    select_shared_segments();
    const auto start_content = [this](std::size_t index) { return cover_content(index); };
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(contents_.size(), kMaxConcurrentPartitions, start_content));
    if (!open_segment_.blocks.empty()) CO_RETURN_IF_ERROR(co_await write_segment());
    for (const auto& [content, blocks] : std::views::zip(contents_, content_blocks_)) {
      CoveredContent covered{.has_constant_block = blocks.has_constant_block};
      for (const BlockColumn& block : blocks.stored) {
        covered.block_ordinals.push_back(summary_.block_ordinals.at(block));
      }
      summary_.add_content(content, std::move(covered));
    }
    co_return co_await services_.sink.add_object(ObjectKind::kIndexSummary,
                                                 encode_index_summary(summary_));
  }

 private:
  struct ContentBlocks {
    std::vector<BlockColumn> stored;
    bool has_constant_block = false;
  };

  /// Keeps the segment sizes geometric, so that a lookup reads few pages and a row is read for few
  /// builds.
  void select_shared_segments() {
    std::vector<bool> is_live(previous_blocks_.size());
    std::uint64_t rebuilt_row_count = 0;
    for (const ContentView& content : contents_) {
      if (const CoveredContent* covered = previous_.find_content(content)) {
        for (const std::uint32_t ordinal : covered->block_ordinals) is_live[ordinal] = true;
      } else {
        rebuilt_row_count += content.row_count;
      }
    }
    std::vector<std::pair<std::uint64_t, const SummarySegment*>> live_row_counts;
    auto flags = is_live.begin();
    for (const SummarySegment& segment : previous_.segments) {
      const auto first = std::exchange(flags, flags + std::ssize(segment.blocks));
      const auto live_block_count = static_cast<std::uint64_t>(std::count(first, flags, true));
      live_row_counts.emplace_back(segment.row_count * live_block_count / segment.blocks.size(),
                                   &segment);
    }
    std::ranges::sort(live_row_counts);
    for (const auto& [row_count, segment] : live_row_counts) {
      if (row_count * 2 >= segment->row_count &&
          (segment->is_full || row_count >= rebuilt_row_count * kSegmentSizeRatio)) {
        summary_.add_segment(*segment);
      } else {
        rebuilt_row_count += row_count;
        services_.sink.discard_object({segment->object});
      }
    }
  }

  bool is_covered(const BlockColumn& block) const {
    return summary_.block_ordinals.contains(block);
  }

  Task<Status> cover_content(std::size_t index) {
    const ContentView& content = contents_[index];
    ContentBlocks& blocks = content_blocks_[index];
    if (const CoveredContent* covered = previous_.find_content(content)) {
      for (const std::uint32_t ordinal : covered->block_ordinals) {
        blocks.stored.push_back(previous_blocks_[ordinal]);
      }
      blocks.has_constant_block = covered->has_constant_block;
      if (std::ranges::all_of(blocks.stored, [&](const auto& block) { return is_covered(block); }))
        co_return Status();
      blocks = {};
    }
    const ManifestEntries entries = content.list_manifests();
    for (const ManifestEntry& entry : entries) {
      CO_ASSIGN_OR_RETURN(const Manifest manifest, co_await read_manifest(entry));
      for (const ManifestBlock& listed : manifest.blocks) {
        const std::optional<BlockColumn> stored = find_block_column(listed.block, column_);
        blocks.has_constant_block |= !stored;
        if (!stored) continue;
        blocks.stored.push_back(*stored);
        if (is_covered(*stored)) continue;
        CO_ASSIGN_OR_RETURN(const Block block, decompress_block(listed));
        CO_RETURN_IF_ERROR(co_await cover_block(block, *stored));
      }
    }
    co_return Status();
  }

  Task<Result<Manifest>> read_manifest(const ManifestEntry& entry) const {
    if (entry.is_inline()) co_return decode_manifest(entry.object, entry.inline_bytes);
    CO_ASSIGN_OR_RETURN(const SharedBytes bytes,
                        co_await services_.cache.read_uncached(entry.object, kReadOptions));
    co_return decode_manifest(entry.object, bytes.get_view());
  }

  Task<Status> cover_block(const Block& block, BlockColumn stored) {
    CO_ASSIGN_OR_RETURN(const SharedBytes bytes,
                        co_await services_.cache.read_uncached(block.object, kReadOptions));
    const auto hash = [&] { return hash_block_values(reader_, block, column_, bytes.get_view()); };
    CO_ASSIGN_OR_RETURN(const std::vector<std::uint64_t> hashes,
                        co_await run_on(services_.runtime.get_compute_executor(), hash));
    for (const std::uint64_t value : hashes) {
      occurrences_.emplace_back(value, open_segment_.blocks.size());
    }
    open_segment_.blocks.push_back(stored);
    open_segment_.row_count += block.get_row_count();
    open_segment_.is_full = occurrences_.size() >= kMaxSegmentEntryCount ||
                            open_segment_.blocks.size() == kMaxIndexOrdinalCount;
    if (!open_segment_.is_full) co_return Status();
    co_return co_await write_segment();
  }

  /// Encodes on the calling thread, so that no further segment fills meanwhile.
  Task<Status> write_segment() {
    SummarySegment segment = std::exchange(open_segment_, {});
    std::string bytes;
    for (const std::string& page : encode_index_pages(std::exchange(occurrences_, {}))) {
      segment.pages.push_back({{}, bytes.size(), page.size(), compute_checksum(page)});
      bytes += page;
    }
    CO_ASSIGN_OR_RETURN(segment.object,
                        co_await services_.sink.add_object(ObjectKind::kIndex, std::move(bytes)));
    summary_.add_segment(std::move(segment));
    co_return Status();
  }

  WriterServices services_;
  BlockReader reader_;
  ColumnId column_;
  const IndexSummary& previous_;
  /// By ordinal.
  std::vector<BlockColumn> previous_blocks_;
  std::vector<ContentView> contents_;
  std::vector<ContentBlocks> content_blocks_;
  IndexSummary summary_;
  SummarySegment open_segment_;
  /// The entries of `open_segment_`.
  std::vector<IndexOccurrence> occurrences_;
};

}  // namespace

bool has_overlapping_ranges(const TableVersion& table, ColumnId column) {
  std::vector<std::string_view> minimums;
  std::vector<std::string_view> maximums;
  std::size_t unbounded_count = 0;
  for (const ContentView& content : list_contents(table)) {
    const std::optional<SummaryView> bounds = find_summary(content.summaries, column);
    unbounded_count += bounds ? 0 : 1;
    if (!bounds || bounds->minimum.empty()) continue;
    minimums.push_back(bounds->minimum);
    maximums.push_back(bounds->maximum);
  }
  if (unbounded_count > kMaxProbedPartitionCount) return true;
  std::ranges::sort(minimums);
  std::ranges::sort(maximums);
  // Sums, over the minimums, the number of ranges that have begun and not ended.
  std::size_t overlap_sum = 0;
  std::size_t ended_count = 0;
  for (std::size_t index = 0; index < minimums.size(); ++index) {
    while (maximums[ended_count] < minimums[index]) ++ended_count;
    overlap_sum += index + 1 - ended_count;
  }
  return overlap_sum > minimums.size() * kMaxProbedPartitionCount;
}

bool is_summary_outdated(const IndexSummary& summary, const TableVersion& table) {
  const std::vector<ContentView> contents = list_contents(table);
  const auto covered_count = static_cast<std::size_t>(std::ranges::count_if(
      contents, [&](const auto& content) { return summary.find_content(content) != nullptr; }));
  return contents.size() - covered_count > kMaxProbedPartitionCount ||
         covered_count * 2 < summary.contents.size();
}

Task<Result<ObjectReference>> build_index_summary(WriterServices services,
                                                  const TableVersion& table, ColumnId column,
                                                  const IndexSummary& previous) {
  SummaryBuilder builder(services, table, column, previous);
  co_return co_await builder.build_summary();
}

}  // namespace fenceline
