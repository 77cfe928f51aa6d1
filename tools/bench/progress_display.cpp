#include "bench/progress_display.h"

#include <fmt/format.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

#include "common/clock.h"

namespace fenceline::bench {
namespace {

void print_lines(const std::stop_token& stop_token,
                 const std::function<std::string()>& format_line) {
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  constexpr std::string_view kEraseLine = "\r\x1b[K";
  const TimePoint start_time = Clock::now();
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  for (int second = 1;; ++second) {
    condition.wait_until(lock, stop_token, start_time + std::chrono::seconds(second),
                         [] { return false; });
    if (is_terminal) fmt::print(stderr, "{}", kEraseLine);
    if (stop_token.stop_requested()) return;
    fmt::print(stderr, "{:4} s  {}{}", second, format_line(), is_terminal ? "" : "\n");
  }
}

}  // namespace

ProgressDisplay::ProgressDisplay(std::function<std::string()> format_line)
    : thread_(print_lines, std::move(format_line)) {}

}  // namespace fenceline::bench
