#pragma once

#include <memory>

#include "cache/cache_pool.h"
#include "cache/local_reader.h"
#include "cache/read_sampler.h"
#include "common/runtime.h"

namespace fenceline {

/// The only way in which higher modules read immutable objects: from this server's tiers, from the
/// owner in the pool, or from the store. Thread-safe.
///
/// A read may outlive the task that started it: stop the callers' event loops before destroying
/// the cache.
class ObjectCache {
 public:
  /// `network` may be null.
  ObjectCache(ObjectReader& store, ChannelNetwork* network, const CacheOptions& options)
      : memory_(options),
        local_reader_(store, memory_, pinned_objects_, options),
        pool_(network, options.peer_timeouts, options.background_rate,
              [this] { return local_reader_.is_stalled(); }) {}

  MemoryTier& get_memory() { return memory_; }
  PinnedObjects& get_pinned_objects() { return pinned_objects_; }
  LocalReader& get_local_reader() { return local_reader_; }
  CachePool& get_pool() { return pool_; }
  ReadSampler& get_read_sampler() { return read_sampler_; }

  /// Returns the verified bytes of `extent`. Concurrent misses share one request.
  Task<Result<SharedBytes>> read_extent(Extent extent, Placement placement, ReadContext context);
  /// The parts of `read_extent`, for a reader that asks the owner in another way.
  bool should_ask_owner(const Extent& extent, const Placement& placement);
  SharedReads& get_peer_reads() { return peer_reads_; }
  Task<Result<SharedBytes>> read_local_extent(const Extent& extent, ReadContext context,
                                              TableId table = {});

  /// The handler of PeerRequestKind::kExtent. Asks no peer.
  Task<Result<SharedBytes>> answer_extent_request(std::string body, ReadContext context);

 private:
  Task<Result<SharedBytes>> read_from_owner(Extent extent, Placement placement,
                                            ReadContext context);

  MemoryTier memory_;
  PinnedObjects pinned_objects_;
  LocalReader local_reader_;
  CachePool pool_;
  ReadSampler read_sampler_;
  /// Apart from those of `local_reader_`: if a peer's request joined a read that waits for a peer,
  /// two servers that disagree on the owner would wait for each other.
  SharedReads peer_reads_{WaitReason::kPeer};
};

}  // namespace fenceline
