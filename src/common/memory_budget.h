#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <utility>

#include "common/result.h"

/// One budget for the memory that clients make this process hold. Thread-safe.
///
/// It is process-wide and not injected, because the hook in `operator new` takes no context.
namespace fenceline {

/// How much of the budget may be in use, by anyone, after a request is granted.
enum class MemoryPriority : std::uint8_t {
  kOptional,  ///< Half. For memory that only saves time: its holder continues after a refusal.
  kNormal,    ///< Seven eighths.
  kSmall,     ///< All. Keeps logins and small statements working while large ones are refused.
};

/// The budget is unlimited before the first call.
void set_memory_budget(std::size_t size);
std::size_t get_memory_budget();
std::size_t get_reserved_memory();

/// For an allocator. Other callers use a `MemoryReservation`. `purpose` is a noun phrase for the
/// error message. Errors: kOutOfMemory.
[[nodiscard]] Status reserve_memory(std::size_t size, MemoryPriority priority,
                                    std::string_view purpose);
void release_memory(std::size_t size);

/// A share of the budget, released by the destructor. Not thread-safe.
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
        size_(std::exchange(other.size_, 0)) {}
  ~MemoryReservation() { shrink(0); }

  /// Never waits. Errors: kOutOfMemory, which leaves the size unchanged.
  [[nodiscard]] Status resize(std::size_t size) {
    if (size >= size_ + kGranularity) [[unlikely]]
      return grow(size - size % kGranularity);
    shrink(size);
    return {};
  }

  /// Has no effect unless `size` is less than the current size.
  void shrink(std::size_t size) {
    if (size >= size_) return;
    size -= size % kGranularity;
    release_memory(std::exchange(size_, size) - size);
  }

 private:
  Status grow(std::size_t size);

  std::string_view purpose_;
  MemoryPriority priority_;
  std::size_t size_ = 0;
};

}  // namespace fenceline
