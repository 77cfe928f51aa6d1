#pragma once

#include <cstddef>
#include <string_view>

#include "common/allocation_observer.h"
#include "common/interruption.h"
#include "common/memory_budget.h"

namespace fenceline {

/// Bounds the memory and the time of code that checks neither, such as DuckDB's planner: it counts
/// what the thread allocates, and makes an allocation fail once the statement must end.
/// See journal/query-memory.md.
class AllocationGuard final : private AllocationObserver {
 public:
  /// `purpose` is that of the reservation. `interruption` may be null.
  AllocationGuard(std::string_view purpose, const Interruption* interruption)
      : interruption_(interruption), memory_(purpose) {}

  /// Calls `function`, which must be exception-safe. What it leaves allocated stays reserved for
  /// the guard's lifetime. Within another guard's call, only that guard applies.
  /// Errors: kOutOfMemory; kQueryCanceled.
  [[nodiscard]] Status call_function(auto function) {
    AllocationObserver* const outer = allocation_observer;
    if (outer == nullptr) allocation_observer = this;
    try {
      function();
    } catch (...) {
      allocation_observer = outer;
      if (status_) throw;
    }
    allocation_observer = outer;
    return status_ ? memory_.resize(allocated_size_) : status_;
  }

  /// Lets all further allocations of this thread's guard succeed. They are still counted. Returns
  /// the error of an earlier refusal.
  [[nodiscard]] static Status stop_refusing();

 private:
  void add_allocation(std::size_t size) override;
  void remove_allocation(std::size_t size) noexcept override;

  const Interruption* interruption_;
  MemoryReservation memory_;
  Status status_;
  std::size_t allocated_size_ = 0;
  /// The bytes allocated since the last check, whether freed or not.
  std::size_t unchecked_size_ = 0;
  bool can_refuse_ = true;
};

/// For its lifetime, hides this thread's allocations from its guard. For code that is not
/// exception-safe and that bounds its own memory.
class UnguardedScope {
 public:
  UnguardedScope() = default;
  UnguardedScope(const UnguardedScope&) = delete;
  ~UnguardedScope() { allocation_observer = observer_; }

 private:
  AllocationObserver* observer_ = std::exchange(allocation_observer, nullptr);
};

}  // namespace fenceline
