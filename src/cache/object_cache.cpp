#include "cache/object_cache.h"

#include <boost/asio/post.hpp>

#include "cache/cache_pool.h"
#include "cache/disk_cache.h"
#include "common/concurrency.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// Bounds how long a statement waits for a store that is down.
constexpr Duration kStoreTimeout = 4s;
constexpr std::size_t kMaxQueuedWriteSize = 64 << 20;

prometheus::Counter& get_read_counter(const std::string& tier) {
  return get_counter("fenceline_cache_reads_total", "Extents read, by the tier that had them",
                     {{"tier", tier}});
}

Result<SharedBytes> make_retryable(Result<SharedBytes> result) {
  if (result) return result;
  return make_error(ErrorCode::kSerializationFailure, "{}; retry the statement",
                    result.error().message);
}

}  // namespace

ObjectCache::ObjectCache(ObjectReader& store, CachePool* pool, const CacheOptions& options)
    : store_(store),
      pool_(pool),
      memory_(options.memory_size),
      catalog_memory_(options.catalog_memory_size) {
  if (options.disk_size > 0)
    disk_ = std::make_unique<DiskCache>(options.directory, options.disk_size);
}

ObjectCache::~ObjectCache() = default;

std::optional<SharedBytes> ObjectCache::find_in_memory(const Extent& extent) {
  static auto& read_count = get_read_counter("memory");
  if (const auto cached = get_memory_tier(extent).find({extent})) {
    read_count.Increment();
    return *static_cast<const SharedBytes*>(cached.get());
  }
  const std::scoped_lock lock(mutex_);
  const auto pinned = pinned_.find(extent.object);
  if (pinned == pinned_.end()) return std::nullopt;
  return pinned->second->bytes.slice(extent.offset, extent.size);
}

void ObjectCache::insert_in_memory(const Extent& extent, const SharedBytes& bytes,
                                   bool skips_probation) {
  get_memory_tier(extent).insert({extent}, std::make_shared<const SharedBytes>(bytes), bytes.size(),
                                 skips_probation);
}

void ObjectCache::insert_object(const StoredObject& object) {
  const Extent extent = object.reference.get_extent();
  if (verify_extent(extent, object.bytes.get_view())) insert_in_memory(extent, object.bytes, true);
}

CachePin ObjectCache::pin_object(StoredObject object) {
  CachePin pin(new StoredObject(std::move(object)), [this](const StoredObject* pinned) {
    const std::unique_ptr<const StoredObject> owner(pinned);
    const std::scoped_lock lock(mutex_);
    pinned_.erase(pinned->reference.id);
  });
  const std::scoped_lock lock(mutex_);
  pinned_.emplace(pin->reference.id, pin.get());
  return pin;
}

Task<Result<SharedBytes>> ObjectCache::read_extent(Extent extent, RequestOptions options) {
  if (std::optional<SharedBytes> bytes = find_in_memory(extent)) co_return *std::move(bytes);
  if (pool_ != nullptr && !(disk_ && disk_->contains(extent))) {
    static auto& read_count = get_read_counter("peer");
    std::optional<Result<SharedBytes>> reply = co_await pool_->read_from_owner(extent, options);
    if (reply) {
      read_count.Increment();
      co_return make_retryable(*std::move(reply));
    }
  }
  co_return make_retryable(co_await read_locally(extent, options));
}

Task<Result<SharedBytes>> ObjectCache::read_locally(Extent extent, RequestOptions options) {
  if (std::optional<SharedBytes> bytes = find_in_memory(extent)) co_return *std::move(bytes);
  std::unique_lock lock(mutex_);
  const auto [entry, is_first] = reads_in_progress_.try_emplace(extent);
  const AsyncValue<Result<SharedBytes>> shared_result = entry->second;
  lock.unlock();
  if (!is_first) co_return co_await shared_result.wait();

  const Result<SharedBytes> bytes = co_await read_from_disk_or_store(extent, options);
  if (bytes) insert_in_memory(extent, *bytes, false);
  shared_result.set(bytes);
  lock.lock();
  reads_in_progress_.erase(extent);
  lock.unlock();
  co_return bytes;
}

Task<Result<SharedBytes>> ObjectCache::read_uncached(ObjectReference object,
                                                     RequestOptions options) {
  const Extent extent = object.get_extent();
  if (std::optional<SharedBytes> bytes = find_in_memory(extent)) co_return *std::move(bytes);
  co_return make_retryable(co_await read_from_store(extent, options));
}

Task<Result<SharedBytes>> ObjectCache::read_from_disk_or_store(Extent extent,
                                                               RequestOptions options) {
  if (disk_ && disk_->contains(extent)) {
    static auto& read_count = get_read_counter("disk");
    const auto read_disk = [&] { return disk_->read(extent); };
    std::optional<SharedBytes> bytes = co_await run_on(disk_loop_.get_executor(), read_disk);
    if (bytes) {
      read_count.Increment();
      co_return *std::move(bytes);
    }
  }
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await read_from_store(extent, options));
  if (disk_ && queued_write_size_ < kMaxQueuedWriteSize) {
    queued_write_size_ += bytes.size();
    asio::post(disk_loop_.get_executor(), [this, extent, bytes] {
      disk_->write(extent, bytes.get_view());
      queued_write_size_ -= bytes.size();
    });
  }
  co_return bytes;
}

Task<Result<SharedBytes>> ObjectCache::read_from_store(Extent extent, RequestOptions options) {
  static auto& read_count = get_read_counter("store");
  read_count.Increment();
  // Other statements may share this read, so one statement's deadline does not apply to it.
  options.deadline = make_deadline(kStoreTimeout);
  const ByteRange range{extent.offset, extent.size};
  CO_ASSIGN_OR_RETURN(SharedBytes bytes,
                      co_await store_.read_range(format_object_key(extent.object), range, options));
  CO_RETURN_IF_ERROR(verify_extent(extent, bytes.get_view()));
  co_return bytes;
}

}  // namespace fenceline
