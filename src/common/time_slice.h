#pragma once

#include <boost/asio/io_context.hpp>

#include "common/task.h"

/// Bounds the time for which one task occupies an I/O thread. A loop whose length a client controls
/// has `if (is_time_slice_over()) co_await yield_time_slice();` between steps of up to 200 µs.
namespace fenceline {

inline constexpr Duration kTimeSlice = std::chrono::microseconds(250);

/// A slice starts at the first call after the task has resumed. Reads the clock. Always false on a
/// thread other than an I/O thread.
bool is_time_slice_over();

/// For work of many small steps that each may suspend. Like `is_time_slice_over`, but also true
/// unless the task has last resumed from `yield_time_slice`.
bool lacks_yielded_time_slice();

/// Lets the other tasks of the current executor run. On an I/O thread, one yielding task resumes in
/// each iteration of the event loop, so any number of them delay a short task as much as one does.
Task<> yield_time_slice();

/// Runs `context` as an I/O thread until it is stopped, and reports its long handlers as metrics.
void run_with_time_slices(asio::io_context& context);

}  // namespace fenceline
