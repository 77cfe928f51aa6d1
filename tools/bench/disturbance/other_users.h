#pragma once

#include "bench/disturbance/disturbance.h"

// The disturbances that are only SQL statements beside the portal's.

namespace fenceline::bench {

/// Two users read old months without a pause, and retry at once.
std::unique_ptr<Disturbance> make_noisy_users(const DisturbanceContext& context);
/// A user asks for the totals of every month of three accounts.
std::unique_ptr<Disturbance> make_dashboard(const DisturbanceContext& context);
/// A user reloads tables of many small partitions.
std::unique_ptr<Disturbance> make_bulk_load(const DisturbanceContext& context);
/// Builds two indexes of the largest table, in a phase before the disturbance's.
std::unique_ptr<Disturbance> make_unused_indexes(const DisturbanceContext& context);

}  // namespace fenceline::bench
