#include "common/time_slice.h"

#include <ctime>
#include <deque>
#include <mutex>

#include "common/event.h"
#include "common/free_lists.h"
#include "common/io_deadlines.h"
#include "common/io_mailbox.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kMinLongHandlerTime = std::chrono::milliseconds(1);

struct IoThreadState {
  /// kNoDeadline until the current handler starts its slice.
  Deadline slice_end = kNoDeadline;
  /// Whether the current handler has resumed a task from `yield_time_slice`.
  bool has_yielded = false;
  /// The yielding tasks. The first one is about to resume.
  std::deque<Event*> turns;
};

thread_local IoThreadState* io_thread = nullptr;

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

/// Thread-safe.
class LongHandlerMetrics {
 public:
  void record_handler(Seconds cpu_time) {
    histogram_.Observe(cpu_time.count());
    const std::scoped_lock lock(mutex_);
    maximum_.Set(std::max(maximum_.Value(), cpu_time.count()));
  }

 private:
  prometheus::Histogram& histogram_ =
      get_latency_histogram("fenceline_io_long_handler_seconds",
                            "CPU time of the handlers that occupied an I/O thread for over 1 ms");
  std::mutex mutex_;
  prometheus::Gauge& maximum_ = get_gauge("fenceline_io_longest_handler_seconds",
                                          "The maximum of fenceline_io_long_handler_seconds");
};

}  // namespace

bool is_time_slice_over() {
  if (io_thread == nullptr) return false;
  const TimePoint now = Clock::now();
  if (io_thread->slice_end == kNoDeadline) io_thread->slice_end = now + kTimeSlice;
  return now >= io_thread->slice_end;
}

bool lacks_yielded_time_slice() {
  return io_thread != nullptr && (!io_thread->has_yielded || is_time_slice_over());
}

Task<> yield_time_slice() {
  if (io_thread == nullptr) co_return co_await yield_executor();
  std::deque<Event*>& turns = io_thread->turns;
  Event turn;
  turns.push_back(&turn);
  if (turns.size() == 1) {
    co_await yield_executor();
  } else {
    co_await turn.wait();
  }
  turns.pop_front();
  if (!turns.empty()) turns.front()->set();
  io_thread->slice_end = make_deadline(kTimeSlice);
  io_thread->has_yielded = true;
}

void run_with_time_slices(asio::io_context& context) {
  static auto& metrics = *new LongHandlerMetrics();
  FreeLists free_lists;
  const IoMailbox::Scope mailbox(context.get_executor());
  IoDeadlines deadlines;
  IoThreadState state;
  io_thread = &state;
  TimePoint sample_time = Clock::now();
  TimePoint iteration_start_time = sample_time;
  Duration cpu_time = read_thread_cpu_time();
  while (!context.stopped()) {
    const Deadline deadline = deadlines.get_first_deadline();
    deadline == kNoDeadline ? context.run_one() : context.run_one_until(deadline);
    state.slice_end = kNoDeadline;
    state.has_yielded = false;
    const TimePoint now = Clock::now();
    deadlines.expire_timers(now);
    const Duration iteration_time = now - std::exchange(iteration_start_time, now);
    // Reading the CPU clock is a system call, so one reading covers several short iterations.
    if (now <= sample_time + kMinLongHandlerTime) continue;
    const Duration earlier_time = now - std::exchange(sample_time, now) - iteration_time;
    const Duration previous_cpu_time = std::exchange(cpu_time, read_thread_cpu_time());
    if (cpu_time - previous_cpu_time - earlier_time > kMinLongHandlerTime)
      metrics.record_handler(std::min(cpu_time - previous_cpu_time, iteration_time));
  }
  io_thread = nullptr;
}

}  // namespace fenceline
