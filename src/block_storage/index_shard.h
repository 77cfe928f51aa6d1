#pragma once

#include <optional>
#include <string>
#include <vector>

#include "block_storage/hash_filter.h"
#include "block_storage/index_page.h"
#include "common/object_reference.h"

/// The format of an index object: its pages, then its filters, then its directory. The leading bits
/// of a hash select the shard, the filter and the page. See docs/internals/encodings.md.
///
/// A large merged segment has too many directories for lookups to keep them cached. So its shards
/// hold their pages in slots of one size, each sealed with a checksum that follows from that of the
/// directory. A lookup then needs only the directory's extent.
namespace fenceline {

/// How a segment divides the hashes.
struct SegmentLayout {
  /// Aims at pages of about 6 KB and shards of about 4 MB.
  static SegmentLayout choose_layout(std::uint64_t entry_count);

  std::size_t get_shard_page_count() const {
    return std::size_t{1} << (page_bit_count - shard_bit_count);
  }

  PageLayout get_page_layout() const { return {page_bit_count, hash_bit_count}; }

  /// Whether a shard has so few pages that its directory holds their filter.
  bool has_inline_filter() const;
  /// The number of a shard's filters outside its directory.
  std::size_t count_filters() const;

  /// The numbers of leading bits that select a page and a shard.
  int page_bit_count = 0;
  int shard_bit_count = 0;
  int hash_bit_count = kMaxHashBitCount;
  /// A merged segment has none outside its directories: most lookups have a match in it.
  bool has_filters = true;
};

struct EncodedShard {
  std::string bytes;
  /// The directory is the end of `bytes`.
  std::size_t directory_size = 0;
  Checksum directory_checksum;
};

class ShardEncoder {
 public:
  ShardEncoder(SegmentLayout layout, std::size_t shard_index);

  /// Ignores an entry of another shard. Entries with one hash keep their order.
  void add_entry(const IndexEntry& entry);
  EncodedShard finish() &&;

 private:
  struct Page {
    std::vector<std::uint64_t> hashes;
    /// For each hash, the source and the two front-coded keys.
    std::string locators;
    std::string previous_key;
  };

  std::string encode_page(const Page& page) const;
  std::string encode_directory_header(std::uint64_t kind) const;
  /// Returns nothing if the shard should have no slots.
  std::optional<EncodedShard> encode_slots(const std::vector<std::string>& pages) const;

  SegmentLayout layout_;
  std::size_t shard_index_;
  std::vector<Page> pages_;
};

/// Reads the directory of a shard in place. Each `hash` must belong to that shard.
class ShardDirectory {
 public:
  /// `bytes` must outlive the result. Errors: kCorruptData.
  [[nodiscard]] static Result<ShardDirectory> parse_directory(const ObjectId& object,
                                                              std::string_view bytes);

  /// Returns nothing unless `extent` is the directory of a shard with slots.
  static std::optional<ShardDirectory> derive_directory(const Extent& extent,
                                                        std::uint64_t shard_bit_count,
                                                        std::uint64_t hash_bit_count);

  /// Empty unless the shard has few pages. It then has no other filter.
  std::string_view get_inline_filter() const { return inline_filter_; }
  std::optional<Extent> locate_filter(std::uint64_t hash) const;
  Extent locate_page(std::uint64_t hash) const { return get_extent(get_page_index(hash)); }
  /// Returns the adjacent pages that hold the hashes from `first_hash` to `last_hash`.
  std::vector<Extent> locate_pages(std::uint64_t first_hash, std::uint64_t last_hash) const;
  /// Returns the adjacent filters of those pages, or nothing if the filter is inline.
  std::vector<Extent> locate_filters(std::uint64_t first_hash, std::uint64_t last_hash) const;

  /// Visits the entries of `page`, which is that of `hash`, that may have `hash`.
  /// Errors: kCorruptData.
  [[nodiscard]] Status find_entries(std::string_view page, std::uint64_t hash,
                                    EntryVisitor visit) const;
  /// Visits the entries of the pages that hold the hashes from `first_hash` to `last_hash`, in the
  /// order of their truncated hashes. `shard` is the whole object. Errors: kCorruptData.
  [[nodiscard]] Status scan_entries(std::string_view shard, std::uint64_t first_hash,
                                    std::uint64_t last_hash, EntryVisitor visit) const;

 private:
  std::size_t get_page_index(std::uint64_t hash) const;
  std::size_t get_filter_index(std::uint64_t hash) const;
  /// The pages have the first indexes, and the filters follow.
  Extent get_extent(std::size_t index) const;
  std::vector<Extent> list_extents(std::size_t first_index, std::size_t last_index) const;
  Status decode_page(std::string_view page, PageQuery query, EntryVisitor visit) const;
  std::unexpected<Error> make_malformed_error() const;

  ObjectId object_;
  bool has_format_2_ = false;
  SegmentLayout layout_;
  std::string_view extents_;
  std::string_view inline_filter_;
  /// 0 without slots.
  std::uint64_t slot_size_ = 0;
  Checksum checksum_;
};

}  // namespace fenceline
