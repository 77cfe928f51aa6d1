#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <mutex>

#include "common/event.h"
#include "common/object_reference.h"
#include "object_store/object_store.h"

namespace fenceline {

/// Lets concurrent reads of one extent share one request. Thread-safe.
class SharedReads {
 public:
  using StartRead = std::function<Task<Result<SharedBytes>>()>;

  /// Calls `start_read` unless a read of `extent` is in progress. The read is a task of its own, so
  /// each caller's deadline ends only its own wait. Errors: those of the read; kTimeout.
  /// `extent.size` is that of the result, or 0 if that is unknown.
  Task<Result<SharedBytes>> join_read(Extent extent, RequestOptions options, StartRead start_read);

 private:
  /// The flag is set for scans. A lookup must not join their reads, which may wait long for quota.
  using ReadKey = std::pair<Extent, bool>;

  Task<> run_read(ReadKey key, Task<Result<SharedBytes>> read);

  std::mutex mutex_;
  absl::flat_hash_map<ReadKey, AsyncValue<Result<SharedBytes>>> reads_;
};

}  // namespace fenceline
