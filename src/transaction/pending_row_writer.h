#pragma once

#include "block_storage/writer_services.h"
#include "catalog/table_version.h"
#include "transaction/pending_rows.h"

namespace fenceline {

/// Returns the successor of `table` that has `rows`, which are in the order of their partitions.
/// Their primary keys are distinct. Errors: those of `PartitionWriter`.
Task<Result<std::shared_ptr<TableVersion>>> write_pending_rows(
    WriterServices services, std::shared_ptr<const TableVersion> table, PendingRowSpan rows);

}  // namespace fenceline
