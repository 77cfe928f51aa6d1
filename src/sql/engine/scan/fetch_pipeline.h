#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "sql/engine/scan/block_fetch.h"
#include "sql/engine/scan/row_group_queue.h"
#include "sql/engine/scan/scan_slots.h"

namespace fenceline {

/// The most stored bytes that one `BlockFetch` may cover.
std::size_t get_max_fetch_size();

/// Holds a scan's slot or queue position until it is destroyed. Thread-safe.
class ScanRegistration {
 public:
  ScanRegistration(std::shared_ptr<ScanSlots> slots, std::int64_t statement_start_time)
      : slots_(std::move(slots)), id_(slots_->create_id(statement_start_time)) {}
  ScanRegistration(const ScanRegistration&) = delete;
  ~ScanRegistration() { slots_->remove_scan(id_, Clock::now()); }

  /// Waits for a slot, which the scan keeps until the matching `end_fetch`.
  /// Errors: kQueryCanceled, once `is_canceled` is set.
  Task<Status> begin_fetch(const std::atomic<bool>& is_canceled);
  void end_fetch() { slots_->end_fetch(id_, Clock::now()); }

 private:
  const std::shared_ptr<ScanSlots> slots_;
  const ScanSlots::ScanId id_;
};

/// Fetches the next few blocks of a large scan ahead of its morsels.
class FetchPipeline {
 public:
  /// The row groups of one morsel. `fetch` is null at the end of the scan.
  struct Share {
    std::shared_ptr<const BlockFetch> fetch;
    std::size_t first = 0;
    std::size_t count = 0;
  };

  /// `scan` and `queue` must outlive it. Fetches run on `pool`.
  FetchPipeline(const TableScan& scan, RowGroupQueue& queue, Executor pool,
                std::shared_ptr<ScanSlots> slots, std::int64_t statement_start_time)
      : scan_(scan),
        queue_(queue),
        pool_(std::move(pool)),
        slots_(std::move(slots)),
        statement_start_time_(statement_start_time) {}

  /// Waits for a slot if row groups are not in memory. The fetches that it starts retain `owner`,
  /// which must keep `scan` alive. After an error, each call returns that error.
  Task<Result<Share>> take_share(std::size_t max_count, std::shared_ptr<const void> owner);

  /// Makes `take_share` fail instead of starting another fetch. Thread-safe.
  void cancel_fetches() { is_canceled_ = true; }

 private:
  Task<Status> fill_pipeline(const std::shared_ptr<const void>& owner);
  Task<Status> wait_for_slot();
  static Task<> run_fetch(std::shared_ptr<const void> owner,
                          std::shared_ptr<ScanRegistration> registration,
                          std::shared_ptr<BlockFetch> fetch, std::shared_ptr<BlockFetch> previous);

  const TableScan& scan_;
  RowGroupQueue& queue_;
  const Executor pool_;
  const std::shared_ptr<ScanSlots> slots_;
  const std::int64_t statement_start_time_;
  std::atomic<bool> is_canceled_ = false;

  Status status_;
  /// Shared with the fetches in progress. Null before the first fetch and after the last.
  std::shared_ptr<ScanRegistration> registration_;
  std::deque<std::shared_ptr<BlockFetch>> fetches_;
  /// Of the row groups of `fetches_.front()`.
  std::size_t taken_count_ = 0;
};

}  // namespace fenceline
