#pragma once

#include <optional>
#include <vector>

#include "history/history_reader.h"
#include "log/garbage_queue.h"

namespace fenceline {

struct Orphans {
  std::vector<Garbage> objects;
  /// Former versions have objects that no commit has unlinked. Their release leaves more orphans.
  bool has_future_orphans = false;
};

/// Lists the bucket, and returns the objects of the transactions before `end` that no table, no
/// unreleased history and no entry of `queue` references. The snapshot of `reader` must have each
/// commit of those transactions. Reads all metadata.
///
/// Returns nothing if a damaged object hides references, or if there are over `max_count`.
Task<Result<std::optional<Orphans>>> find_orphaned_objects(const HistoryReader& reader,
                                                           const GarbageQueue& queue,
                                                           ObjectWriter& lister, TransactionId end,
                                                           std::size_t max_count);

}  // namespace fenceline
