#pragma once

#include "block_storage/manifest.h"
#include "cache/packed_piece.h"

namespace fenceline {

/// Returns the packed piece of `row_groups`, which are of one file and in its order. `bytes` are
/// that file's from the first of them on, and verified.
///
/// Pages have about 256 rows, and end where the first key column changes if they can. A row group
/// stays in Parquet if it is very large, or if packing would enlarge it by over a quarter.
/// Errors: kCorruptData.
[[nodiscard]] Result<std::string> pack_piece(const PieceLayout& layout,
                                             std::span<const RowGroup> row_groups,
                                             std::string_view bytes);

}  // namespace fenceline
