#pragma once

#include <algorithm>
#include <cstdint>

#include "common/clock.h"

namespace fenceline {

/// The time that a slow but working connection to the store needs for `size` bytes.
inline Duration get_max_transfer_time(std::uint64_t size) {
  constexpr std::uint64_t kMinBytesPerSecond = 2 << 20;
  return std::chrono::seconds(size / kMinBytesPerSecond);
}

/// Extends `timeout` for a large transfer, so that an object of any size can be written and read.
inline Deadline make_transfer_deadline(Duration timeout, std::uint64_t size) {
  return make_deadline(std::max(timeout, get_max_transfer_time(size)));
}

}  // namespace fenceline
