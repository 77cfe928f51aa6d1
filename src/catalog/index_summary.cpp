#include "catalog/index_summary.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>

#include "block_storage/block_index.h"
#include "block_storage/partition_index.h"
#include "catalog/index_progress.h"
#include "catalog/index_summary.pb.h"
#include "common/concurrency.h"
#include "common/envelope.h"

namespace fenceline {

struct IndexSummary {
  /// A hash index over some blocks.
  struct Segment {
    ObjectReference object;
    std::vector<Extent> pages;
    /// The ordinals in `pages` are relative to this one.
    std::size_t first_ordinal = 0;
  };

  std::size_t get_memory_size() const {
    std::size_t size = block_ordinals.capacity() * sizeof(*block_ordinals.begin()) +
                       contents.capacity() * sizeof(*contents.begin());
    for (const Segment& segment : segments) size += segment.pages.size() * sizeof(Extent);
    return size + block_ordinals.size() * sizeof(std::uint32_t);
  }

  std::vector<Segment> segments;
  /// By the block's object, and the position of the column in that file.
  absl::flat_hash_map<std::pair<ObjectId, std::size_t>, std::size_t> block_ordinals;
  /// The block ordinals of each partition whose blocks all store the column, by
  /// `ContentView::compute_identity`. The manifests name the blocks and map their columns, so they
  /// determine the column's values.
  absl::flat_hash_map<std::uint64_t, absl::InlinedVector<std::uint32_t, 4>> contents;
};

namespace {

constexpr StoredFormat kSummaryFormat{"FLIS", "index summary"};
constexpr std::size_t kMaxConcurrentPageReads = 32;

Status add_segment(const proto::SummarySegment& message, IndexSummary& summary) {
  IndexSummary::Segment& segment = summary.segments.emplace_back();
  ASSIGN_OR_RETURN(segment.object, decode_reference(message.object()));
  for (const proto::IndexPageLocation& page : message.pages())
    segment.pages.push_back(decode_page_location(segment.object.id, page));
  segment.first_ordinal = summary.block_ordinals.size();
  std::size_t next_ordinal = segment.first_ordinal;
  for (const proto::BlockColumn& block : message.blocks()) {
    const TransactionId transaction{Epoch{block.epoch()}, block.transaction_sequence()};
    const ObjectId object{transaction, block.counter(), ObjectKind::kBlock};
    summary.block_ordinals[{object, block.position()}] = next_ordinal++;
  }
  if (!segment.pages.empty() && next_ordinal == summary.block_ordinals.size()) return {};
  return make_error(ErrorCode::kCorruptData, "index summary has no page or a duplicate block in {}",
                    format_object_key(segment.object.id));
}

Result<IndexSummary> decode_summary(std::string_view bytes) {
  proto::IndexSummary message;
  RETURN_IF_ERROR(decode_envelope(kSummaryFormat, bytes, message));
  IndexSummary summary;
  for (const proto::SummarySegment& segment : message.segments())
    RETURN_IF_ERROR(add_segment(segment, summary));
  const std::size_t block_count = summary.block_ordinals.size();
  for (const proto::CoveredContent& content : message.contents()) {
    const auto& ordinals = content.block_ordinals();
    if (!ordinals.empty() && std::ranges::max(ordinals) >= block_count) {
      return make_error(ErrorCode::kCorruptData, "index summary has ordinal={} with block_count={}",
                        std::ranges::max(ordinals), block_count);
    }
    if (!content.has_constant_block())
      summary.contents[content.identity()].assign(ordinals.begin(), ordinals.end());
  }
  return summary;
}

}  // namespace

bool SummaryMatches::excludes_content(const ContentView& content) const {
  const auto covered = summary->contents.find(content.compute_identity().value);
  return covered != summary->contents.end() &&
         std::ranges::none_of(covered->second, [&](std::size_t ordinal) {
           return std::ranges::binary_search(block_ordinals, ordinal);
         });
}

bool SummaryMatches::excludes_block(const Block& block) const {
  const std::optional<std::size_t> position = block.find_column_position(column);
  if (!position) return false;
  const auto covered = summary->block_ordinals.find(std::pair(block.object.id, *position));
  return covered != summary->block_ordinals.end() &&
         !std::ranges::binary_search(block_ordinals, covered->second);
}

Task<Result<SummaryMatches>> find_summary_matches(CacheReader cache, ObjectReference summary,
                                                  ColumnId column,
                                                  std::span<const KeyRange> values) {
  const RequestOptions options{RequestClass::kLookup};
  SummaryMatches matches{.column = column};
  CO_ASSIGN_OR_RETURN(matches.summary, co_await cache.load_decoded<IndexSummary>(
                                           summary.get_extent(), options, decode_summary));
  std::vector<Task<Result<std::vector<std::size_t>>>> reads;
  for (const IndexSummary::Segment& segment : matches.summary->segments)
    reads.push_back(read_index_ordinals(cache, segment.pages, values));
  const std::size_t concurrency =
      kMaxConcurrentPageReads / std::clamp<std::size_t>(values.size(), 1, kMaxConcurrentPageReads);
  CO_ASSIGN_OR_RETURN(const auto ordinal_lists, co_await await_all(std::move(reads), concurrency));
  for (const auto& [segment, ordinals] :
       std::views::zip(matches.summary->segments, ordinal_lists)) {
    for (const std::size_t ordinal : ordinals)
      matches.block_ordinals.push_back(segment.first_ordinal + ordinal);
  }
  co_return matches;
}

Result<std::vector<ObjectReference>> list_summary_objects(std::string_view bytes) {
  ASSIGN_OR_RETURN(const IndexSummary summary, decode_summary(bytes));
  return summary.segments | std::views::transform(&IndexSummary::Segment::object) |
         std::ranges::to<std::vector>();
}

std::map<ColumnId, ObjectReference> select_required_summaries(const TableVersion& base,
                                                              const TableVersion& version) {
  std::map<ColumnId, ObjectReference> summaries;
  for (const auto& [column, summary] : base.index_summaries) {
    if (version.definition->get_indexed_columns().contains(column) &&
        !is_index_finished(version.partitions, column)) {
      summaries.emplace(column, summary);
    }
  }
  return summaries;
}

}  // namespace fenceline
