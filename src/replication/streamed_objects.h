#pragma once

#include <span>
#include <vector>

#include "cache/object_cache.h"
#include "log/table_change.h"
#include "replication/stream_messages.pb.h"

namespace fenceline {

/// The bytes of objects that precede one slot. Followers discover further ones in the store.
inline constexpr std::size_t kMaxStreamedSize = 16 << 20;
/// A larger compressed object or delta goes only to the object's holders; see `StreamPublisher`.
inline constexpr std::size_t kMaxBroadcastSize = 4 << 10;

/// The metadata objects of one slot's intents, as the primary sends them.
struct EncodedObjects {
  /// For every follower: small objects, and deltas of large ones.
  proto::StreamMessage broadcast;
  /// The objects that `broadcast` does not contain in full.
  std::vector<proto::StreamedObject> full_copies;
};

/// `changes` are those that wrote `objects`. A version or a page gets a delta if `memory` holds the
/// decoded version that it replaces.
EncodedObjects encode_streamed_objects(std::span<const StoredObject> objects,
                                       std::span<const TableChange> changes, MemoryTier& memory);

/// Caches the object. Ignores it if it fails verification, or if it is a delta whose base is not in
/// memory: a reader then asks the object's owner in the pool.
void receive_streamed_object(const proto::StreamedObject& message, ObjectCache& cache);

}  // namespace fenceline
