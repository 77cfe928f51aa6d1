#pragma once

#include <functional>

#include "cache/placement.h"

namespace fenceline {

/// Each starts an operation on the primary, whose progress the PoolState shows. A call may be lost,
/// and may be repeated. Thread-safe.
struct PoolCommands {
  std::function<void(MemberId)> request_drain;
  std::function<void(MemberId)> cancel_drain;
  std::function<void(bool)> set_refill;
};

}  // namespace fenceline
