#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <vector>

#include "common/object_reference.h"
#include "object_store/object_store.h"

namespace fenceline {

/// The default TableId has the requests for metadata.
using TableRequestCounts = absl::flat_hash_map<TableId, double>;

/// Makes the store requests of the cache's misses, and counts those on demand. Its results are not
/// verified. Thread-safe.
class StoreReads {
 public:
  explicit StoreReads(ObjectReader& store) : store_(store) {}

  Task<Result<SharedBytes>> read_range(ObjectId object, ByteRange range, RequestOptions options,
                                       TableId table);
  /// Yields, and shares one request with the reads of adjacent ranges that start meanwhile.
  Task<Result<SharedBytes>> read_coalesced(ObjectId object, ByteRange range, RequestOptions options,
                                           TableId table);

  /// Returns the counts since the last call.
  TableRequestCounts take_request_counts();

 private:
  struct Batch;

  ObjectReader& store_;
  std::mutex mutex_;
  /// Those whose request has not started. Only their ranges change.
  std::vector<std::shared_ptr<Batch>> open_batches_;
  TableRequestCounts request_counts_;
};

}  // namespace fenceline
