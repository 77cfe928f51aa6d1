#include "block_storage/block_index.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "block_storage/manifest.pb.h"
#include "common/checksum.h"
#include "common/envelope.h"

namespace fenceline {
namespace {

constexpr StoredFormat kPageFormat{"FLIX", "index page"};
constexpr std::size_t kEntriesPerPage = 2048;
constexpr int kOrdinalBitCount = std::countr_zero(kMaxIndexOrdinalCount);

/// The upper half of the hash selects the page, and the lower 24 bits go into the entry.
std::size_t get_page_index(std::uint64_t hash, std::size_t page_count) {
  return (hash >> 32) % page_count;
}

std::uint64_t make_entry(std::uint64_t hash, std::size_t ordinal) {
  return (hash & 0xffffff) << kOrdinalBitCount | ordinal;
}

}  // namespace

std::uint64_t hash_index_value(const EncodedKey& value) { return compute_checksum(value).value; }

std::vector<std::string> build_index_pages(const ColumnVector& column,
                                           std::span<const RowList> row_groups) {
  std::vector<IndexOccurrence> occurrences;
  EncodedKey key;
  for (std::size_t ordinal = 0; ordinal < row_groups.size(); ++ordinal) {
    for (const std::uint32_t row : row_groups[ordinal]) {
      if (column.is_null(row)) continue;
      key.clear();
      append_key_value(key, column, row);
      const IndexOccurrence occurrence(hash_index_value(key), ordinal);
      if (occurrences.empty() || occurrences.back() != occurrence)
        occurrences.push_back(occurrence);
    }
  }
  return encode_index_pages(occurrences);
}

std::vector<std::string> encode_index_pages(std::span<const IndexOccurrence> occurrences) {
  std::vector<std::vector<std::uint64_t>> pages(occurrences.size() / kEntriesPerPage + 1);
  for (const auto& [hash, ordinal] : occurrences) {
    pages[get_page_index(hash, pages.size())].push_back(make_entry(hash, ordinal));
  }
  std::vector<std::string> stored_pages;
  for (std::vector<std::uint64_t>& entries : pages) {
    std::ranges::sort(entries);
    entries.erase(std::unique(entries.begin(), entries.end()), entries.end());
    std::adjacent_difference(entries.begin(), entries.end(), entries.begin());
    proto::IndexPage message;
    message.mutable_deltas()->Add(entries.begin(), entries.end());
    stored_pages.push_back(encode_envelope(kPageFormat, message));
  }
  return stored_pages;
}

const Extent& select_index_page(std::span<const Extent> pages, const EncodedKey& value) {
  return pages[get_page_index(hash_index_value(value), pages.size())];
}

Result<IndexPage> decode_index_page(std::string_view bytes) {
  proto::IndexPage message;
  RETURN_IF_ERROR(decode_envelope(kPageFormat, bytes, message));
  IndexPage page{{message.deltas().begin(), message.deltas().end()}};
  std::partial_sum(page.entries.begin(), page.entries.end(), page.entries.begin());
  return page;
}

void find_ordinals(const IndexPage& page, const EncodedKey& value,
                   std::vector<std::size_t>& ordinals) {
  const std::uint64_t first = make_entry(hash_index_value(value), 0);
  for (auto entry = std::ranges::lower_bound(page.entries, first);
       entry != page.entries.end() && (*entry - first) >> kOrdinalBitCount == 0; ++entry) {
    ordinals.push_back(*entry - first);
  }
}

}  // namespace fenceline
