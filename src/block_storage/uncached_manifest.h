#pragma once

#include "block_storage/manifest.h"

/// For a large scan, whose decoded manifests would displace what lookups need from memory.
namespace fenceline {

/// Like `load_manifest` for a stored manifest, as a background request.
Task<Result<std::shared_ptr<const Manifest>>> read_manifest_uncached(CacheReader cache,
                                                                     ObjectReference object);

/// Like `open_block`.
[[nodiscard]] Result<std::shared_ptr<const Block>> open_block_uncached(
    const std::shared_ptr<const Manifest>& manifest, std::size_t index);

}  // namespace fenceline
