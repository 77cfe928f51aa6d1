#pragma once

#include "cache/chunk_reads.h"

/// The read of some columns of one row group, for a lookup or a small scan. Unlike those of
/// chunk_reads.h, a miss is cached by its owner.
namespace fenceline {

/// Reads from this server's tiers, from the owner, or from the store. Concurrent misses share one
/// request. Errors: those of `ObjectCache::read_extent`.
Task<Result<RowGroupPages>> read_row_group_pages(ObjectCache& cache, ChunkRead read,
                                                 Placement placement, ReadContext context);

/// The handler of PeerRequestKind::kRowGroup. Asks no peer.
Task<Result<SharedBytes>> answer_row_group_request(LocalReader& local_reader, std::string body,
                                                   ReadContext context);

}  // namespace fenceline
