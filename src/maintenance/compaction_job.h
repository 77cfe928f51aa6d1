#pragma once

#include "maintenance/table_job.h"

namespace fenceline {

/// Merges the slices of blocks in partitions that have stopped changing; see block_compaction.h.
const TableJob& get_compaction_job();

}  // namespace fenceline
