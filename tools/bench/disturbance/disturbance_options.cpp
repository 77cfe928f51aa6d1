#include "bench/disturbance/disturbance_options.h"

#include <algorithm>
#include <utility>

namespace fenceline::bench {

void DisturbanceOptions::add_disturbance(std::string_view name) {
  using enum DisturbanceKind;
  if (name == "bad-month-end") {
    kinds.insert({kNoisyUser, kSlowReplica, kZoneFreeze});
  } else {
    kinds.insert(static_cast<DisturbanceKind>(std::ranges::find(kDisturbanceNames, name) -
                                              kDisturbanceNames.begin()));
  }
}

std::vector<std::string> DisturbanceOptions::get_names() const {
  std::vector<std::string> names;
  for (const DisturbanceKind kind : kinds)
    names.emplace_back(kDisturbanceNames[std::to_underlying(kind)]);
  return names;
}

double DisturbanceOptions::compute_added_seconds() const {
  if (kinds.empty()) return 0;
  return control_seconds + disturbance_seconds + recovery_seconds +
         (kinds.contains(DisturbanceKind::kOverload) ? capacity_seconds : 0) +
         (kinds.contains(DisturbanceKind::kUnusedIndexes) ? index_timeout_seconds : 0);
}

}  // namespace fenceline::bench
