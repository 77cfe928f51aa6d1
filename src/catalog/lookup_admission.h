#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "common/async_semaphore.h"
#include "common/memory_budget.h"

namespace fenceline {

/// Bounds the memory of the reads that wide lookups have in flight, to an eighth of the budget for
/// each `Role`. Narrow lookups never wait. Used from one thread at a time.
class LookupAdmission {
 public:
  /// The roles have separate capacities, because a lookup holds its admission while it waits for
  /// the fragments that other servers evaluate.
  enum class Role : std::uint8_t { kLookup, kFragment };

  /// Whether `wait_for_admission` must precede a total of `read_count` manifests or row groups.
  bool is_required(std::size_t read_count) const {
    return read_count > kMaxNarrowReadCount && !permit_;
  }
  /// The admission lasts until the destruction, which must not depend on a client.
  /// `interruption` may be null. Errors: kQueryCanceled.
  Task<Status> wait_for_admission(Role role, std::size_t read_count,
                                  const Interruption* interruption);

 private:
  static constexpr std::size_t kMaxNarrowReadCount = 64;

  std::optional<AsyncSemaphore::Permit> permit_;
  MemoryReservation memory_{"the reads of a lookup"};
};

}  // namespace fenceline
