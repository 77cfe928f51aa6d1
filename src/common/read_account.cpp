#include "common/read_account.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace fenceline {

void ReadAccount::record_wait(WaitReason reason, TimePoint start_time, TimePoint end_time,
                              const ReadCosts& parts) {
  const std::scoped_lock lock(mutex_);
  if (start_time < reset_time_) return;
  costs_.store_request_count += parts.store_request_count;
  Duration remainder = end_time - std::max(start_time, last_end_time_);
  if (remainder <= Duration()) return;
  last_end_time_ = end_time;
  // The parts exceed the wait if it has joined work in progress.
  const Duration total =
      std::max(end_time - start_time, std::reduce(parts.waits.begin(), parts.waits.end()));
  const double scale = static_cast<double>(remainder.count()) / static_cast<double>(total.count());
  for (auto [wait, part] : std::views::zip(costs_.waits, parts.waits)) {
    const Duration share = std::min(remainder, std::chrono::ceil<Duration>(part * scale));
    wait += share;
    remainder -= share;
  }
  costs_[reason] += remainder;
}

void ReadAccount::count_store_request() {
  const std::scoped_lock lock(mutex_);
  ++costs_.store_request_count;
}

ReadCosts ReadAccount::get_costs() const {
  const std::scoped_lock lock(mutex_);
  return costs_;
}

ReadCosts ReadAccount::take_costs(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  reset_time_ = now;
  return std::exchange(costs_, {});
}

}  // namespace fenceline
