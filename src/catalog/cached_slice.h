#pragma once

#include "block_storage/row_group_slice.h"
#include "cache/object_cache.h"

namespace fenceline {

/// The arguments of `evaluate_slice`.
struct SliceRequest {
  const Block& block;
  const RowGroup& row_group;
  std::span<const ChunkLocation> chunks;
  RowSelector selector;
};

/// Calls `evaluate_slice`, and counts the call.
[[nodiscard]] Result<std::string> compute_slice(const RowGroupPages& group, const SliceTypes& types,
                                                const RowSelector& selector);

/// Returns the result of `evaluate_slice`. A full disk cache keeps it in place of the row group,
/// and so holds many more popular keys. The task refers to its arguments.
Task<Result<std::string>> read_cached_slice(ObjectCache& cache, const SliceRequest& request,
                                            const Placement& placement, ReadContext context);

}  // namespace fenceline
