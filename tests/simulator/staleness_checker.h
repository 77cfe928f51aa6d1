#pragma once

#include <map>
#include <set>
#include <string>

#include "simulator/checker.h"

namespace fenceline::simulator {

/// The most by which the rate of a server's clock differs from the true rate.
inline constexpr double kMaxClockDrift = 0.04;

/// Compares the staleness that servers measure with the true times of acknowledgments.
class StalenessChecker {
 public:
  StalenessChecker(const Scheduler& scheduler, Checker& checker)
      : scheduler_(scheduler), checker_(checker) {}

  void record_acknowledgment(Lsn lsn, const std::string& candidate_address);

  /// A server at `lsn` measures `staleness`. It must lack no commit that was acknowledged earlier
  /// than that, except by the candidates at `exempt_addresses`.
  void check_staleness(const std::string& server_name, Lsn lsn, Duration staleness,
                       const std::set<std::string>& exempt_addresses);

 private:
  struct Acknowledgment {
    Duration time;
    std::string candidate_address;
  };

  const Scheduler& scheduler_;
  Checker& checker_;
  std::map<Lsn, Acknowledgment> acknowledgments_;
};

}  // namespace fenceline::simulator
