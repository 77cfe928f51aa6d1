#include "block_storage/block_index.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "block_storage/manifest.pb.h"
#include "block_storage/partition_index.h"
#include "common/concurrency.h"
#include "common/envelope.h"

namespace fenceline {

// In an unnamed namespace, this argument of a coroutine template crashes GCC 14 in a unity build.
struct BlockIndexPage {
  std::size_t get_memory_size() const { return entries.size() * sizeof(entries[0]); }

  /// Sorted. Each is the lower 24 bits of a hash, followed by an ordinal.
  std::vector<std::uint64_t> entries;
};

namespace {

constexpr StoredFormat kPageFormat{"FLIX", "index page"};
constexpr int kOrdinalBitCount = 16;
constexpr std::uint64_t kEntryHashMask = 0xffffff;
constexpr std::size_t kMaxConcurrentPageReads = 32;

Result<BlockIndexPage> decode_page(std::string_view bytes) {
  proto::BlockIndexPage message;
  RETURN_IF_ERROR(decode_envelope(kPageFormat, bytes, message));
  BlockIndexPage page{{message.deltas().begin(), message.deltas().end()}};
  std::partial_sum(page.entries.begin(), page.entries.end(), page.entries.begin());
  return page;
}

}  // namespace

void encode_page_location(const Extent& page, proto::IndexPageLocation& message) {
  message.set_offset(page.offset);
  message.set_size(page.size);
  message.set_checksum(page.checksum.value);
}

Extent decode_page_location(const ObjectId& object, const proto::IndexPageLocation& message) {
  return {object, message.offset(), message.size(), Checksum{message.checksum()}};
}

Task<Result<std::vector<std::size_t>>> read_index_ordinals(CacheReader cache,
                                                           std::span<const Extent> pages,
                                                           std::span<const KeyRange> values) {
  std::vector<std::uint64_t> first_entries;
  std::vector<Task<Result<std::shared_ptr<const BlockIndexPage>>>> loads;
  for (const KeyRange& value : values) {
    const std::uint64_t hash = hash_index_value(value.lower);
    first_entries.push_back((hash & kEntryHashMask) << kOrdinalBitCount);
    // The upper half of the hash selects the page.
    loads.push_back(cache.load_decoded<BlockIndexPage>(pages[(hash >> 32) % pages.size()],
                                                       {RequestClass::kLookup}, decode_page));
  }
  CO_ASSIGN_OR_RETURN(const auto loaded_pages,
                      co_await await_all(std::move(loads), kMaxConcurrentPageReads));
  std::vector<std::size_t> ordinals;
  for (const auto& [page, first] : std::views::zip(loaded_pages, first_entries)) {
    for (auto entry = std::ranges::lower_bound(page->entries, first);
         entry != page->entries.end() && (*entry - first) >> kOrdinalBitCount == 0; ++entry) {
      ordinals.push_back(*entry - first);
    }
  }
  std::ranges::sort(ordinals);
  co_return ordinals;
}

}  // namespace fenceline
