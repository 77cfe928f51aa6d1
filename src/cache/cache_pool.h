#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "common/object_reference.h"
#include "object_store/object_store.h"
#include "rpc/peer_network.h"

namespace fenceline {

/// Gives each extent one owner among the replicas, by rendezvous hashing, and carries reads to it.
/// Membership is only a hint: any source is safe, because every read is verified. Thread-safe.
class CachePool {
 public:
  using ReadLocally = std::function<Task<Result<SharedBytes>>(Extent, RequestOptions)>;

  explicit CachePool(PeerNetwork& network) : network_(network) {}

  /// Answers peers with `read_locally`, on `executor`.
  void serve_peers(const Executor& executor, ReadLocally read_locally);

  void set_members(const std::vector<NetworkAddress>& members, const NetworkAddress& own_address);

  /// Returns nothing if this server should read `extent` itself: it is the owner, or no other
  /// responsive member ranks above it. Errors: the owner's failure to read from the store.
  Task<std::optional<Result<SharedBytes>>> read_from_owner(Extent extent, RequestOptions options);

 private:
  class Peer;

  /// Returns null for this server.
  std::shared_ptr<Peer> find_owner(const Extent& extent) const;

  struct Member {
    std::uint64_t hash = 0;
    /// Null for this server.
    std::shared_ptr<Peer> peer;
  };

  PeerNetwork& network_;
  mutable std::mutex mutex_;
  std::vector<Member> members_;
};

}  // namespace fenceline
