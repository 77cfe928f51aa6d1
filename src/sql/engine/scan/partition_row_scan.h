#pragma once

#include <optional>

#include "sql/engine/scan/scan_binding.h"

namespace fenceline {

/// Computes, in batches of bounded size, the rows that a system view has for partition tables.
class PartitionRowScan {
 public:
  /// `binding.source.view` must have `add_partition_rows`. The batches have the columns
  /// `column_indexes`, and can omit the rows that fail `constraints`.
  PartitionRowScan(const ExecutionState& state, const ScanBinding& binding,
                   std::vector<std::size_t> column_indexes, ScanConstraints constraints);

  /// Returns nothing at the end. A batch may be empty.
  Result<std::optional<RowBatch>> compute_batch();

 private:
  const ExecutionState& state_;
  const ScanBinding& binding_;
  const std::vector<std::size_t> column_indexes_;
  const ScanConstraints constraints_;
  std::size_t next_ordinal_ = 0;
};

}  // namespace fenceline
