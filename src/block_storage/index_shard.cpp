#include "block_storage/index_shard.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <utility>

#include "common/assertion.h"
#include "common/checksum.h"
#include "common/compression.h"
#include "common/record_codec.h"

namespace fenceline {
namespace {

constexpr std::string_view kDirectoryMagic = "FLIX";
constexpr std::string_view kFormat2DirectoryMagic = "FLPI";
constexpr std::size_t kMaxPageEntryCount = 1024;
constexpr std::size_t kPagesPerFilter = 8;
constexpr int kMaxShardPageBitCount = 9;
constexpr int kMaxPageBitCount = 32;
/// The end offset and the checksum.
constexpr std::size_t kExtentRecordSize = 16;
/// The last number of a directory's header is 1 with filters, 0 without, and this with slots.
constexpr std::uint64_t kSlotsKind = 2;
/// The header, the slot size and a checksum of the pages. Every other directory is larger.
constexpr std::size_t kSlotDirectorySize = 20;
/// The page's size and the seal.
constexpr std::size_t kSlotTrailerSize = 12;
/// Slots take about an eighth more space. Fewer shards have at most 512 KiB of directories.
constexpr int kMinSlotShardBitCount = 7;

Checksum derive_slot_checksum(Checksum directory_checksum, std::size_t page_index) {
  return Checksum{directory_checksum.value + page_index + 1};
}

/// Collects entries whose keys are front-coded.
class EntrySorter {
 public:
  explicit EntrySorter(std::size_t entry_count) { entries_.reserve(entry_count); }

  void read_entry(std::uint64_t hash, std::uint64_t source, RecordReader& reader) {
    read_front_coded(reader, key_);
    const std::size_t offset = keys_.size();
    const auto first_size = static_cast<std::uint32_t>(key_.size());
    keys_ += key_;
    read_front_coded(reader, key_);
    keys_ += key_;
    entries_.push_back({hash, offset, first_size, static_cast<std::uint32_t>(key_.size()),
                        static_cast<std::uint32_t>(source)});
  }

  void skip_entry(RecordReader& reader) {
    read_front_coded(reader, key_);
    read_front_coded(reader, key_);
  }

  /// Sorts stably by hash. The result refers to this object.
  std::vector<IndexEntry> sort_entries() {
    std::ranges::stable_sort(entries_, {}, &StoredEntry::hash);
    std::vector<IndexEntry> sorted;
    sorted.reserve(entries_.size());
    for (const StoredEntry& entry : entries_) {
      const char* first = keys_.data() + entry.key_offset;
      sorted.push_back({entry.hash,
                        {first, entry.first_size},
                        {first + entry.first_size, entry.last_size},
                        entry.source});
    }
    return sorted;
  }

 private:
  struct StoredEntry {
    std::uint64_t hash;
    std::size_t key_offset;
    std::uint32_t first_size;
    std::uint32_t last_size;
    std::uint32_t source;
  };

