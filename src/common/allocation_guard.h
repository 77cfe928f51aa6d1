#pragma once

#include <atomic>
#include <cstddef>
#include <string_view>
#include <utility>

#include "common/allocation_counter.h"
#include "common/interruption.h"
#include "common/memory_budget.h"

namespace fenceline {

/// Bounds the memory and the time of synchronous code that reserves no memory itself, such as a
/// planner. The guard counts what the thread allocates, and the code asks `is_within_limits`
/// wherever it can end. See journal/query-memory.md.
class AllocationGuard final : private AllocationCounter {
 public:
  /// `purpose` is that of the reservation. `interruption` and `is_canceled` may be null.
  AllocationGuard(std::string_view purpose, const Interruption* interruption,
                  const std::atomic<bool>* is_canceled = nullptr)
      : interruption_(interruption), is_canceled_(is_canceled), memory_(purpose) {}

  /// Calls `function`. What it leaves allocated stays reserved for the guard's lifetime. Within
  /// another guard's call, only that guard applies. If a limit was exceeded, this returns its error
  /// and discards any exception.
  /// Errors: kOutOfMemory; kQueryCanceled.
  [[nodiscard]] Status call_function(auto function) {
    AllocationCounter* const outer = allocation_counter;
    if (outer == nullptr) allocation_counter = this;
    try {
      function();
    } catch (...) {
      allocation_counter = outer;
      if (status_) throw;
    }
    allocation_counter = outer;
    return status_ ? memory_.resize(allocated_size) : status_;
  }

  /// Returns the guard whose `call_function` this thread is in, or null.
  static AllocationGuard* get_current() {
    return static_cast<AllocationGuard*>(allocation_counter);
  }

  /// Takes a few nanoseconds. Once it has returned false, it always does.
  bool is_within_limits() {
    const bool is_check_due = --remaining_call_count_ < 0 || allocated_size >= next_check_size_ ||
                              (is_canceled_ != nullptr && is_canceled_->load());
    return !is_check_due || check_limits();
  }

  /// Like `is_within_limits`, and also reserves `size` bytes that the caller is about to allocate.
  bool can_allocate(std::size_t size) {
    return size < kBytesPerCheck ? is_within_limits() : check_limits(size);
  }

  std::ptrdiff_t get_net_size() const { return net_size; }

  /// Requires that `is_within_limits` has returned false.
  const Error& get_error() const { return status_.error(); }

 private:
  /// The clock is read and the reservation resized after this many calls or allocated bytes.
  static constexpr int kCallsPerCheck = 1024;
  static constexpr std::size_t kBytesPerCheck = 1 << 20;

  bool check_limits(std::size_t expected_size = 0);

  const Interruption* interruption_;
  const std::atomic<bool>* is_canceled_;
  MemoryReservation memory_;
  Status status_;
  int remaining_call_count_ = kCallsPerCheck;
  std::size_t next_check_size_ = kBytesPerCheck;
};

/// Calls `function`, which returns a `Result`, within a guard that ends with the call.
template <typename Function>
auto call_guarded(std::string_view purpose, const Interruption* interruption, Function function)
    -> decltype(function()) {
  decltype(function()) result;
  AllocationGuard guard(purpose, interruption);
  RETURN_IF_ERROR(guard.call_function([&] { result = function(); }));
  return result;
}

/// Calls `can_allocate` of the thread's guard, if it has one. Errors: those of the guard.
[[nodiscard]] inline Status check_allocation(std::size_t size = 0) {
  AllocationGuard* const guard = AllocationGuard::get_current();
  if (guard == nullptr || guard->can_allocate(size)) return {};
  return std::unexpected(guard->get_error());
}

/// For its lifetime, hides this thread's allocations from its guard. For memory that is bounded
/// elsewhere, such as that of a cache.
class UnguardedScope {
 public:
  UnguardedScope() = default;
  UnguardedScope(const UnguardedScope&) = delete;
  ~UnguardedScope() { allocation_counter = counter_; }

 private:
  AllocationCounter* counter_ = std::exchange(allocation_counter, nullptr);
};

}  // namespace fenceline
