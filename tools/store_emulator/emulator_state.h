#pragma once

#include "store_emulator/fault_injector.h"
#include "store_emulator/performance_model.h"
#include "store_emulator/segment_store.h"
#include "store_emulator/statistics.h"

namespace fenceline::emulator {

/// What the S3 API and the admin API share. Every member is thread-safe.
struct EmulatorState {
  const std::vector<Account> accounts;
  SegmentStore store;
  PerformanceModel performance;
  std::atomic<Duration> listing_delay{std::chrono::seconds(5)};
  Statistics statistics{accounts};
  FaultInjector faults;
};

}  // namespace fenceline::emulator