  std::vector<StoredEntry> entries_;
  std::string keys_;
  std::string key_;
};

/// Returns false if `page` is malformed.
bool visit_format_2_entries(std::string_view page, int page_bit_count, PageQuery query,
                            EntryVisitor visit) {
  RecordReader reader(page);
  const std::string_view stored_hashes = reader.read_sized_bytes();
  // A page stores only the low bytes of each hash, because its number implies the others.
  const int stored_bit_count = kMinHashBitCount - page_bit_count;
  const auto hash_size = static_cast<std::size_t>(stored_bit_count + 7) / 8;
  const std::uint64_t implied_bits = get_hash_prefix(query.hash, page_bit_count)
                                     << stored_bit_count;
  std::vector<std::uint64_t> hashes(stored_hashes.size() / hash_size);
  for (std::size_t index = 0; index < hashes.size(); ++index) {
    std::uint64_t bits = 0;
    std::memcpy(&bits, &stored_hashes[index * hash_size], hash_size);
    hashes[index] = (implied_bits | bits) << (64 - kMinHashBitCount);
  }
  const auto is_selected = [&](std::uint64_t hash) {
    return query.selects_all || hash == truncate_hash(query.hash, kMinHashBitCount);
  };
  while (!hashes.empty() && !is_selected(hashes.back())) hashes.pop_back();
  if (hashes.empty()) return true;
  const std::uint64_t locators_size = reader.read_varint();
  if (locators_size > page.size() * kMaxKeyCompressionRatio) return false;
  const auto locators = decompress_bytes(reader.get_remainder(), locators_size);
  if (!locators) return false;
  RecordReader locator_reader(*locators);
  EntrySorter sorter(query.selects_all ? hashes.size() : 1);
  for (const std::uint64_t hash : hashes) {
    if (locator_reader.is_at_end()) return false;
    if (is_selected(hash)) {
      sorter.read_entry(hash, 0, locator_reader);
    } else {
      sorter.skip_entry(locator_reader);
    }
  }
  std::ranges::for_each(sorter.sort_entries(), visit);
  return true;
}

}  // namespace

SegmentLayout SegmentLayout::choose_layout(std::uint64_t entry_count) {
  const int page_bit_count = std::bit_width(entry_count / kMaxPageEntryCount);
  return {page_bit_count, std::max(page_bit_count - kMaxShardPageBitCount, 0)};
}

bool SegmentLayout::has_inline_filter() const { return get_shard_page_count() <= kPagesPerFilter; }

std::size_t SegmentLayout::count_filters() const {
  return has_filters && !has_inline_filter() ? get_shard_page_count() / kPagesPerFilter : 0;
}

ShardEncoder::ShardEncoder(SegmentLayout layout, std::size_t shard_index)
    : layout_(layout), shard_index_(shard_index), pages_(layout.get_shard_page_count()) {}

void ShardEncoder::add_entry(const IndexEntry& entry) {
  if (get_hash_prefix(entry.hash, layout_.shard_bit_count) != shard_index_) return;
  Page& page = pages_[get_hash_prefix(entry.hash, layout_.page_bit_count) & (pages_.size() - 1)];
  page.hashes.push_back(truncate_hash(entry.hash, layout_.hash_bit_count));
  append_varint(page.locators, entry.source);
  append_front_coded(page.locators, entry.first, page.previous_key);
  append_front_coded(page.locators, entry.last, entry.first);
  page.previous_key = entry.last;
}

std::string ShardEncoder::encode_page(const Page& page) const {
  EntrySorter sorter(page.hashes.size());
  RecordReader reader(page.locators);
  for (const std::uint64_t hash : page.hashes)
    sorter.read_entry(hash, reader.read_varint(), reader);
  return encode_index_page(sorter.sort_entries(), layout_.get_page_layout());
}

std::string ShardEncoder::encode_directory_header(std::uint64_t kind) const {
  std::string header(kDirectoryMagic);
  append_varint(header, static_cast<std::uint64_t>(layout_.page_bit_count));
  append_varint(header, static_cast<std::uint64_t>(layout_.shard_bit_count));
  append_varint(header, static_cast<std::uint64_t>(layout_.hash_bit_count));
  append_varint(header, kind);
  return header;
}

std::optional<EncodedShard> ShardEncoder::encode_slots(
    const std::vector<std::string>& pages) const {
  if (layout_.has_filters || layout_.shard_bit_count < kMinSlotShardBitCount ||
      pages.size() != 1UZ << kMaxShardPageBitCount) {
    return std::nullopt;
  }
  const auto sizes = pages | std::views::transform(&std::string::size);
  const std::size_t slot_size = std::ranges::max(sizes) + kSlotTrailerSize;
  // Frequent values make some pages much larger than the others.
  if (slot_size * pages.size() > std::ranges::fold_left(sizes, 0UZ, std::plus()) / 3 * 4)
    return std::nullopt;
  std::string checksums;
  for (const std::string& page : pages) append_big_endian(checksums, compute_checksum(page).value);
  std::string directory = encode_directory_header(kSlotsKind);
  append_big_endian(directory, static_cast<std::uint32_t>(slot_size));
  append_big_endian(directory, compute_checksum(checksums).value);
  FENCELINE_ASSERT(directory.size() == kSlotDirectorySize);
  EncodedShard shard{{}, directory.size(), compute_checksum(directory)};
  for (std::size_t index = 0; index < pages.size(); ++index) {
    std::string slot = pages[index];
    slot.resize(slot_size - kSlotTrailerSize);
    append_big_endian(slot, static_cast<std::uint32_t>(pages[index].size()));
    append_big_endian(slot, compute_checksum(slot).value ^
                                derive_slot_checksum(shard.directory_checksum, index).value);
    shard.bytes += slot;
  }
  shard.bytes += directory;
  return shard;
}

EncodedShard ShardEncoder::finish() && {
  std::vector<std::string> encoded_pages;
  encoded_pages.reserve(pages_.size());
  for (const Page& page : pages_) encoded_pages.push_back(encode_page(page));
  if (std::optional<EncodedShard> shard = encode_slots(encoded_pages)) return *std::move(shard);
  std::string bytes;
  std::string directory = encode_directory_header(layout_.has_filters ? 1 : 0);
  std::string extents;
  const auto append_extent = [&](const std::string& extent) {
    bytes += extent;
    append_big_endian(extents, std::uint64_t{bytes.size()});
    append_big_endian(extents, compute_checksum(extent).value);
  };
  std::ranges::for_each(std::exchange(encoded_pages, {}), append_extent);
  std::string inline_filter;
  for (const auto pages : pages_ | std::views::chunk(kPagesPerFilter)) {
    if (!layout_.has_filters && !layout_.has_inline_filter()) break;
    std::vector<std::uint64_t> hashes;
    for (const Page& page : pages)
      hashes.insert(hashes.end(), page.hashes.begin(), page.hashes.end());
    std::string filter = encode_hash_filter(std::move(hashes));
    if (layout_.count_filters() > 0) {
      append_extent(filter);
    } else {
      inline_filter = std::move(filter);
    }
  }
  append_sized_bytes(directory, extents);
  directory += inline_filter;
  return {std::move(bytes) + directory, directory.size(), compute_checksum(directory)};
}

Result<ShardDirectory> ShardDirectory::parse_directory(const ObjectId& object,
                                                       std::string_view bytes) {
  ShardDirectory directory;
  directory.object_ = object;
  directory.has_format_2_ = bytes.starts_with(kFormat2DirectoryMagic);
  if (!directory.has_format_2_ && !bytes.starts_with(kDirectoryMagic))
    return directory.make_malformed_error();
  RecordReader reader(bytes.substr(kDirectoryMagic.size()));
  const std::uint64_t page_bit_count = reader.read_varint();
  const std::uint64_t shard_bit_count = reader.read_varint();
  const std::uint64_t hash_bit_count =
      directory.has_format_2_ ? kMinHashBitCount : reader.read_varint();
  if (page_bit_count > kMaxPageBitCount || shard_bit_count > page_bit_count ||
      hash_bit_count < kMinHashBitCount || hash_bit_count > kMaxHashBitCount) {
    return directory.make_malformed_error();
  }
  const std::uint64_t kind = directory.has_format_2_ ? 1 : reader.read_varint();
  const SegmentLayout layout{static_cast<int>(page_bit_count), static_cast<int>(shard_bit_count),
                             static_cast<int>(hash_bit_count), kind == 1};
  directory.layout_ = layout;
  if (kind == kSlotsKind) {
    if (bytes.size() != kSlotDirectorySize) return directory.make_malformed_error();
    directory.slot_size_ =
        load_big_endian<std::uint32_t>(&bytes[kSlotDirectorySize - kSlotTrailerSize]);
    directory.checksum_ = compute_checksum(bytes);
    if (directory.slot_size_ == 0) return directory.make_malformed_error();
    return directory;
  }
  directory.extents_ = reader.read_sized_bytes();
  directory.inline_filter_ = reader.get_remainder();
  if (directory.extents_.size() !=
      (layout.get_shard_page_count() + layout.count_filters()) * kExtentRecordSize) {
    return directory.make_malformed_error();
  }
  return directory;
}

std::optional<ShardDirectory> ShardDirectory::derive_directory(const Extent& extent,
                                                               std::uint64_t shard_bit_count,
                                                               std::uint64_t hash_bit_count) {
  ShardDirectory directory;
  directory.slot_size_ = extent.offset >> kMaxShardPageBitCount;
  if (extent.size != kSlotDirectorySize || directory.slot_size_ == 0 ||
      shard_bit_count > kMaxPageBitCount - kMaxShardPageBitCount ||
      hash_bit_count < kMinHashBitCount || hash_bit_count > kMaxHashBitCount) {
    return std::nullopt;
  }
  directory.object_ = extent.object;
  directory.checksum_ = extent.checksum;
  directory.layout_ = {static_cast<int>(shard_bit_count) + kMaxShardPageBitCount,
                       static_cast<int>(shard_bit_count), static_cast<int>(hash_bit_count), false};
  return directory;
}

std::unexpected<Error> ShardDirectory::make_malformed_error() const {
  return make_error(ErrorCode::kCorruptData, "index object {} is malformed",
                    format_object_key(object_));
}

std::size_t ShardDirectory::get_page_index(std::uint64_t hash) const {
  return get_hash_prefix(hash, layout_.page_bit_count) & (layout_.get_shard_page_count() - 1);
}

Extent ShardDirectory::get_extent(std::size_t index) const {
  if (slot_size_ > 0)
    return {object_, index * slot_size_, slot_size_, derive_slot_checksum(checksum_, index)};
  const char* record = &extents_[index * kExtentRecordSize];
  const auto offset = index == 0 ? 0 : load_big_endian<std::uint64_t>(record - kExtentRecordSize);
  return {object_, offset, load_big_endian<std::uint64_t>(record) - offset,
          Checksum{load_big_endian<std::uint64_t>(record + sizeof(offset))}};
}

std::optional<Extent> ShardDirectory::locate_filter(std::uint64_t hash) const {
  if (layout_.count_filters() == 0) return std::nullopt;
  return get_extent(get_filter_index(hash));
}

std::vector<Extent> ShardDirectory::locate_pages(std::uint64_t first_hash,
                                                 std::uint64_t last_hash) const {
  return list_extents(get_page_index(first_hash), get_page_index(last_hash));
}

std::vector<Extent> ShardDirectory::locate_filters(std::uint64_t first_hash,
                                                   std::uint64_t last_hash) const {
  if (layout_.count_filters() == 0) return {};
  return list_extents(get_filter_index(first_hash), get_filter_index(last_hash));
}

std::size_t ShardDirectory::get_filter_index(std::uint64_t hash) const {
  return layout_.get_shard_page_count() + get_page_index(hash) / kPagesPerFilter;
}

std::vector<Extent> ShardDirectory::list_extents(std::size_t first_index,
                                                 std::size_t last_index) const {
  std::vector<Extent> extents;
  for (std::size_t index = first_index; index <= last_index; ++index)
    extents.push_back(get_extent(index));
  return extents;
}

Status ShardDirectory::decode_page(std::string_view page, PageQuery query,
                                   EntryVisitor visit) const {
  if (slot_size_ > 0) {
    if (page.size() < kSlotTrailerSize) return make_malformed_error();
    page = page.substr(0, load_big_endian<std::uint32_t>(&page[page.size() - kSlotTrailerSize]));
  }
  const bool is_valid =
      has_format_2_ ? visit_format_2_entries(page, layout_.page_bit_count, query, visit)
                    : visit_page_entries(page, layout_.get_page_layout(), query, visit).has_value();
  return is_valid ? Status() : make_malformed_error();
}

Status ShardDirectory::find_entries(std::string_view page, std::uint64_t hash,
                                    EntryVisitor visit) const {
  return decode_page(page, {hash}, visit);
}

Status ShardDirectory::scan_entries(std::string_view shard, std::uint64_t first_hash,
                                    std::uint64_t last_hash, EntryVisitor visit) const {
  const std::uint64_t page_mask = ~std::uint64_t{0} >> layout_.page_bit_count;
  for (std::uint64_t hash = first_hash | page_mask;; hash += page_mask + 1) {
    const Extent page = locate_page(hash);
    if (page.offset > shard.size()) return make_malformed_error();
    RETURN_IF_ERROR(decode_page(shard.substr(page.offset, page.size), {hash, true}, visit));
    if (hash >= last_hash) return {};
  }
}

}  // namespace fenceline
