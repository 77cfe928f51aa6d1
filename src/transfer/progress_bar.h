#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string_view>

namespace fenceline::transfer {

/// One line on standard error, if that is a terminal. The destructor erases it.
class ProgressBar {
 public:
  ProgressBar();
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  /// `fraction` is from 0 to 1, or unknown.
  void show_progress(std::uint64_t row_count, std::optional<double> fraction = std::nullopt);
  /// Prints `text` above the bar, whether or not standard error is a terminal.
  void print_line(std::string_view text) const;

 private:
  bool is_terminal_;
  std::chrono::steady_clock::time_point next_update_time_;
};

}  // namespace fenceline::transfer
