#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "block_storage/parquet_codec.h"

/// A secondary index of one column of one block. It maps the hash of a value to the row groups that
/// may hold the value. The hash also selects a page, so that a lookup reads one small extent.
namespace fenceline {

struct IndexPage {
  std::size_t get_memory_size() const { return entries.size() * sizeof(entries[0]); }

  /// Sorted. Each is 24 bits of the hash, followed by the 16-bit ordinal of a row group or, in an
  /// index summary, of a block.
  std::vector<std::uint64_t> entries;
};

inline constexpr std::size_t kMaxIndexOrdinalCount = std::size_t{1} << 16;

/// The hash of a value, and an ordinal below kMaxIndexOrdinalCount at which it occurs.
using IndexOccurrence = std::pair<std::uint64_t, std::size_t>;

std::uint64_t hash_index_value(const EncodedKey& value);

/// Returns the stored pages.
std::vector<std::string> encode_index_pages(std::span<const IndexOccurrence> occurrences);
std::vector<std::string> build_index_pages(const ColumnVector& column,
                                           std::span<const RowList> row_groups);

const Extent& select_index_page(std::span<const Extent> pages, const EncodedKey& value);
[[nodiscard]] Result<IndexPage> decode_index_page(std::string_view bytes);

/// Appends the ordinals at which `value` may occur.
void find_ordinals(const IndexPage& page, const EncodedKey& value,
                   std::vector<std::size_t>& ordinals);

}  // namespace fenceline
