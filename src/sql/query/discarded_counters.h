#pragma once

#include <string>

#include "common/identifiers.h"

/// No committed definition names a counter that one transaction both creates and replaces or drops.
/// A later RESTORE must still skip its values, so the commit names it in a `CounterRewind`.
namespace fenceline {

class ReplacedCounters;
class SequenceAllocator;
class Transaction;

/// Precedes the ID of each such counter of `sequence` in `CounterRewind::counter_id`.
std::string make_discarded_counter_prefix(TableId sequence);

/// Precedes the commit of `transaction`. Omits the counters that were never used.
void record_discarded_counters(Transaction& transaction, const ReplacedCounters& counters,
                               SequenceAllocator& allocator);

}  // namespace fenceline
