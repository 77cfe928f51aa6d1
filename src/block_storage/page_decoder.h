#pragma once

#include "block_storage/row_group_slice.h"
#include "cache/chunk_reads.h"

/// Requests and decodes the pages of cache/column_page.h, packed or not.
namespace fenceline {

/// Ignores an empty `chunk`.
void add_chunk(ChunkRead& read, const ChunkLocation& chunk);

/// Appends `rows` of `page.columns[index]` to `column`. Errors: kCorruptData.
[[nodiscard]] Status append_page_rows(const ColumnPage& page, std::size_t index, ChunkType type,
                                      RowRange rows, ColumnVector& column);

/// Decodes the column `index` of a row group of `row_count` rows. Errors: kCorruptData.
[[nodiscard]] Result<ColumnVector> decode_page_column(const RowGroupPages& group, std::size_t index,
                                                      ChunkType type, std::size_t row_count);

}  // namespace fenceline
