#pragma once

#include "bench/disturbance/disturbance.h"

namespace fenceline::bench {

/// Lets `replica` run for 10 ms of each 50 ms, so that it still answers every probe in time.
std::unique_ptr<Disturbance> make_slow_replica(const DisturbanceContext& context,
                                               const LocalServer& replica);
/// The store emulator closes the connection of each request, or holds each.
std::unique_ptr<Disturbance> make_store_outage(const DisturbanceContext& context);

}  // namespace fenceline::bench
