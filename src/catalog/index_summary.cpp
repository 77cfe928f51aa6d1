#include "catalog/index_summary.h"

#include <algorithm>

#include "block_storage/block_index.h"
#include "catalog/index_summary.pb.h"
#include "common/concurrency.h"
#include "common/envelope.h"

namespace fenceline {
namespace {

constexpr StoredFormat kSummaryFormat{"FLIS", "index summary"};
constexpr std::size_t kMaxConcurrentPageReads = 32;

void encode_segment(const SummarySegment& segment, proto::SummarySegment& message) {
  encode_reference(segment.object, *message.mutable_object());
  for (const Extent& page : segment.pages) encode_page_location(page, *message.add_pages());
  for (const auto& [object, position] : segment.blocks) {
    proto::BlockColumn& block = *message.add_blocks();
    block.set_epoch(object.transaction.epoch.value);
    block.set_transaction_sequence(object.transaction.sequence);
    block.set_counter(object.counter);
    block.set_position(position);
  }
  message.set_row_count(segment.row_count);
  message.set_is_full(segment.is_full);
}

Result<SummarySegment> decode_segment(const proto::SummarySegment& message) {
  SummarySegment segment{.row_count = message.row_count(), .is_full = message.is_full()};
  ASSIGN_OR_RETURN(segment.object, decode_reference(message.object()));
  for (const proto::IndexPageLocation& page : message.pages()) {
    segment.pages.push_back(decode_page_location(segment.object.id, page));
  }
  for (const proto::BlockColumn& block : message.blocks()) {
    const TransactionId transaction{Epoch{block.epoch()}, block.transaction_sequence()};
    segment.blocks.emplace_back(ObjectId{transaction, block.counter(), ObjectKind::kBlock},
                                block.position());
  }
  if (!segment.pages.empty()) return segment;
  return make_error(ErrorCode::kCorruptData, "index summary lists no page of {}",
                    format_object_key(segment.object.id));
}

}  // namespace

std::optional<BlockColumn> find_block_column(const Block& block, ColumnId column) {
  const auto position = std::ranges::find(block.column_ids, column);
  if (position == block.column_ids.end()) return std::nullopt;
  return BlockColumn(block.object.id, position - block.column_ids.begin());
}

std::size_t IndexSummary::get_memory_size() const {
  std::size_t size = block_ordinals.capacity() * sizeof(*block_ordinals.begin()) +
                     contents.capacity() * sizeof(*contents.begin());
  for (const SummarySegment& segment : segments) {
    size += segment.pages.size() * sizeof(Extent) + segment.blocks.size() * sizeof(BlockColumn);
  }
  return size;
}

const CoveredContent* IndexSummary::find_content(const ContentView& content) const {
  const auto covered = contents.find(content.compute_identity().value);
  return covered == contents.end() ? nullptr : &covered->second;
}

void IndexSummary::add_content(const ContentView& content, CoveredContent covered) {
  contents[content.compute_identity().value] = std::move(covered);
}

void IndexSummary::add_segment(SummarySegment segment) {
  for (const BlockColumn& block : segment.blocks) {
    block_ordinals.emplace(block, static_cast<std::uint32_t>(block_ordinals.size()));
  }
  segments.push_back(std::move(segment));
}

std::string encode_index_summary(const IndexSummary& summary) {
  proto::IndexSummary message;
  for (const SummarySegment& segment : summary.segments) {
    encode_segment(segment, *message.add_segments());
  }
  for (const auto& [checksum, covered] : summary.contents) {
    proto::CoveredContent& content = *message.add_contents();
    content.set_identity(checksum);
    content.mutable_block_ordinals()->Add(covered.block_ordinals.begin(),
                                          covered.block_ordinals.end());
    content.set_has_constant_block(covered.has_constant_block);
  }
  return encode_envelope(kSummaryFormat, message);
}

Result<IndexSummary> decode_index_summary(std::string_view bytes) {
  proto::IndexSummary message;
  RETURN_IF_ERROR(decode_envelope(kSummaryFormat, bytes, message));
  IndexSummary summary;
  std::size_t block_count = 0;
  for (const proto::SummarySegment& stored : message.segments()) {
    ASSIGN_OR_RETURN(SummarySegment segment, decode_segment(stored));
    block_count += segment.blocks.size();
    summary.add_segment(std::move(segment));
  }
  bool is_consistent = summary.block_ordinals.size() == block_count;
  for (const proto::CoveredContent& content : message.contents()) {
    const auto& ordinals = content.block_ordinals();
    for (const std::uint32_t ordinal : ordinals) is_consistent &= ordinal < block_count;
    summary.contents[content.identity()] = {{ordinals.begin(), ordinals.end()},
                                            content.has_constant_block()};
  }
  if (is_consistent) return summary;
  return make_error(ErrorCode::kCorruptData, "index summary has malformed block ordinals");
}

bool SummaryMatches::excludes_content(const ContentView& content) const {
  const CoveredContent* covered = summary->find_content(content);
  return covered != nullptr && !covered->has_constant_block &&
         std::ranges::none_of(covered->block_ordinals, [&](std::size_t ordinal) {
           return std::ranges::binary_search(block_ordinals, ordinal);
         });
}

bool SummaryMatches::excludes_block(const Block& block) const {
  const std::optional<BlockColumn> block_column = find_block_column(block, column);
  if (!block_column) return false;
  const auto covered = summary->block_ordinals.find(*block_column);
  return covered != summary->block_ordinals.end() &&
         !std::ranges::binary_search(block_ordinals, std::size_t{covered->second});
}

Task<Result<SummaryMatches>> find_summary_matches(ObjectCache& cache, ObjectReference summary,
                                                  ColumnId column,
                                                  std::span<const KeyRange> values) {
  const RequestOptions options{RequestClass::kLookup};
  SummaryMatches matches{.column = column};
  CO_ASSIGN_OR_RETURN(matches.summary, co_await cache.load_decoded<IndexSummary>(
                                           summary.get_extent(), options, decode_index_summary));
  std::vector<Task<Result<std::shared_ptr<const IndexPage>>>> loads;
  for (const SummarySegment& segment : matches.summary->segments) {
    for (const KeyRange& value : values) {
      loads.push_back(cache.load_decoded<IndexPage>(select_index_page(segment.pages, value.lower),
                                                    options, decode_index_page));
    }
  }
  CO_ASSIGN_OR_RETURN(const auto pages,
                      co_await await_all(std::move(loads), kMaxConcurrentPageReads));
  auto page = pages.begin();
  std::size_t first_ordinal = 0;
  for (const SummarySegment& segment : matches.summary->segments) {
    std::vector<std::size_t> ordinals;
    for (const KeyRange& value : values) find_ordinals(**page++, value.lower, ordinals);
    for (const std::size_t ordinal : ordinals) {
      matches.block_ordinals.push_back(first_ordinal + ordinal);
    }
    first_ordinal += segment.blocks.size();
  }
  std::ranges::sort(matches.block_ordinals);
  co_return matches;
}

}  // namespace fenceline
