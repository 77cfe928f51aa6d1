#pragma once

#include <span>

#include "block_storage/partition_content.h"

namespace fenceline {

/// Returns how many leading `manifests` hold `row_count` rows of `range` by their key counts
/// (key_counts.h), or else the number of all. Reads only their sections for `bounds`. The counts
/// are upper bounds, so the result can be too small. The caller's executor has one thread.
Task<Result<std::size_t>> count_manifests_for_limit(CacheReader cache,
                                                    std::span<const ManifestEntry> manifests,
                                                    const KeyRange& bounds, const KeyRange& range,
                                                    std::size_t row_count);

}  // namespace fenceline
