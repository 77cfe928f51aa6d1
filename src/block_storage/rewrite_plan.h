#pragma once

#include <span>
#include <vector>

#include "block_storage/block_reader.h"
#include "block_storage/row_delta.h"

namespace fenceline {

/// Adjacent blocks that are replaced together, or that stay: one block without changes.
struct BlockRewrite {
  bool keeps_block() const { return blocks.size() == 1 && delta.is_empty(); }

  /// Empty if only inserted rows result.
  std::vector<const ManifestBlock*> blocks;
  RowDelta delta;
  /// An estimate of the result, as by `get_fill_ratio`.
  double fill_ratio = 0;
};

/// Returns what becomes of a partition's `blocks`, in key order. A block that loses all its rows
/// is omitted. Neighbours that would together fill at most half a block are merged, so that neither
/// deletes nor small inserts leave a series of small blocks.
std::vector<BlockRewrite> plan_rewrites(std::span<const ManifestBlock> blocks, RowDelta delta);

/// The part of a rewrite whose rows are in memory together.
struct MergeStep {
  struct Input {
    const Block* block = nullptr;
    std::span<const RowGroup> row_groups;
  };

  std::vector<Input> inputs;
  RowDelta delta;
  /// An estimate for `inputs`, with the columns that their blocks do not store.
  std::size_t decoded_size = 0;
};

/// Returns one step, or several if added columns make the rows of `blocks` much larger than they
/// were written. Errors: kOutOfMemory, if that of one row group is too large for the budget.
[[nodiscard]] Result<std::vector<MergeStep>> plan_merge_steps(const BlockReader& reader,
                                                              std::span<const Block> blocks,
                                                              RowDelta delta);

}  // namespace fenceline
