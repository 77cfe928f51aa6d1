#pragma once

#include "block_storage/packed_integers.h"

/// The string encoding of packed_column.h. Rows map to entries. An entry is one of a few *heads*,
/// followed by its own *tail*: "Data transfer " and "9f03c2", for example. The heads and the tails
/// are each stored at the bit width of their alphabet, or as a Zstandard frame.
namespace fenceline {

void append_strings(std::string& output, std::span<const std::string_view> values);

/// Appends `rows` to `column`. Throws MalformedInput.
void read_strings(ByteReader& input, std::size_t row_count, RowRange rows, ColumnVector& column);

/// Bounds the memory that a malformed column can claim.
inline constexpr std::size_t kMaxPackedTextSize = 4 << 20;

}  // namespace fenceline
