#pragma once

#include <map>

#include "block_storage/block_builder.h"
#include "block_storage/block_reader.h"
#include "block_storage/row_delta.h"

/// A small change writes the row groups that it touches as a new file, and keeps the others as
/// slices of the block's earlier files. It copies the slices of a file only to keep two bounds: a
/// block has at most `kMaxBlockFileCount` files, and uses at least half of each sliced file.
/// See journal/block-slices.md.
namespace fenceline {

/// Bounds the requests of a cold scan of one block.
inline constexpr std::size_t kMaxBlockFileCount = 16;

bool can_patch_block(const TableDefinition& definition, const Block& block, const RowDelta& delta);

/// The bytes of the row groups that a patch changes or copies, by their ordinal in the block.
using PatchInput = std::map<std::size_t, SharedBytes>;

Task<Result<PatchInput>> read_patch_input(CacheReader cache, const Block& block, RowDelta delta,
                                          RequestClass request_class);

/// Returns the successor of `block`, with its new file. Errors: kUniqueViolation.
[[nodiscard]] Result<EncodedBlock> patch_block(const BlockReader& reader, const Block& block,
                                               const PatchInput& input, RowDelta delta);

}  // namespace fenceline
