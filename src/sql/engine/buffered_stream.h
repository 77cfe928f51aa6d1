#pragma once

#include <deque>

#include "common/memory_budget.h"
#include "sql/query/query_plan.h"

namespace fenceline {

/// The result of a statement that has already run.
struct BufferedStream final : RowStream {
  Task<Result<std::optional<RowBatch>>> fetch_batch() override {
    if (batches.empty()) co_return std::nullopt;
    RowBatch batch = std::move(batches.front());
    batches.pop_front();
    co_return batch;
  }

  std::uint64_t get_affected_row_count() const override { return affected_row_count; }

  std::deque<RowBatch> batches;
  std::uint64_t affected_row_count = 0;
  MemoryReservation memory{"changed or returned rows"};
};

}  // namespace fenceline
