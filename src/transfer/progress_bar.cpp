#include "transfer/progress_bar.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

namespace fenceline::transfer {
namespace {

constexpr int kBarWidth = 40;
constexpr std::chrono::milliseconds kUpdateInterval{100};
constexpr const char* kEraseLine = "\r\033[K";

}  // namespace

ProgressBar::ProgressBar() : is_terminal_(isatty(STDERR_FILENO) != 0) {}

ProgressBar::~ProgressBar() {
  if (is_terminal_) std::fputs(kEraseLine, stderr);
}

void ProgressBar::print_line(std::string_view text) const {
  std::fputs(fmt::format("{}{}\n", is_terminal_ ? kEraseLine : "", text).c_str(), stderr);
}

void ProgressBar::show_progress(std::uint64_t row_count, std::optional<double> fraction) {
  if (!is_terminal_) return;
  const auto now = std::chrono::steady_clock::now();
  if (now < next_update_time_) return;
  next_update_time_ = now + kUpdateInterval;
  std::string bar;
  if (fraction) {
    const std::string filled(std::clamp(static_cast<int>(*fraction * kBarWidth), 0, kBarWidth),
                             '#');
    bar = fmt::format("[{:.<{}}] {:3.0f}% ", filled, kBarWidth, *fraction * 100);
  }
  std::fputs(fmt::format("{}{}{} rows", kEraseLine, bar, fmt::group_digits(row_count)).c_str(),
             stderr);
}

}  // namespace fenceline::transfer
