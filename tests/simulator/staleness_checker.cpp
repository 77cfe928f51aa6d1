#include "simulator/staleness_checker.h"

#include <ranges>

namespace fenceline::simulator {

void StalenessChecker::record_acknowledgment(Lsn lsn, const std::string& candidate_address) {
  acknowledgments_[lsn] = {scheduler_.get_time(), candidate_address};
}

void StalenessChecker::check_staleness(const std::string& server_name, Lsn lsn, Duration staleness,
                                       const std::set<std::string>& exempt_addresses) {
  for (const auto& [missing_lsn, acknowledgment] :
       std::ranges::subrange(acknowledgments_.upper_bound(lsn), acknowledgments_.end())) {
    if (exempt_addresses.contains(acknowledgment.candidate_address)) continue;
    const Duration age = scheduler_.get_time() - acknowledgment.time;
    checker_.expect(Scheduler::scale_duration(age, 1 - kMaxClockDrift) <= staleness,
                    Promise::kBoundedStaleness,
                    "{} measures staleness_ms={}, but lacks lsn={} of age_ms={}", server_name,
                    staleness / 1ms, missing_lsn, age / 1ms);
  }
}

}  // namespace fenceline::simulator
