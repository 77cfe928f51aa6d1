#pragma once

#include "transfer/table_import.h"

namespace fenceline::transfer {

/// Divides `objects` into the batches of `import_in_batches`. Files of one directory usually
/// interleave in one partition, whose blocks each further batch would rewrite. So a batch is a
/// whole directory, unless that exceeds `max_batch_size` or would leave some of `job_count` idle.
std::vector<std::span<const ObjectInput>> divide_into_batches(std::span<const ObjectInput> objects,
                                                              std::uint64_t max_batch_size,
                                                              std::size_t job_count);

/// Appends the objects that the table's `ImportLedger` lacks, in concurrent transactions of one
/// batch each. Repeats a batch after a transient error or an unknown outcome. After an error, the
/// committed batches remain, and the same call continues.
Result<ImportSummary> import_in_batches(const ImportRequest& request,
                                        std::vector<ObjectInput> objects);

}  // namespace fenceline::transfer
