#include "object_store/hedging_policy.h"

#include <algorithm>
#include <cmath>

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// A store is fast if most reads take less.
constexpr Duration kSlowLatency = 15ms;
/// A duplicate wins if it saves this time, and a quarter of the first attempt's latency.
constexpr Duration kMinSaving = 5ms;
constexpr double kMinWinShare = 0.22;
constexpr double kProbeShare = 1.0 / 16;

// The weights of one read in the moving averages. See journal/hedging.md.
constexpr double kLatencyWeight = 1.0 / 32;
constexpr double kWinWeight = 1.0 / 128;
/// Larger, because only one read in 16 is a probe.
constexpr double kProbeWinWeight = 1.0 / 64;

}  // namespace

void HedgingPolicy::record_read(Duration latency) {
  slow_share_ = std::lerp(slow_share_, latency >= kSlowLatency ? 1.0 : 0.0, kLatencyWeight);
  // The few slow reads of a fast store wait for this server, which says nothing about the store.
  if (is_store_fast()) win_share_ = kInitialWinShare;
}

void HedgingPolicy::record_hedged_read(Duration first_latency, Duration duplicate_latency) {
  const bool has_won = first_latency - duplicate_latency >= std::max(kMinSaving, first_latency / 4);
  win_share_ = std::lerp(win_share_, has_won ? 1.0 : 0.0,
                         win_share_ >= kMinWinShare ? kWinWeight : kProbeWinWeight);
}

double HedgingPolicy::get_hedge_share() const {
  if (is_store_fast()) return 0;
  return win_share_ >= kMinWinShare ? 1 : kProbeShare;
}

}  // namespace fenceline
