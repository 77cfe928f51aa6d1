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
  using StartRead = std::function<Task<Result<SharedBytes>>(ReadContext)>;

  /// A caller whose deadline expires has probably waited for `source`.
  explicit SharedReads(WaitReason source) : source_(source) {}

  /// Calls `start_read` unless a read of `extent` is in progress. The read is a task of its own,
  /// for the first caller's user, so each caller's deadline ends only its own wait. `extent.size`
  /// is that of the result, or 0 if that is unknown. If the quota refuses the read of another user,
  /// a spare attempt repeats it. Errors: those of the read; kTimeout, at once if `context` is
  /// abandoned or has expired.
  Task<Result<SharedBytes>> join_read(Extent extent, ReadContext context, StartRead start_read);

 private:
  /// The flag is set for scans. A lookup must not join their reads, which may wait long for quota.
  using ReadKey = std::pair<Extent, bool>;

  struct Read {
    UserId user;
    AsyncValue<Result<SharedBytes>> result;
    std::shared_ptr<ReadAccount> account = std::make_shared<ReadAccount>();
  };

  Task<> run_read(ReadKey key, Task<Result<SharedBytes>> read);

  const WaitReason source_;
  std::mutex mutex_;
  absl::flat_hash_map<ReadKey, Read> reads_;
};

}  // namespace fenceline
