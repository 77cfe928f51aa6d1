#pragma once

#include "common/task.h"

namespace fenceline {

/// Runs `task` on the calling thread until it has to wait, and afterwards on `pool`. A task that
/// finds its data in memory is therefore complete when this returns, without a thread switch.
/// The task and the tasks that it spawns never run concurrently.
void start_eagerly(const Executor& pool, Task<> task);

}  // namespace fenceline
