#pragma once

#include <string>

#include "block_storage/chunk_decoder.h"

/// The encoding of one column of a packed page (cache/column_page.h). Any rows can be decoded
/// without the others. It is cached and sent between servers, but never stored in the bucket: a
/// change needs only a new `kPackedFormatVersion`. See journal/packed-pages.md.
namespace fenceline {

/// `rows` are at most `kMaxPackedRowCount`, with at most `kMaxPackedTextSize` bytes of text.
void pack_column(const ColumnVector& column, RowRange rows, std::string& output);

/// Appends `rows` of the `row_count` rows in `bytes`, which may be any bytes, to `column`. That has
/// the physical type of the packed column. Errors: kCorruptData, which leaves `column` unusable.
[[nodiscard]] Status unpack_column(std::string_view bytes, std::size_t row_count, RowRange rows,
                                   ColumnVector& column);

}  // namespace fenceline
