#include "block_storage/index_page.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "block_storage/bit_string.h"
#include "common/assertion.h"
#include "common/compression.h"

// The hashes are an Elias-Fano code: a bitmap of buckets, and a remainder in each entry's record.
// The record also has the entry's stem, which is a prefix of `first`. An entry whose two keys are
// not both equal to its stem has a suffix. The suffixes are compressed together.
namespace fenceline {
namespace {

constexpr std::size_t kMaxStemSize = 32;
/// Stems are so long that at most one `first` in this many exceeds them.
constexpr std::size_t kLongKeyRatio = 8;
constexpr std::size_t kMaxSourceBitCount = 32;

constexpr std::uint64_t get_low_bits(std::uint64_t value, std::size_t bit_count) {
  return value & ((std::uint64_t{1} << bit_count) - 1);
}

std::size_t count_bits(std::size_t value) {
  return static_cast<std::size_t>(std::bit_width(value));
}

/// The fields of a page's records: remainder, source, suffix flag, stem size and stem bytes.
struct RecordFormat {
  RecordFormat(std::size_t count, PageLayout layout)
      : entry_count(count),
        stored_bit_count(static_cast<std::size_t>(layout.hash_bit_count - layout.page_bit_count)),
        bucket_bit_count(std::min(count_bits(count) - 1, stored_bit_count)) {}

  std::size_t count_remainder_bits() const { return stored_bit_count - bucket_bit_count; }
  std::size_t count_size_bits() const { return count_bits(max_stem_size - min_stem_size); }
  std::size_t get_flag_offset() const { return count_remainder_bits() + source_bit_count; }
  std::size_t count_record_bits() const {
    return std::ranges::fold_left(std::span(byte_bit_counts).first(max_stem_size),
                                  get_flag_offset() + 1 + count_size_bits(), std::plus());
  }
  std::size_t count_bitmap_bits() const { return entry_count + (1UZ << bucket_bit_count); }
  std::size_t get_body_size() const {
    return (count_bitmap_bits() + entry_count * count_record_bits() + 7) / 8;
  }

  std::size_t entry_count;
  std::size_t stored_bit_count;
  std::size_t bucket_bit_count;
  std::size_t source_bit_count = 0;
  std::size_t min_stem_size = 0;
  std::size_t max_stem_size = 0;
  /// By position in the stem. A record has each byte's difference from its minimum.
  std::array<std::uint8_t, kMaxStemSize> min_bytes{};
  std::array<std::uint8_t, kMaxStemSize> byte_bit_counts{};
};

RecordFormat choose_format(std::span<const IndexEntry> entries, PageLayout layout) {
  RecordFormat format(entries.size(), layout);
  std::array<std::size_t, kMaxStemSize + 1> counts_by_size{};
  for (const IndexEntry& entry : entries) {
    ++counts_by_size[std::min(entry.first.size(), kMaxStemSize)];
    format.source_bit_count = std::max(format.source_bit_count, count_bits(entry.source));
  }
  while (counts_by_size[format.min_stem_size] == 0) ++format.min_stem_size;
  for (std::size_t long_count = entries.size() - counts_by_size[0];
       long_count > entries.size() / kLongKeyRatio;) {
    long_count -= counts_by_size[++format.max_stem_size];
  }
  format.min_bytes.fill(0xff);
  std::array<std::uint8_t, kMaxStemSize> max_bytes{};
  for (const IndexEntry& entry : entries) {
    const std::string_view stem = entry.first.substr(0, format.max_stem_size);
    for (std::size_t index = 0; index < stem.size(); ++index) {
      const auto byte = static_cast<std::uint8_t>(stem[index]);
      format.min_bytes[index] = std::min(format.min_bytes[index], byte);
      max_bytes[index] = std::max(max_bytes[index], byte);
    }
  }
  for (std::size_t index = 0; index < format.max_stem_size; ++index) {
    format.byte_bit_counts[index] = static_cast<std::uint8_t>(
        count_bits(std::size_t{max_bytes[index]} - format.min_bytes[index]));
  }
  return format;
}

std::unexpected<Error> make_malformed_error() {
  return make_error(ErrorCode::kCorruptData, "an index page is malformed");
}

/// Decodes the entries of a page that has some, in ascending order of their indexes.
class PageDecoder {
 public:
  PageDecoder(std::size_t entry_count, PageLayout layout) : format_(entry_count, layout) {}

