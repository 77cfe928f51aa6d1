#pragma once

#include <vector>

#include "catalog/table_version.h"
#include "residency/residency_planner.h"

namespace fenceline {

/// Answers `request` from the coarsest metadata that has enough keys: the partition map, the blocks
/// of the manifests, or their row groups. Reads with spare store quota.
Task<Result<std::vector<KeySample>>> read_key_samples(CacheReader cache, ObjectReference version,
                                                      KeySampleRequest request);

/// Returns those of `prefixes` with which no primary key of the table begins. Reads with spare
/// store quota.
Task<Result<std::vector<EncodedKey>>> find_unused_prefixes(CacheReader cache,
                                                           ObjectReference version,
                                                           std::vector<EncodedKey> prefixes);

}  // namespace fenceline
