#pragma once

#include "bench/disturbance/disturbance.h"

namespace fenceline::bench {

/// Drops the packets between the servers in `zone` and the other servers of a local cluster. All
/// still reach the store and the clients.
///
/// The servers share one address, so no packet shows its sender's zone. This attaches a filter to
/// both sockets of each connection between the sides, and changes no setting of the machine. It
/// needs Linux 5.6, and the permission to trace the servers; see pidfd_getfd(2).
///
/// A new connection between any two servers completes its handshake, but delivers no data until a
/// scan has found both ends on one side. That takes up to 100 ms and a TCP retransmission.
std::unique_ptr<Disturbance> make_zone_cut(const DisturbanceContext& context, std::string zone);

}  // namespace fenceline::bench
