#pragma once

#include <memory>
#include <vector>

#include "bench/measurement.h"

namespace fenceline::bench {

/// One cause of harm to the portal. A run calls these methods in their order, each at most once and
/// on one thread. After an error it omits some, so the destructor ends any fault or load.
class Disturbance {
 public:
  virtual ~Disturbance() = default;

  /// Before the warm-up: creates users and tables, and opens connections.
  [[nodiscard]] virtual Status prepare_database() { return {}; }
  // These two may first execute a phase of their own.
  [[nodiscard]] virtual Status start_control() { return {}; }
  [[nodiscard]] virtual Status start_disturbance() = 0;
  [[nodiscard]] virtual Status stop_disturbance() = 0;
  [[nodiscard]] virtual Status end_recovery() { return {}; }
  /// After the traffic: completes the run's record, and drops what `prepare_database` created.
  [[nodiscard]] virtual Status restore_database() { return {}; }
};

struct DisturbanceContext {
  const ClusterAddresses& cluster;
  const BenchmarkOptions& options;
  const Dataset& dataset;
  Measurement& measurement;
};

/// Errors: kInvalidParameterValue if `cluster` lacks what one of the disturbances acts on.
[[nodiscard]] Status check_disturbed_cluster(const ClusterAddresses& cluster,
                                             const DisturbanceOptions& options);

/// Omits the zone faults, which the job starts; see `ZoneFault`.
std::vector<std::unique_ptr<Disturbance>> make_disturbances(const DisturbanceContext& context);

}  // namespace fenceline::bench
