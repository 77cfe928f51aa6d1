#pragma once

#include <functional>

#include "simulator/scheduler.h"

namespace fenceline::pool_simulator {

/// Runs `function` on a new thread, whose `Clock` and `std::random_device` follow `scheduler`.
/// There, `io_context::poll` runs the timers that have expired in virtual time.
void run_in_virtual_time(simulator::Scheduler& scheduler, const std::function<void()>& function);

}  // namespace fenceline::pool_simulator
