#include "catalog/lookup_admission.h"

#include <algorithm>

#include "common/metrics.h"

namespace fenceline {
namespace {

/// About one row group or manifest.
constexpr std::size_t kReadSize = 32 << 10;
/// A lookup reads in rounds, and keeps only the matching rows of each.
constexpr std::size_t kMaxConcurrentReadCount = 128;

const Interruption kNoInterruption;

std::size_t get_capacity() { return get_memory_budget() / 8; }

}  // namespace

Task<Status> LookupAdmission::wait_for_admission(Role role, std::size_t read_count,
                                                 const Interruption* interruption) {
  static auto& lookups = *new AsyncSemaphore(get_capacity());
  static auto& fragments = *new AsyncSemaphore(get_capacity());
  static auto& admission_count = get_counter("fenceline_wide_lookups_total",
                                             "Lookups and fragments that queued for their reads");
  admission_count.Increment();
  const std::size_t size = std::min(read_count, kMaxConcurrentReadCount) * kReadSize;
  AsyncSemaphore& semaphore = role == Role::kLookup ? lookups : fragments;
  if (interruption == nullptr) interruption = &kNoInterruption;
  const TimePoint start_time = Clock::now();
  CO_ASSIGN_OR_RETURN(auto permit, co_await semaphore.acquire_permit(size, *interruption));
  interruption->record_wait(WaitReason::kQueue, start_time);
  permit_.emplace(std::move(permit));
  // Lookups continue when other statements hold the whole budget.
  std::ignore = memory_.resize(std::min(size, get_capacity()));
  co_return Status();
}

}  // namespace fenceline
