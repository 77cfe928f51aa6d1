#include "cache/store_reads.h"

#include <algorithm>

#include "common/event.h"
#include "common/exceptions.h"
#include "common/time_slice.h"
#include "object_store/admitting_transport.h"

namespace fenceline {
namespace {

/// S3 transfers this much in about a third of the time to its first byte.
constexpr std::uint64_t kMaxBatchSize = 1 << 20;

}  // namespace

struct StoreReads::Batch {
  bool can_add(ByteRange added) const {
    return range.length + added.length <= kMaxBatchSize &&
           (added.offset == range.offset + range.length ||
            range.offset == added.offset + added.length);
  }

  ObjectId object;
  RequestClass request_class;
  /// One user's refusal must not fail the read of another.
  UserId user;
  ByteRange range;
  AsyncValue<Result<SharedBytes>> bytes;
};

Task<Result<SharedBytes>> StoreReads::read_range(ObjectId object, ByteRange range,
                                                 RequestOptions options, TableId table) {
  if (options.request_class != RequestClass::kFill) {
    const std::scoped_lock lock(mutex_);
    ++request_counts_[table];
  }
  if (options.account) options.account->count_store_request();
  return store_.read_range(format_object_key(object), range, options);
}

Task<Result<SharedBytes>> StoreReads::read_coalesced(ObjectId object, ByteRange range,
                                                     RequestOptions options, TableId table) {
  std::unique_lock lock(mutex_);
  auto open = std::ranges::find_if(open_batches_, [&](const std::shared_ptr<Batch>& batch) {
    return batch->object == object && batch->request_class == options.request_class &&
           batch->user == options.user && batch->can_add(range);
  });
  const bool is_first = open == open_batches_.end();
  if (is_first) {
    open = open_batches_.insert(open,
                                std::make_shared<Batch>(object, options.request_class, options.user,
                                                        ByteRange{range.offset, 0}));
  }
  const std::shared_ptr<Batch> batch = *open;
  batch->range = {std::min(batch->range.offset, range.offset), batch->range.length + range.length};
  lock.unlock();
  if (is_first) {
    // The statement starts its other reads, of which some may then wait for a time slice.
    co_await yield_executor();
    if (object.kind == ObjectKind::kBlock) co_await yield_time_slice();
    lock.lock();
    std::erase(open_batches_, batch);
    lock.unlock();
    Task<Result<SharedBytes>> read = read_range(object, batch->range, options, table);
    batch->bytes.set(co_await await_without_exceptions(std::move(read)));
  }
  std::optional<Result<SharedBytes>> bytes =
      co_await batch->bytes.wait_until(extend_for_quota(options));
  if (!bytes) {
    co_return make_error(ErrorCode::kTimeout, "the deadline expired while reading {}",
                         format_object_key(object));
  }
  if (!*bytes || range.length == batch->range.length) co_return *std::move(bytes);
  // A cached slice would keep the whole batch in memory.
  co_return SharedBytes(std::string(
      bytes->value().get_view().substr(range.offset - batch->range.offset, range.length)));
}

TableRequestCounts StoreReads::take_request_counts() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(request_counts_, {});
}

}  // namespace fenceline
