#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "common/record_codec.h"
#include "common/result.h"

/// An index page holds bit-packed entries in the order of their hashes, and is searched in place.
/// See docs/internals/encodings.md.
namespace fenceline {

/// The leading bits of a hash that a partition's index stores, and that one of format 2 stored.
inline constexpr int kMaxHashBitCount = 48;
inline constexpr int kMinHashBitCount = 36;
/// A Zstandard block of 4 bytes expands to at most 128 KiB.
inline constexpr std::size_t kMaxKeyCompressionRatio = 32 << 10;

/// Says that rows whose value has `hash` have keys from `first` up to those that begin with `last`.
struct IndexEntry {
  std::uint64_t hash = 0;
  std::string_view first;
  std::string_view last;
  /// In a merged segment, the ordinal of the segment that the entry was copied from.
  std::uint32_t source = 0;

  friend auto operator<=>(const IndexEntry&, const IndexEntry&) = default;
};

/// The keys are valid only during the call.
using EntryVisitor = absl::FunctionRef<void(const IndexEntry&)>;

/// Returns the leading `bit_count` bits of `hash`. `bit_count` may be 0.
constexpr std::uint64_t get_hash_prefix(std::uint64_t hash, int bit_count) {
  return bit_count == 0 ? 0 : hash >> (64 - bit_count);
}

constexpr std::uint64_t truncate_hash(std::uint64_t hash, int bit_count) {
  return hash >> (64 - bit_count) << (64 - bit_count);
}

/// Of the leading `hash_bit_count` bits of a hash, the first `page_bit_count` select the page.
struct PageLayout {
  int page_bit_count = 0;
  int hash_bit_count = kMaxHashBitCount;
};

/// Selects entries of the page of `hash`.
struct PageQuery {
  std::uint64_t hash = 0;
  /// If false, only those that may have `hash`.
  bool selects_all = false;
};

/// `entries` belong to one page, and are sorted by hash.
std::string encode_index_page(std::span<const IndexEntry> entries, PageLayout layout);

/// Visits entries in their stored order, with truncated hashes. Errors: kCorruptData.
[[nodiscard]] Status visit_page_entries(std::string_view page, PageLayout layout, PageQuery query,
                                        EntryVisitor visit);

/// Returns the length of the longest common prefix.
std::size_t count_common_bytes(std::string_view left, std::string_view right);

/// The front coding of `key` against `base`. `read_front_coded` takes the base in `key`.
void append_front_coded(std::string& record, std::string_view key, std::string_view base);
void read_front_coded(RecordReader& reader, std::string& key);

}  // namespace fenceline
