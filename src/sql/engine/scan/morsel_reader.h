#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "catalog/table_scan.h"
#include "common/event.h"
#include "common/memory_budget.h"
#include "sql/engine/scan/fetch_pipeline.h"

namespace fenceline {

inline constexpr std::size_t kRowGroupsPerMorsel = 16;

struct ScannedBatch {
  RowBatch rows;
  /// The ID that row 0 of the columns would have.
  RowId base_row_id = 0;
};

/// Consecutive row groups of a scan, whose read may be in progress. Thread-safe.
class Morsel {
 public:
  /// Empty at the end of the scan.
  using Batches = std::deque<ScannedBatch>;

  /// The batches count towards the memory budget for the morsel's lifetime.
  void complete_read(Result<Batches> batches);
  /// Returns nothing while the read is in progress.
  std::optional<Result<Batches>> take_batches();
  /// Has another thread call `callback` when the read completes. Returns false, and never calls it,
  /// if the read is already complete.
  bool add_callback(std::function<void()> callback);

 private:
  std::mutex mutex_;
  std::optional<Result<Batches>> batches_;
  std::function<void()> callback_;
  MemoryReservation memory_{"a scan"};
};

/// Divides a scan into morsels, and reads them without blocking a thread. Thread-safe.
class MorselReader : public std::enable_shared_from_this<MorselReader> {
 public:
  /// Reads that have to wait continue on `state.read_executor`.
  MorselReader(TableScan scan, const ScanBinding& binding, const ExecutionState& state);

  /// Of the row groups after the first morsel. See `RowGroupQueue::estimate_remaining_count`.
  std::size_t estimate_remaining_count() const { return remaining_count_; }

  /// Returns the next morsel, which is complete if its row groups are in memory.
  std::shared_ptr<Morsel> take_morsel();

  /// Call this when a morsel has to be awaited. Each call doubles the number of later morsels that
  /// are read concurrently, up to a limit, so a scan that ends early wastes few requests.
  void extend_read_ahead();

  /// Call this when no further morsel is needed. A scan that waits for a slot leaves the queue.
  void cancel_reads() { pipeline_.cancel_fetches(); }

 private:
  struct Read;

  /// Requires `mutex_`.
  Read create_read();
  static Task<> run_read(std::shared_ptr<MorselReader> reader, Read read);
  /// Both take the next row groups, and release the claim of `read` before they read them.
  Task<Result<Morsel::Batches>> read_separately(const Read& read, std::size_t max_count);
  Task<Result<Morsel::Batches>> read_from_pipeline(const Read& read, std::size_t max_count);
  void release_claim(const Read& read);

  TableScan scan_;
  const std::shared_ptr<const TableVersion> table_;
  const Executor pool_;

  std::mutex mutex_;
  std::deque<std::shared_ptr<Morsel>> read_ahead_morsels_;
  std::size_t read_ahead_count_ = 0;
  /// Set once the newest read has claimed its row groups. Null before the first read.
  std::shared_ptr<Event> last_claim_;

  /// Reads claim row groups one after another, and only the claiming read uses these three.
  RowGroupQueue queue_;
  FetchPipeline pipeline_;
  /// Set once the scan is large. Its morsels then come from `pipeline_`.
  std::optional<std::uint64_t> table_row_count_;
  std::atomic<std::size_t> remaining_count_ = queue_.estimate_remaining_count();
  std::atomic<bool> allows_read_ahead_ = queue_.allows_read_ahead();
};

}  // namespace fenceline
