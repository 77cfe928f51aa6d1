#include "residency/pool_sizing.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace fenceline {
namespace {

constexpr double kDecaySeconds = 30;
/// A table is forgotten about two minutes after a single request.
constexpr double kMinCount = 0.02;

}  // namespace

void RequestRateTracker::add_counts(const TableRequestCounts& counts, Duration elapsed) {
  const double seconds = std::chrono::duration<double>(elapsed).count();
  const double factor = std::exp(-seconds / kDecaySeconds);
  seconds_ = seconds_ * factor + seconds;
  for (double& count : counts_ | std::views::values) count *= factor;
  for (const auto& [table, count] : counts) counts_[table] += count;
  absl::erase_if(counts_, [](const auto& entry) { return entry.second < kMinCount; });
}

PoolSizing RequestRateTracker::estimate_sizing(const CapacityForecast& forecast) const {
  PoolSizing sizing{.replicated_shares = forecast.replicated_shares};
  for (const auto& [table, count] : counts_) {
    CapacitySeries& rates = sizing.tables.emplace_back(table).rates;
    // Followers report once a second.
    rates.fill(count / std::max(seconds_, 1.0));
    const auto missed = forecast.missed_shares.find(table);
    for (std::size_t index = 0; index < rates.size(); ++index) {
      if (missed != forecast.missed_shares.end() && missed->second.front() > 0)
        rates[index] *= missed->second[index] / missed->second.front();
      sizing.total_rates[index] += rates[index];
    }
  }
  std::ranges::sort(sizing.tables, std::greater(), &TableRequestRates::rates);
  return sizing;
}

}  // namespace fenceline
