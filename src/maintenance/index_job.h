#pragma once

#include "maintenance/table_job.h"

namespace fenceline {

/// Builds each index that a partition lacks or that has degraded. That serves CREATE INDEX
/// CONCURRENTLY, and the migration of format 1, whose index objects and summaries it releases. Then
/// it merges segments; see index_merge.h.
const TableJob& get_index_job();

}  // namespace fenceline
