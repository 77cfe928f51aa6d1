#pragma once

#include <optional>
#include <vector>

#include "history/history_reader.h"

namespace fenceline {

/// Lists the bucket, and returns the objects of the transactions before `end` that neither a table
/// nor the unreleased history references. They can include queued garbage. The snapshot of `reader`
/// must have each commit of those transactions. Reads all metadata.
///
/// Returns nothing if a damaged object hides references, or if there are over `max_count`.
Task<Result<std::optional<std::vector<Garbage>>>> find_orphaned_objects(const HistoryReader& reader,
                                                                        ObjectWriter& lister,
                                                                        TransactionId end,
                                                                        std::size_t max_count);

}  // namespace fenceline
