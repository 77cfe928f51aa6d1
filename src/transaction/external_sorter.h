#pragma once

#include <deque>
#include <limits>
#include <memory>
#include <optional>

#include "transaction/row_buffer.h"
#include "transaction/run_merger.h"
#include "transaction/transaction.h"

namespace fenceline {

/// Sorts a statement's new rows by partition and primary key, within `get_write_memory_size`.
/// Rows without a key keep their order. Errors: those of `SpillFile`; kOutOfMemory; kQueryCanceled.
class ExternalSorter {
 public:
  ExternalSorter(Transaction& transaction, std::shared_ptr<const TableDefinition> definition);

  /// The size of `rows` at which `add_run` sorts several runs at a time.
  std::size_t get_run_size() const;
  /// Sorts and writes `rows` in the background. An error may concern an earlier call.
  Task<Status> add_run(RowBuffer rows);

  /// Follows the last `add_run`.
  Task<Status> start_merge();
  /// Appends the next rows to `rows`, until their decoded size reaches `max_size`, `rows` is full,
  /// or no row remains.
  Task<Status> read_sorted_rows(RowBuffer& rows,
                                std::size_t max_size = std::numeric_limits<std::size_t>::max());
  bool is_merge_finished() const { return is_merge_finished_; }

 private:
  struct PendingRun {
    std::size_t size = 0;
    AsyncValue<Result<SortedRun>> run;
  };

  Task<Status> collect_oldest_run();
  /// Takes the first `run_count` runs.
  Status open_merger(std::size_t run_count);
  /// Returns false at the end of the merge.
  Result<bool> extend_merged_run(SortedRun& run);

  Transaction& transaction_;
  const std::shared_ptr<const TableDefinition> definition_;
  const Executor executor_;
  const std::size_t memory_size_;
  const std::size_t chunk_size_;
  /// Shared with the pending runs, which can outlive this object.
  std::shared_ptr<SpillFile> file_;
  std::uint64_t row_count_ = 0;
  std::deque<PendingRun> pending_runs_;
  std::size_t pending_size_ = 0;
  std::deque<SortedRun> runs_;
  /// The first runs stay in memory, so that a statement of moderate size needs no spill file.
  std::size_t resident_size_ = 0;
  MemoryReservation resident_memory_{"sorted rows", MemoryPriority::kOptional};
  std::optional<RunMerger> merger_;
  bool is_merge_finished_ = false;
  MemoryReservation merge_memory_{"merging spilled rows"};
};

}  // namespace fenceline
