#pragma once

#include <algorithm>
#include <mutex>
#include <vector>

#include "catalog/table_scan.h"
#include "common/memory_budget.h"

namespace fenceline {

/// The stored rows that the proposed rows of ON CONFLICT have met. The query adds each before it
/// evaluates anything for that row, so they include the rows that it skips or fails on.
/// Thread-safe.
class ConflictingRows {
 public:
  /// Errors: kOutOfMemory.
  [[nodiscard]] Status add_row(RowId row) {
    const std::scoped_lock lock(mutex_);
    rows_.push_back(row);
    return memory_.resize(std::max(rows_.capacity(), taken_count_) * sizeof(RowId));
  }

  /// Returns the distinct rows in ascending order. Their memory stays reserved.
  std::vector<RowId> take_rows() {
    const std::scoped_lock lock(mutex_);
    taken_count_ = rows_.size();
    if (!std::ranges::is_sorted(rows_)) std::ranges::sort(rows_);
    rows_.erase(std::ranges::unique(rows_).begin(), rows_.end());
    return std::exchange(rows_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<RowId> rows_;
  std::size_t taken_count_ = 0;
  MemoryReservation memory_{"the rows of ON CONFLICT"};
};

}  // namespace fenceline
