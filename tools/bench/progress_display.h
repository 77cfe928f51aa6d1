#pragma once

#include <functional>
#include <string>
#include <thread>

namespace fenceline::bench {

/// While it exists, prints what `format_line` returns to standard error once a second, from a
/// thread of its own. On a terminal, each line replaces the previous one.
class ProgressDisplay {
 public:
  explicit ProgressDisplay(std::function<std::string()> format_line);

 private:
  std::jthread thread_;
};

}  // namespace fenceline::bench
