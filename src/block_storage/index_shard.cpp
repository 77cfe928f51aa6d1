#include "block_storage/index_shard.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "block_storage/partition_index.h"
#include "common/checksum.h"
#include "common/compression.h"
#include "common/record_codec.h"

namespace fenceline {
namespace {

constexpr std::string_view kDirectoryMagic = "FLPI";
constexpr std::size_t kMaxPageEntryCount = 1024;
constexpr std::size_t kPagesPerFilter = 8;
constexpr int kMaxShardPageBitCount = 9;
constexpr int kMaxPageBitCount = 28;
/// The end offset and the checksum.
constexpr std::size_t kExtentRecordSize = 16;
/// A Zstandard block of 4 bytes expands to at most 128 KiB.
constexpr std::size_t kMaxCompressionRatio = 32 << 10;

/// A page stores only the low bytes of each truncated hash, because its number implies the others.
std::size_t get_hash_size(SegmentLayout layout) {
  return static_cast<std::size_t>(kIndexHashBitCount - layout.page_bit_count + 7) / 8;
}

void append_key(std::string& record, std::string_view key, std::string_view base) {
  const std::size_t common_size = count_common_bytes(key, base);
  append_varint(record, base.size() - common_size);
  append_sized_bytes(record, key.substr(common_size));
}

/// `key` holds the base at first.
void read_key(RecordReader& reader, std::string& key) {
  key.resize(key.size() - std::min<std::size_t>(key.size(), reader.read_varint()));
  key += reader.read_sized_bytes();
}

}  // namespace

std::size_t count_common_bytes(std::string_view left, std::string_view right) {
  return static_cast<std::size_t>(std::ranges::mismatch(left, right).in1 - left.begin());
}

SegmentLayout SegmentLayout::choose_layout(std::uint64_t entry_count) {
  const int page_bit_count = std::bit_width(entry_count / kMaxPageEntryCount);
  return {page_bit_count, std::max(page_bit_count - kMaxShardPageBitCount, 0)};
}

std::size_t SegmentLayout::count_filters() const {
  return get_shard_page_count() > kPagesPerFilter ? get_shard_page_count() / kPagesPerFilter : 0;
}

ShardEncoder::ShardEncoder(SegmentLayout layout, std::size_t shard_index)
    : layout_(layout), shard_index_(shard_index), pages_(layout.get_shard_page_count()) {}

void ShardEncoder::add_entry(const IndexEntry& entry) {
  if (get_hash_prefix(entry.hash, layout_.shard_bit_count) != shard_index_) return;
  Page& page = pages_[get_hash_prefix(entry.hash, layout_.page_bit_count) & (pages_.size() - 1)];
  page.hashes.push_back(entry.hash);
  append_key(page.locators, entry.first, page.previous_key);
  append_key(page.locators, entry.last, entry.first);
  page.previous_key = entry.last;
}

std::string ShardEncoder::encode_page(const Page& page) const {
  std::string hashes;
  for (const std::uint64_t hash : page.hashes) {
    const std::uint64_t bits = get_hash_prefix(hash, kIndexHashBitCount);
    hashes.append(reinterpret_cast<const char*>(&bits), get_hash_size(layout_));
  }
  std::string bytes;
  append_sized_bytes(bytes, hashes);
  append_varint(bytes, page.locators.size());
  return bytes + compress_bytes(page.locators);
}

EncodedShard ShardEncoder::finish() && {
  std::string bytes;
  std::string directory(kDirectoryMagic);
  append_varint(directory, static_cast<std::uint64_t>(layout_.page_bit_count));
  append_varint(directory, static_cast<std::uint64_t>(layout_.shard_bit_count));
  std::string extents;
  const auto append_extent = [&](const std::string& extent) {
    bytes += extent;
    append_big_endian(extents, std::uint64_t{bytes.size()});
    append_big_endian(extents, compute_checksum(extent).value);
  };
  for (const Page& page : pages_) append_extent(encode_page(page));
  std::string inline_filter;
  for (const auto pages : pages_ | std::views::chunk(kPagesPerFilter)) {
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
  if (!bytes.starts_with(kDirectoryMagic)) return directory.make_malformed_error();
  RecordReader reader(bytes.substr(kDirectoryMagic.size()));
  const std::uint64_t page_bit_count = reader.read_varint();
  const std::uint64_t shard_bit_count = reader.read_varint();
  if (page_bit_count > kMaxPageBitCount || shard_bit_count > page_bit_count)
    return directory.make_malformed_error();
  const SegmentLayout layout{static_cast<int>(page_bit_count), static_cast<int>(shard_bit_count)};
  directory.layout_ = layout;
  directory.extents_ = reader.read_sized_bytes();
  directory.inline_filter_ = reader.get_remainder();
  if (directory.extents_.size() !=
      (layout.get_shard_page_count() + layout.count_filters()) * kExtentRecordSize) {
    return directory.make_malformed_error();
  }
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

Status ShardDirectory::decode_page(std::string_view page, std::uint64_t page_number,
                                   std::optional<std::uint64_t> selected_hash,
                                   const EntryVisitor& visit) const {
  RecordReader reader(page);
  const std::string_view stored_hashes = reader.read_sized_bytes();
  const std::size_t hash_size = get_hash_size(layout_);
  const std::uint64_t implied_bits = page_number << (kIndexHashBitCount - layout_.page_bit_count);
  std::vector<std::uint64_t> hashes(stored_hashes.size() / hash_size);
  for (std::size_t index = 0; index < hashes.size(); ++index) {
    std::uint64_t bits = 0;
    std::memcpy(&bits, &stored_hashes[index * hash_size], hash_size);
    hashes[index] = (implied_bits | bits) << (64 - kIndexHashBitCount);
  }
  while (selected_hash && !hashes.empty() && hashes.back() != *selected_hash) hashes.pop_back();
  if (hashes.empty()) return {};
  const std::uint64_t locators_size = reader.read_varint();
  if (locators_size > page.size() * kMaxCompressionRatio) return make_malformed_error();
  const auto locators = decompress_bytes(reader.get_remainder(), locators_size);
  if (!locators) return make_malformed_error();
  RecordReader locator_reader(*locators);
  std::string first;
  std::string key;
  for (const std::uint64_t hash : hashes) {
    if (locator_reader.is_at_end()) return make_malformed_error();
    const bool is_selected = !selected_hash || hash == *selected_hash;
    read_key(locator_reader, key);
    if (is_selected) first = key;
    read_key(locator_reader, key);
    if (is_selected) visit({hash, first, key});
  }
  return {};
}

Status ShardDirectory::find_entries(std::string_view page, std::uint64_t hash,
                                    const EntryVisitor& visit) const {
  return decode_page(page, get_hash_prefix(hash, layout_.page_bit_count), truncate_hash(hash),
                     visit);
}

Status ShardDirectory::scan_entries(std::string_view shard, std::uint64_t first_hash,
                                    std::uint64_t last_hash, const EntryVisitor& visit) const {
  const std::uint64_t last_number = get_hash_prefix(last_hash, layout_.page_bit_count);
  for (std::uint64_t number = get_hash_prefix(first_hash, layout_.page_bit_count);
       number <= last_number; ++number) {
    const Extent page = get_extent(number & (layout_.get_shard_page_count() - 1));
    if (page.offset > shard.size()) return make_malformed_error();
    RETURN_IF_ERROR(decode_page(shard.substr(page.offset, page.size), number, std::nullopt, visit));
  }
  return {};
}

}  // namespace fenceline