  bool parse_header(RecordReader reader) {
    format_.source_bit_count = reader.read_varint();
    format_.min_stem_size = reader.read_varint();
    const std::string_view positions = reader.read_sized_bytes();
    format_.max_stem_size = positions.size() / 2;
    if (format_.source_bit_count > kMaxSourceBitCount || format_.max_stem_size > kMaxStemSize ||
        format_.min_stem_size > format_.max_stem_size) {
      return false;
    }
    for (std::size_t index = 0; index < format_.max_stem_size; ++index) {
      format_.min_bytes[index] = static_cast<std::uint8_t>(positions[2 * index]);
      format_.byte_bit_counts[index] = static_cast<std::uint8_t>(positions[2 * index + 1]);
      if (format_.byte_bit_counts[index] > 8) return false;
    }
    record_bit_count_ = format_.count_record_bits();
    body_ = reader.read_sized_bytes();
    suffixes_size_ = reader.read_varint();
    stored_suffixes_ = reader.get_remainder();
    return body_.size() == format_.get_body_size() &&
           suffixes_size_ <= stored_suffixes_.size() * kMaxKeyCompressionRatio;
  }

  Status visit_entries(PageLayout layout, PageQuery query, EntryVisitor visit) {
    const std::uint64_t prefix = get_hash_prefix(query.hash, layout.hash_bit_count);
    const std::uint64_t selected = get_low_bits(prefix, format_.stored_bit_count);
    const std::size_t remainder_bit_count = format_.count_remainder_bits();
    std::size_t bucket = query.selects_all ? 0 : selected >> remainder_bit_count;
    const std::size_t end_bucket = query.selects_all ? 1UZ << format_.bucket_bit_count : bucket + 1;
    for (std::size_t offset = skip_zeros(body_, bucket); bucket < end_bucket; ++offset) {
      if ((load_bits(body_, offset) & 1) == 0) {
        ++bucket;
        continue;
      }
      const std::size_t index = offset - bucket;
      if (index >= format_.entry_count) return make_malformed_error();
      bit_offset_ = get_record_offset(index);
      const std::uint64_t stored = bucket << remainder_bit_count | read_field(remainder_bit_count);
      if (!query.selects_all && stored != selected) continue;
      IndexEntry entry{(prefix - selected + stored) << (64 - layout.hash_bit_count)};
      if (!read_locator(index, entry)) return make_malformed_error();
      visit(entry);
    }
    return {};
  }

 private:
  std::size_t get_record_offset(std::size_t index) const {
    return format_.count_bitmap_bits() + index * record_bit_count_;
  }

  std::uint64_t read_field(std::size_t bit_count) {
    bit_offset_ += bit_count;
    return bit_count == 0 ? 0 : get_low_bits(load_bits(body_, bit_offset_ - bit_count), bit_count);
  }

  /// Reads the fields that follow the remainder.
  bool read_locator(std::size_t index, IndexEntry& entry) {
    entry.source = static_cast<std::uint32_t>(read_field(format_.source_bit_count));
    const bool has_suffix = read_field(1) != 0;
    const std::size_t size = format_.min_stem_size + read_field(format_.count_size_bits());
    if (size > format_.max_stem_size) return false;
    for (std::size_t position = 0; position < size; ++position) {
      stem_[position] = static_cast<char>(format_.min_bytes[position] +
                                          read_field(format_.byte_bit_counts[position]));
    }
    entry.first = entry.last = {stem_.data(), size};
    return !has_suffix || read_suffix(index, entry);
  }

  bool read_suffix(std::size_t index, IndexEntry& entry) {
    if (!suffixes_) {
      suffixes_ = stored_suffixes_.size() == suffixes_size_
                      ? std::string(stored_suffixes_)
                      : decompress_bytes(stored_suffixes_, suffixes_size_);
      if (!suffixes_) return false;
      suffix_reader_ = RecordReader(*suffixes_);
    }
    for (; next_suffix_index_ <= index; ++next_suffix_index_) {
      const std::size_t offset = get_record_offset(next_suffix_index_) + format_.get_flag_offset();
      if ((load_bits(body_, offset) & 1) == 0) continue;
      if (suffix_reader_.is_at_end()) return false;
      first_.assign(entry.first).append(suffix_reader_.read_sized_bytes());
      last_ = first_;
      read_front_coded(suffix_reader_, last_);
    }
    entry.first = first_;
    entry.last = last_;
    return true;
  }

