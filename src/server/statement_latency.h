#pragma once

#include "common/read_account.h"

namespace fenceline {

/// Counts `latency`, and each wait of `costs` that is not 0, in memory of the calling thread,
/// without a lock or a shared cache line.
void record_statement_latency(Duration latency, const ReadCosts& costs);

/// Moves the counts of all threads into the histograms fenceline_statement_seconds and
/// fenceline_statement_wait_seconds. Thread-safe.
void publish_statement_latencies();

}  // namespace fenceline
