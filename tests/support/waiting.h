#pragma once

#include <functional>
#include <source_location>
#include <stdexcept>
#include <thread>

#include "common/clock.h"

namespace fenceline {

/// Polls `predicate`, and fails the test if it is still false after 60 seconds.
inline void wait_until(const std::function<bool()>& predicate,
                       std::source_location location = std::source_location::current()) {
  const Deadline deadline = make_deadline(std::chrono::seconds(60));
  while (!predicate()) {
    if (Clock::now() > deadline) {
      throw std::runtime_error("wait_until timed out at line " + std::to_string(location.line()));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
}

}  // namespace fenceline