  RecordFormat format_;
  std::size_t record_bit_count_ = 0;
  /// The bitmap, and then the records.
  std::string_view body_;
  std::size_t bit_offset_ = 0;
  std::array<char, kMaxStemSize> stem_{};
  std::size_t suffixes_size_ = 0;
  std::string_view stored_suffixes_;
  /// Decompressed for the first entry that needs them.
  std::optional<std::string> suffixes_;
  /// Is at the first suffix of the entries from `next_suffix_index_` on.
  RecordReader suffix_reader_{{}};
  std::size_t next_suffix_index_ = 0;
  std::string first_;
  std::string last_;
};

}  // namespace

std::size_t count_common_bytes(std::string_view left, std::string_view right) {
  return static_cast<std::size_t>(std::ranges::mismatch(left, right).in1 - left.begin());
}

void append_front_coded(std::string& record, std::string_view key, std::string_view base) {
  const std::size_t common_size = count_common_bytes(key, base);
  append_varint(record, base.size() - common_size);
  append_sized_bytes(record, key.substr(common_size));
}

void read_front_coded(RecordReader& reader, std::string& key) {
  key.resize(key.size() - std::min<std::size_t>(key.size(), reader.read_varint()));
  key += reader.read_sized_bytes();
}

std::string encode_index_page(std::span<const IndexEntry> entries, PageLayout layout) {
  if (entries.empty()) return std::string(1, '\0');
  FENCELINE_ASSERT(std::ranges::is_sorted(entries, {}, &IndexEntry::hash));
  FENCELINE_ASSERT(get_hash_prefix(entries.front().hash, layout.page_bit_count) ==
                   get_hash_prefix(entries.back().hash, layout.page_bit_count));
  const RecordFormat format = choose_format(entries, layout);
  std::string body(format.get_body_size(), '\0');
  std::string suffixes;
  std::size_t bit_offset = format.count_bitmap_bits();
  const auto append_field = [&](std::uint64_t value, std::size_t bit_count) {
    set_bits(body, bit_offset, value);
    bit_offset += bit_count;
  };
  const std::size_t remainder_bit_count = format.count_remainder_bits();
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const IndexEntry& entry = entries[index];
    const std::uint64_t stored =
        get_low_bits(get_hash_prefix(entry.hash, layout.hash_bit_count), format.stored_bit_count);
    set_bits(body, (stored >> remainder_bit_count) + index, 1);
    const std::string_view stem = entry.first.substr(0, format.max_stem_size);
    const bool has_suffix = entry.first.size() > stem.size() || entry.last != stem;
    append_field(get_low_bits(stored, remainder_bit_count), remainder_bit_count);
    append_field(entry.source, format.source_bit_count);
    append_field(has_suffix ? 1 : 0, 1);
    append_field(stem.size() - format.min_stem_size, format.count_size_bits());
    for (std::size_t position = 0; position < format.max_stem_size; ++position) {
      const std::uint64_t minimum = format.min_bytes[position];
      append_field(position < stem.size() ? static_cast<std::uint8_t>(stem[position]) - minimum : 0,
                   format.byte_bit_counts[position]);
    }
    if (!has_suffix) continue;
    append_sized_bytes(suffixes, entry.first.substr(stem.size()));
    append_front_coded(suffixes, entry.last, entry.first);
  }
  std::string page;
  append_varint(page, entries.size());
  append_varint(page, format.source_bit_count);
  append_varint(page, format.min_stem_size);
  append_varint(page, 2 * format.max_stem_size);
  for (std::size_t position = 0; position < format.max_stem_size; ++position) {
    page += static_cast<char>(format.min_bytes[position]);
    page += static_cast<char>(format.byte_bit_counts[position]);
  }
  append_sized_bytes(page, body);
  if (suffixes.empty()) return page;
  append_varint(page, suffixes.size());
  const std::string frame = compress_bytes(suffixes);
  return page + (frame.size() < suffixes.size() ? frame : suffixes);
}

Status visit_page_entries(std::string_view page, PageLayout layout, PageQuery query,
                          EntryVisitor visit) {
  RecordReader reader(page);
  const std::uint64_t entry_count = reader.read_varint();
  if (entry_count == 0) return {};
  if (entry_count > 8 * page.size()) return make_malformed_error();
  PageDecoder decoder(entry_count, layout);
  if (!decoder.parse_header(reader)) return make_malformed_error();
  return decoder.visit_entries(layout, query, visit);
}

}  // namespace fenceline
