#pragma once

#include "common/task.h"

namespace fenceline {

/// Counts `latency` in memory of the calling thread, without a lock or a shared cache line.
void record_statement_latency(Duration latency);

/// Moves the counts of all threads into the histogram fenceline_statement_seconds. Thread-safe.
void publish_statement_latencies();

}  // namespace fenceline
