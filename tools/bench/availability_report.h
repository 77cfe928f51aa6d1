#pragma once

#include "bench/samples.h"

namespace fenceline::bench {

/// Compares the worst second, 10 s and minute of the lookups from `normal_end_time` to `end_time`
/// with those from `start_time` to `normal_end_time`. It counts in two ways: `healthy_replicas` has
/// the lookups that were first sent to a replica whose number is not in `faulty_replicas`, and
/// ignores their duplicates; `all_replicas` has every lookup, until its first answer. `samples` is
/// sorted by arrival time.
Json summarize_availability(std::span<const Sample> samples,
                            std::span<const std::uint32_t> faulty_replicas, TimePoint start_time,
                            TimePoint normal_end_time, TimePoint end_time);

}  // namespace fenceline::bench
