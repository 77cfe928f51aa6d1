#include "cache/shared_reads.h"

#include "common/assertion.h"
#include "common/exceptions.h"
#include "object_store/admitting_transport.h"

namespace fenceline {

Task<Result<SharedBytes>> SharedReads::join_read(Extent extent, RequestOptions options,
                                                 StartRead start_read) {
  const Executor executor = co_await asio::this_coro::executor;
  const ReadKey key{extent, is_background(options.request_class)};
  std::unique_lock lock(mutex_);
  const auto [entry, is_first] = reads_.try_emplace(key);
  const AsyncValue<Result<SharedBytes>> shared_result = entry->second;
  lock.unlock();
  if (is_first) spawn_task(executor, run_read(key, start_read()));
  std::optional<Result<SharedBytes>> bytes =
      co_await shared_result.wait_until(extend_for_quota(options));
  if (bytes) co_return *std::move(bytes);
  co_return make_error(ErrorCode::kTimeout, "the deadline expired while reading {}",
                       format_object_key(extent.object));
}

Task<> SharedReads::run_read(ReadKey key, Task<Result<SharedBytes>> read) {
  Result<SharedBytes> bytes = co_await await_without_exceptions(std::move(read));
  FENCELINE_ASSERT(!bytes || key.first.size == 0 || bytes->size() == key.first.size);
  std::unique_lock lock(mutex_);
  const auto entry = reads_.extract(key);
  lock.unlock();
  FENCELINE_ASSERT(!entry.empty() && !entry.mapped().is_set());
  entry.mapped().set(std::move(bytes));
}

}  // namespace fenceline
