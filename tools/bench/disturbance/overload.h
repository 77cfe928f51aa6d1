#pragma once

#include "bench/disturbance/disturbance.h"

namespace fenceline::bench {

/// Pins the replicas of a local cluster to a few cores, and measures their capacity for lookups of
/// the two newest months. It then sends half of that in the control and in the recovery, and twice
/// that in between. The caller stops the portal's other arrivals for that time.
std::unique_ptr<Disturbance> make_overload(const DisturbanceContext& context);

}  // namespace fenceline::bench
