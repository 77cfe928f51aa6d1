#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "cache/placement.h"
#include "common/object_reference.h"
#include "object_store/object_store.h"
#include "rpc/peer_network.h"

namespace fenceline {

struct CachePoolOptions {
  /// An owner that does not answer a probe in this time is bypassed until it answers one.
  Duration probe_timeout = std::chrono::milliseconds(60);
  /// Bounds the wait for an owner that answers probes but not the read.
  Duration owner_timeout = std::chrono::seconds(3);
};

/// Gives each placement one owner among the replicas, by rendezvous hashing, and carries reads to
/// it. Membership is only a hint: any member is a safe source, because every extent is verified
/// before it is used or sliced. Thread-safe.
class CachePool {
 public:
  using ReadLocally = std::function<Task<Result<SharedBytes>>(Extent, RequestOptions)>;
  using ReadSliceLocally =
      std::function<Task<Result<SharedBytes>>(Extent, std::string, RequestOptions)>;

  explicit CachePool(ChannelNetwork& network, const CachePoolOptions& options = {})
      : network_(network), options_(options) {}

  /// Answers peers with these functions, on the executor of each peer's channel.
  void serve_peers(ReadLocally read_locally, ReadSliceLocally read_slice = {});

  void set_members(const std::vector<NetworkAddress>& members, const NetworkAddress& own_address);

  bool is_owner(Placement placement) const { return find_owner(placement) == nullptr; }

  /// Returns nothing if this server should read `extent` itself: no other responsive member ranks
  /// above it, or the owner gave no usable answer. With a `slice_request`, returns the owner's
  /// result for it, verified against the owner's checksum. Errors: kThrottled, from the owner.
  Task<std::optional<Result<SharedBytes>>> read_from_owner(Extent extent, Placement placement,
                                                           RequestClass request_class,
                                                           std::string_view slice_request = {});

 private:
  class Peer;

  /// Returns null for this server.
  std::shared_ptr<Peer> find_owner(Placement placement) const;

  struct Member {
    std::uint64_t hash = 0;
    /// Null for this server.
    std::shared_ptr<Peer> peer;
  };

  ChannelNetwork& network_;
  CachePoolOptions options_;
  mutable std::mutex mutex_;
  std::vector<Member> members_;
};

}  // namespace fenceline
