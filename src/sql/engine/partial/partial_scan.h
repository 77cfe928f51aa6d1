#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>

#include "sql/engine/partial/merged_results.h"
#include "sql/engine/scan/block_fetch.h"
#include "sql/engine/scan/fetch_pipeline.h"

namespace fenceline {

/// The share of one thread in a `PartialScan`, usually one block. Each of its row groups is in
/// exactly one of `result`, `rows` and `fetch`.
struct PartialWork {
  /// From the memory cache or the owners.
  std::shared_ptr<const PartialResult> result = std::make_shared<PartialResult>();
  std::vector<RowBatch> rows;
  /// May be null. Only its row groups at `fetched_indexes` remain to be aggregated.
  std::shared_ptr<BlockFetch> fetch;
  std::vector<std::size_t> fetched_indexes;
  bool holds_chunks = false;
  /// These two identify the complete result in the memory cache, if `fetch` is not null.
  std::string cache_key;
  Extent block;
  /// Of its row groups. Nothing if `result` is that of a whole manifest or partition.
  std::optional<RowId> manifest_id;
  std::size_t row_group_count = 0;
  MemoryReservation memory{"a scan"};
};

/// Obtains the result of a `PartialPlan` for each block of a scan: from the memory cache, from the
/// block's owners, or else from the rows, which a calling thread then aggregates. Thread-safe.
class PartialScan : public std::enable_shared_from_this<PartialScan> {
 public:
  /// `columns` are the input of `encoded_plan`. Its coroutines run on `state.read_executor`.
  PartialScan(const ScanBinding& binding, const ExecutionState& state,
              std::span<const ColumnId> columns, std::string encoded_plan);

  void start_reads();
  /// False if the memory cache had every result when the reads started.
  bool has_uncached_work();
  /// Sends no further request.
  void cancel_reads();

  /// Returns null at the end. Returns nothing if no work is ready, and has another thread call
  /// `callback` when that may have changed.
  std::optional<Result<std::unique_ptr<PartialWork>>> take_work(std::function<void()> callback);

  /// Aggregates what remains of `work`, and caches its result. Throws.
  std::shared_ptr<const PartialResult> complete_work(const PartialWork& work,
                                                     const PartialPlan& plan,
                                                     duckdb::ClientContext& context) const;
  /// Call it with each result of `complete_work`. Throws.
  void merge_result(const PartialWork& work, const PartialResult& result,
                    const PartialPlan& merging_plan, duckdb::ClientContext& context);
  /// Each thread calls it once `take_work` has returned null. Throws.
  void cache_merged_results(const PartialPlan& merging_plan, duckdb::ClientContext& context);

 private:
  using Locations = std::vector<RowGroupLocation>;
  using Constants = std::vector<std::optional<Value>>;

  static Task<> run_scan(std::shared_ptr<PartialScan> scan);
  static Task<> run_work(std::shared_ptr<PartialScan> scan, std::unique_ptr<PartialWork> work,
                         Task<Status> preparation);
  Task<Status> start_all_work();
  Task<Status> start_cached_results();
  /// `locations` are of one manifest.
  std::unique_ptr<PartialWork> make_work(std::span<const RowGroupLocation> locations);
  Task<Status> start_small_read(Locations locations);
  Task<Status> start_block(Locations locations);
  /// Waits until fewer than `max_count` works are running or ready, and counts another.
  Task<Status> reserve_work(std::size_t max_count);
  /// Calls `condition` with `mutex_` held. Fails once the scan is canceled or has failed.
  Task<Status> wait_until(std::function<bool()> condition);

  Task<Status> read_rows(PartialWork& work, Locations locations, RequestClass request_class);
  Task<Status> fetch_block(PartialWork& work, std::shared_ptr<ScanRegistration> registration);
  /// Removes the row groups that the owners aggregate from `work.fetched_indexes`. Returns false if
  /// an owner gave no usable answer.
  Task<bool> ask_owners(PartialWork& work);
  Constants list_constants(const Block& block) const;
  std::string make_cache_key(std::span<const RowGroupLocation> locations) const;
  /// `work` is null for the end of `start_all_work`.
  void finish_task(Status status, std::unique_ptr<PartialWork> work);

  TableScan scan_;
  /// `scan_` may read further columns after these.
  const std::vector<ColumnId> columns_;
  const Executor pool_;
  const std::string encoded_plan_;
  const std::string plan_digest_;
  /// Cleared once an owner declines.
  std::atomic<bool> asks_owners_;
  /// Nothing if decoded columns are not to be cached: they would displace the results.
  const std::optional<std::uint64_t> table_row_count_;
  std::atomic<bool> is_canceled_ = false;
  /// Only `start_all_work` uses these two.
  RowGroupQueue queue_;
  std::shared_ptr<ScanRegistration> registration_;
  ProgressSignal changes_;
  MergedResults merged_results_;
  /// The work from `make_work` whose result `merged_results_` lacks.
  std::atomic<std::size_t> unmerged_count_ = 0;

  std::mutex mutex_;
  Status status_;
  /// `start_all_work`, and the work that is being prepared.
  std::size_t running_count_ = 1;
  /// The work that holds or awaits column chunks, and has not been taken.
  std::size_t fetch_count_ = 0;
  std::deque<std::unique_ptr<PartialWork>> ready_work_;
  std::vector<std::function<void()>> callbacks_;
};

/// Whether the owners should aggregate `column_count` columns of `table`. Otherwise this server
/// can keep them decoded, which saves more than the transfer costs.
bool prefers_owners(ObjectCache& cache, const TableVersion& table, std::size_t column_count);

}  // namespace fenceline
