#pragma once

#include <map>
#include <mutex>

#include "common/memory_budget.h"
#include "sql/engine/partial/partial_aggregator.h"
#include "sql/engine/scan/row_group_queue.h"

namespace fenceline {

/// Merges the partial results of a scan's blocks, and caches them for each manifest and each
/// partition. A repeated report then takes one result for each partition, and after a row change
/// visits only the blocks of the changed manifests.
///
/// A cache key names the manifests, which determine the stored rows, and everything else that
/// determines their result. Thread-safe after `load_cached_results`.
class MergedResults {
 public:
  struct CachedResult {
    std::size_t get_memory_size() const { return result.get_memory_size(); }

    PartialResult result;
    std::size_t row_group_count = 0;
  };

  /// `scan` must outlive it, and has the constraints of `binding`.
  MergedResults(const TableScan& scan, const ScanBinding& binding, std::string_view plan_digest);

  /// Returns the cached results, and makes `queue`, which has not started, skip their rows.
  std::vector<std::shared_ptr<const CachedResult>> load_cached_results(RowGroupQueue& queue);

  /// Identifies the manifest of `location`.
  static RowId get_manifest_id(const RowGroupLocation& location);
  /// Takes the result of some row groups of one manifest. Throws.
  void add_result(RowId manifest_id, const PartialResult& result, std::size_t row_group_count,
                  const PartialPlan& merging_plan, duckdb::ClientContext& context);
  /// Call it once `add_result` has returned for every row group of the scan. Throws.
  void cache_results(const PartialPlan& merging_plan, duckdb::ClientContext& context);

 private:
  struct ManifestResult {
    Extent manifest;
    CachedResult value;
    /// The size of the result after its last merge.
    std::size_t merged_size = 0;
  };

  /// Returns the extent and the parameter of a partition's result in the memory cache.
  std::pair<Extent, std::string> make_partition_key(std::size_t partition_index) const;
  /// Counts `size` further bytes, or else discards all results. Requires `mutex_`.
  bool reserve_bytes(std::size_t size);

  const TableScan& scan_;
  const std::string digest_;
  std::mutex mutex_;
  /// Of all selected manifests of the partitions whose results are to be cached.
  std::map<RowId, ManifestResult> manifests_;
  std::size_t byte_count_ = 0;
  MemoryReservation memory_{"a scan"};
};

}  // namespace fenceline
