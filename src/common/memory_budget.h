#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>

#include "common/result.h"

/// One budget for the memory that clients make this process hold. Thread-safe.
///
/// It is process-wide and not injected, because DuckDB's allocator takes no context.
namespace fenceline {

class MemoryAccount;

/// How much of the budget may be in use after a request is granted, by anyone and by one user.
enum class MemoryPriority : std::uint8_t {
  /// Half, and half. For memory that only saves time: its holder continues after a refusal.
  kOptional,
  /// 15/16, and 3/4.
  kNormal,
  /// All, and 13/16. Keeps logins and small statements working while large ones are refused.
  kSmall,
  /// Any amount. For a caller that cannot fail; see `MemoryAccount::reserve_or_overdraw`.
  kOverdraft,
};

/// The budget is unlimited before the first call.
void set_memory_budget(std::size_t size);
std::size_t get_memory_budget();
std::size_t get_reserved_memory();
std::size_t get_memory_limit(MemoryPriority priority);
std::size_t get_user_memory_limit(MemoryPriority priority);

/// For memory of no account. Other callers use a `MemoryReservation`. `purpose` is a noun phrase
/// for the error message. Errors: kOutOfMemory.
[[nodiscard]] Status reserve_memory(std::size_t size, MemoryPriority priority,
                                    std::string_view purpose);
void release_memory(std::size_t size);

/// For its lifetime, makes `account` the one that this thread charges. A coroutine must not
/// suspend within it; see `run_with_account`.
class MemoryAccountScope {
 public:
  explicit MemoryAccountScope(std::shared_ptr<MemoryAccount> account);
  MemoryAccountScope(const MemoryAccountScope&) = delete;
  ~MemoryAccountScope();

  /// Returns null outside any scope.
  static std::shared_ptr<MemoryAccount> get_current_account();

 private:
  std::shared_ptr<MemoryAccount> account_;
  const MemoryAccountScope* outer_scope_;
};

/// A share of the budget, released by the destructor. Not thread-safe.
///
/// It charges the thread's current account as of its construction or else of its first growth.
///
/// Sizes are rounded down to `kGranularity`, so that small sizes and small changes touch no shared
/// state. Therefore many small objects must share one reservation.
class MemoryReservation {
 public:
  static constexpr std::size_t kGranularity = 16 << 10;
  /// Up to this size, a reservation of kNormal priority has kSmall priority.
  static constexpr std::size_t kMaxSmallSize = 128 << 10;

  /// `purpose`, such as "prepared statements", must outlive the reservation.
  explicit MemoryReservation(std::string_view purpose,
                             MemoryPriority priority = MemoryPriority::kNormal)
      : purpose_(purpose), priority_(priority) {}
  MemoryReservation(MemoryReservation&& other) noexcept
      : purpose_(other.purpose_),
        priority_(other.priority_),
        size_(std::exchange(other.size_, 0)),
        account_(other.account_) {}
  ~MemoryReservation() { shrink(0); }

  /// Releases everything, and charges `account` from now on.
  void set_account(std::shared_ptr<MemoryAccount> account) {
    shrink(0);
    account_ = std::move(account);
  }

  /// Never waits. Errors: kOutOfMemory, which leaves the size unchanged.
  [[nodiscard]] Status resize(std::size_t size) {
    if (size >= size_ + kGranularity) [[unlikely]]
      return grow(size - size % kGranularity);
    shrink(size);
    return {};
  }

  /// Has no effect unless `size` is less than the current size.
  void shrink(std::size_t size) {
    if (size < size_) release(size_ - (size - size % kGranularity));
  }

 private:
  Status grow(std::size_t size);
  void release(std::size_t released_size);

  std::string_view purpose_;
  MemoryPriority priority_;
  std::size_t size_ = 0;
  std::shared_ptr<MemoryAccount> account_ = MemoryAccountScope::get_current_account();
};

}  // namespace fenceline
