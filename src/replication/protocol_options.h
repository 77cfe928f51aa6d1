#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "common/clock.h"

namespace fenceline {

/// What the operator declares about a store whose `lease` has another location than the server's.
enum class StoreRelation : std::uint8_t {
  kUnknown,
  /// The holder reaches the same objects through that location.
  kSame,
  /// No server at that location uses this store.
  kCopy,
};

struct ProtocolOptions {
  /// Where followers reach this server if it becomes the primary.
  std::string peer_address;
  /// Random for each start of a process.
  std::uint64_t writer_id = 0;
  /// A hash of the endpoint, bucket and prefix through which this server reaches the database.
  std::uint64_t store_location_hash = 0;
  /// A hash of the bucket and prefix alone.
  std::uint64_t store_path_hash = 0;
  StoreRelation store_relation = StoreRelation::kUnknown;
  bool is_candidate = false;
  /// While this is false, a candidate only follows. See `ProtocolNode::accept_store`.
  bool is_store_accepted = true;
  Duration lease_period = std::chrono::seconds(2);
  /// A commit that is undecided for this long fails.
  Duration commit_timeout = std::chrono::seconds(30);
  /// How long an unreferenced object stays in the store.
  Duration retention = std::chrono::minutes(10);
  /// How long a replaced table version stays readable. `serve` has another default.
  Duration history_retention{};
  /// How much longer a statement or a lagging replica can keep such an object.
  Duration max_retention_extension = std::chrono::hours(1);
  /// Commits are refused while the serialized garbage queue has this many bytes. Each server holds
  /// it in memory, and each snapshot contains it.
  std::size_t max_garbage_queue_size = 256 << 20;
  /// An upper bound on how long a new object stays out of listings.
  Duration listing_delay = std::chrono::seconds(10);
  /// The number of slots between checkpoints.
  std::uint64_t checkpoint_interval = 64;
  /// A slot of this many bytes is sent to the followers during its write, and confirmed after it.
  std::size_t min_early_slot_size = 16 << 10;
  /// A server that has not confirmed its position for this long refuses queries. 0 is unlimited.
  Duration max_staleness = std::chrono::seconds(30);

  bool has_staleness_limit() const { return max_staleness > Duration::zero(); }

  /// How long after sending a renewal the holder relies on it. The margin covers clocks that run at
  /// slightly different rates.
  Duration get_lease_validity() const { return lease_period * 9 / 10; }

  /// A holder releases the lease if its writes have no outcome for this long. A stalled request
  /// ends after two lease periods, which leaves one period for further attempts.
  Duration get_write_timeout() const {
    return std::max<Duration>(std::chrono::seconds(5), 3 * lease_period);
  }
};

}  // namespace fenceline
