#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "block_storage/chunk_decoder.h"

namespace fenceline {

/// Appends the Parquet column chunk of `rows` of `column` to `file`. The Parquet library creates a
/// Zstandard context for each chunk, which takes longer than the encoding; see
/// journal/bulk-load.md.
void append_column_chunk(std::string& file, ChunkType type, const ColumnVector& column,
                         std::span<const std::uint32_t> rows);

}  // namespace fenceline
