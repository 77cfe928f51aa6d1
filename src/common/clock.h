#pragma once

#include <chrono>

namespace fenceline {

/// Every timeout uses the monotonic clock, so a jump of the wall clock has no effect, except that
/// a forward jump can end a lease early; see `SuspensionGuard`.
using Clock = std::chrono::steady_clock;
using Duration = Clock::duration;
using TimePoint = Clock::time_point;
using Deadline = TimePoint;

inline constexpr Deadline kNoDeadline = Deadline::max();

inline Deadline make_deadline(Duration timeout) { return Clock::now() + timeout; }

}  // namespace fenceline
