#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>

#include "common/result.h"

namespace fenceline {

struct ExecutionState;
struct ScanBinding;

struct RowEstimate {
  /// 0 while the reads are in progress.
  std::atomic<std::uint64_t> row_count = 0;
  /// Written before `row_count`.
  Status status;
};

/// Estimates the rows of a statement's scans from the row groups that keys and indexes select. A
/// join builds on the input that is estimated to be smaller, and only the other one can be pruned.
///
/// Planning cannot wait for manifests and index pages, so it is repeated once they have been read.
class RowEstimator {
 public:
  /// Starts the reads, and returns the rows of the scan's partitions until they are complete. Their
  /// completion notifies the statement's `ProgressSignal`. Throws if they have timed out.
  std::uint64_t estimate_row_count(const ScanBinding& scan, const ExecutionState& state);

  /// Whether an estimate so far lacked its reads.
  bool has_provisional_estimate() const { return has_provisional_estimate_; }
  bool is_reading() const;

 private:
  /// By `ScanBinding::table_index`.
  std::map<std::size_t, std::shared_ptr<RowEstimate>> estimates_;
  bool has_provisional_estimate_ = false;
};

/// Whether `scan`, of a table, needs only some values of its first key column or of an indexed one.
bool has_selective_constraint(const ScanBinding& scan);

}  // namespace fenceline
