#include "cache/shared_reads.h"

#include "common/assertion.h"
#include "common/exceptions.h"
#include "object_store/admitting_transport.h"

namespace fenceline {

Task<Result<SharedBytes>> SharedReads::join_read(Extent extent, ReadContext context,
                                                 StartRead start_read) {
  const Executor executor = co_await asio::this_coro::executor;
  const Deadline deadline = extend_for_quota(context);
  for (TimePoint start_time = Clock::now(); start_time < deadline && !context.is_abandoned();
       start_time = Clock::now()) {
    const ReadKey key{extent, is_background(context.request_class)};
    std::unique_lock lock(mutex_);
    const auto [entry, is_first] = reads_.try_emplace(key, context.user);
    const Read read = entry->second;
    lock.unlock();
    if (is_first) {
      ReadContext shared_context = context;
      shared_context.deadline = kNoDeadline;
      shared_context.account = read.account;
      spawn_task(executor, run_read(key, start_read(std::move(shared_context))));
    }
    std::optional<Result<SharedBytes>> bytes = co_await read.result.wait_until(deadline);
    ReadCosts costs = read.account->get_costs();
    if (!is_first) costs.store_request_count = 0;
    context.record_wait(bytes ? WaitReason::kQueue : source_, start_time, costs);
    if (!bytes) break;
    const bool is_refused = !*bytes && bytes->error().code == ErrorCode::kThrottled;
    if (!is_refused || read.user == context.user || context.spare_attempt_count == 0)
      co_return *std::move(bytes);
    --context.spare_attempt_count;
  }
  co_return make_error(ErrorCode::kTimeout, "the deadline expired while reading {}",
                       format_object_key(extent.object));
}

Task<> SharedReads::run_read(ReadKey key, Task<Result<SharedBytes>> read) {
  Result<SharedBytes> bytes = co_await await_without_exceptions(std::move(read));
  FENCELINE_ASSERT(!bytes || key.first.size == 0 || bytes->size() == key.first.size);
  std::unique_lock lock(mutex_);
  const auto entry = reads_.extract(key);
  lock.unlock();
  FENCELINE_ASSERT(!entry.empty() && !entry.mapped().result.is_set());
  entry.mapped().result.set(std::move(bytes));
}

}  // namespace fenceline
