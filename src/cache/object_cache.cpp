#include "cache/object_cache.h"

#include "cache/cache_pool.h"
#include "cache/disk_tier.h"
#include "common/checksum.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// Bounds how long a statement waits for a store that is down.
constexpr Duration kStoreTimeout = 4s;
/// Bytes that were corrupted in transit are read again.
constexpr int kMaxStoreAttempts = 2;

/// With less free memory than this, whole row groups would soon displace each other.
constexpr std::size_t kMinSpareMemorySize = 32 << 20;
constexpr std::size_t kMaxSmallMemorySize = 256 << 20;

/// Holds its request, because the cache key has only a hash of it.
struct CachedSlice {
  std::string request;
  SharedBytes bytes;
};

/// The two shared allocations of a cached slice, without its strings' contents.
constexpr std::size_t kSliceOverhead = sizeof(CachedSlice) + sizeof(std::string) + 32;

prometheus::Counter& get_slice_counter(const std::string& source) {
  return get_counter("fenceline_cache_slices_total", "Slices that lookups read, by their source",
                     {{"source", source}});
}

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
      catalog_memory_(options.catalog_memory_size),
      divide_block_(options.divide_block),
      prefers_slices_(options.slice_reads == SliceReads::kAlways),
      uses_placements_(options.uses_placements),
      has_small_memory_(options.memory_size <= kMaxSmallMemorySize) {
  if (options.slice_reads == SliceReads::kAuto) {
    const std::size_t spare_size = std::max(options.memory_size / 8, kMinSpareMemorySize);
    slice_threshold_ = options.memory_size - std::min(spare_size, options.memory_size);
    update_slice_preference();
  }
  if (options.disk_size > 0) {
    disk_ =
        std::make_unique<DiskTier>(options.directory, options.disk_size, options.disk_admission);
  }
}

ObjectCache::~ObjectCache() = default;

void ObjectCache::update_slice_preference() {
  if (slice_threshold_) prefers_slices_ = memory_.get_size() >= *slice_threshold_;
}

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

std::optional<SharedBytes> ObjectCache::find_part(const ObjectReference& object,
                                                  const Extent& part) {
  static auto& read_count = get_read_counter("memory");
  const auto cached = get_memory_tier(part).find({object.get_extent()});
  if (!cached || part.offset + part.size > object.size) return std::nullopt;
  read_count.Increment();
  return static_cast<const SharedBytes*>(cached.get())->slice(part.offset, part.size);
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

bool ObjectCache::is_owner(const Extent& extent, Placement placement) const {
  return pool_ == nullptr || pool_->is_owner(resolve_placement(extent, placement));
}

Task<Status> ObjectCache::prefetch_extents(std::span<const Extent> extents,
                                           RequestClass request_class) {
  static auto& prefetch_count =
      get_counter("fenceline_cache_prefetches_total", "Extents read ahead of their first lookup");
  const Extent& first = extents.front();
  const ByteRange range{first.offset, extents.back().offset + extents.back().size - first.offset};
  const RequestOptions options{request_class, make_deadline(kStoreTimeout)};
  CO_ASSIGN_OR_RETURN(const SharedBytes content,
                      co_await store_.read_range(format_object_key(first.object), range, options));
  for (const Extent& extent : extents) {
    // A slice of `content` would keep all of it in memory.
    const SharedBytes bytes(
        std::string(content.get_view().substr(extent.offset - first.offset, extent.size)));
    if (!verify_extent(extent, bytes.get_view())) continue;
    if (disk_) disk_->start_write(extent, bytes, true);
    if (!disk_ || !prefers_slices()) insert_in_memory(extent, bytes, !disk_);
    prefetch_count.Increment();
  }
  co_return Status();
}

bool ObjectCache::has_locally(const Extent& extent) {
  return (disk_ && disk_->contains(extent)) || has_in_memory(extent);
}

bool ObjectCache::has_unused_space(std::uint64_t size) const {
  if (disk_) return disk_->has_unused_space(size);
  return memory_.get_size() + size <= memory_.get_capacity() / 8 * 7;
}

void ObjectCache::demote_extent(const Extent& extent) {
  if (disk_) disk_->demote_entry(extent);
}

bool ObjectCache::has_in_memory(const Extent& extent) {
  MemoryCache& tier = get_memory_tier(extent);
  return tier.find({extent}) || tier.find({extent, kDecodedVariant});
}

void ObjectCache::erase_from_memory(const Extent& extent) {
  get_memory_tier(extent).erase({extent});
  get_memory_tier(extent).erase({extent, kDecodedVariant});
  if (&get_memory_tier(extent) == &memory_) update_slice_preference();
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

std::optional<Placement> ObjectCache::select_placement(const Extent& extent,
                                                       Placement placement) const {
  if (pool_ == nullptr || (disk_ && disk_->contains(extent))) return std::nullopt;
  return resolve_placement(extent, placement);
}

Placement ObjectCache::resolve_placement(const Extent& extent, Placement placement) const {
  if (divide_block_ != nullptr && extent.object.kind == ObjectKind::kBlock)
    return Placement{compute_checksum(format_object_key(extent.object)).value};
  return uses_placements_ ? placement : get_default_placement(extent);
}

Task<Result<SharedBytes>> ObjectCache::read_placed_extent(Extent extent, Placement placement,
                                                          RequestOptions options) {
  if (std::optional<SharedBytes> bytes = find_in_memory(extent)) co_return *std::move(bytes);
  co_return make_retryable(
      co_await join_read(extent, options, select_placement(extent, placement)));
}

Task<Result<SharedBytes>> ObjectCache::read_locally(Extent extent, RequestOptions options) {
  if (std::optional<SharedBytes> bytes = find_in_memory(extent)) co_return *std::move(bytes);
  co_return co_await join_read(extent, options, std::nullopt);
}

CacheKey ObjectCache::make_slice_key(const Extent& extent, std::string_view request) {
  return {extent, std::max(static_cast<std::uint32_t>(absl::HashOf(request)), kDecodedVariant + 1)};
}

std::optional<SharedBytes> ObjectCache::find_cached_slice(const Extent& extent,
                                                          std::string_view request) {
  const std::shared_ptr<const void> cached = memory_.find(make_slice_key(extent, request));
  const auto* slice = static_cast<const CachedSlice*>(cached.get());
  if (slice == nullptr || slice->request != request) return std::nullopt;
  return slice->bytes;
}

std::optional<SharedBytes> ObjectCache::find_slice(const Extent& extent, std::string_view request) {
  static auto& slice_count = get_slice_counter("memory");
  std::optional<SharedBytes> slice = find_cached_slice(extent, request);
  if (slice) slice_count.Increment();
  return slice;
}

void ObjectCache::insert_slice(const Extent& extent, std::string request,
                               const SharedBytes& slice) {
  const CacheKey key = make_slice_key(extent, request);
  const std::size_t size = kSliceOverhead + request.capacity() + slice.size();
  memory_.insert(key, std::make_shared<const CachedSlice>(std::move(request), slice), size, false);
}

Task<Result<SharedBytes>> ObjectCache::read_slice(SliceFunction evaluate, Extent extent,
                                                  Placement placement, std::string request,
                                                  RequestOptions options) {
  static auto& peer_count = get_slice_counter("peer");
  static auto& local_count = get_slice_counter("local");
  std::optional<SharedBytes> bytes = find_in_memory(extent);
  if (const auto selected = bytes ? std::nullopt : select_placement(extent, placement)) {
    std::optional<Result<SharedBytes>> slice =
        co_await pool_->read_from_owner(extent, *selected, options.request_class, request);
    if (slice) {
      peer_count.Increment();
      if (*slice) insert_slice(extent, std::move(request), **slice);
      co_return make_retryable(*std::move(slice));
    }
  }
  local_count.Increment();
  if (!bytes) {
    CO_ASSIGN_OR_RETURN(bytes, make_retryable(co_await join_read(extent, options, std::nullopt)));
  }
  co_return make_retryable(compute_slice(evaluate, extent, *bytes, std::move(request)));
}

/// The owner caches the slice too, because it sees the requests of every server.
Task<Result<SharedBytes>> ObjectCache::read_slice_locally(SliceFunction evaluate, Extent extent,
                                                          std::string request,
                                                          RequestOptions options) {
  if (std::optional<SharedBytes> cached = find_cached_slice(extent, request))
    co_return *std::move(cached);
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await read_locally(extent, options));
  co_return compute_slice(evaluate, extent, bytes, std::move(request));
}

Result<SharedBytes> ObjectCache::compute_slice(SliceFunction evaluate, const Extent& extent,
                                               const SharedBytes& bytes, std::string request) {
  static auto& evaluation_count =
      get_counter("fenceline_cache_slice_evaluations_total", "Slices computed from an extent");
  ASSIGN_OR_RETURN(std::string result, evaluate(extent, bytes.get_view(), request));
  evaluation_count.Increment();
  const SharedBytes slice(std::move(result));
  insert_slice(extent, std::move(request), slice);
  return slice;
}

Task<Result<SharedBytes>> ObjectCache::read_uncached(ObjectReference object,
                                                     RequestOptions options) {
  const Extent extent = object.get_extent();
  if (std::optional<SharedBytes> bytes = find_in_memory(extent)) co_return *std::move(bytes);
  co_return make_retryable(co_await read_from_store(extent, options.request_class));
}

/// The read is a task of its own, so that each waiter's deadline ends only its own wait.
Task<Result<SharedBytes>> ObjectCache::join_read(Extent extent, RequestOptions options,
                                                 std::optional<Placement> placement) {
  const Executor executor = co_await asio::this_coro::executor;
  const ReadKey key{extent, placement.has_value(), options.request_class >= RequestClass::kScan};
  std::unique_lock lock(mutex_);
  const auto [entry, is_first] = reads_in_progress_.try_emplace(key);
  const AsyncValue<Result<SharedBytes>> shared_result = entry->second;
  lock.unlock();
  if (is_first) spawn_task(executor, run_read(key, placement, options.request_class));
  std::optional<Result<SharedBytes>> bytes = co_await shared_result.wait_until(options.deadline);
  if (bytes) co_return *std::move(bytes);
  co_return make_error(ErrorCode::kTimeout, "the deadline expired while reading {}",
                       format_object_key(extent.object));
}

Task<> ObjectCache::run_read(ReadKey key, std::optional<Placement> placement,
                             RequestClass request_class) {
  Task<Result<SharedBytes>> read = placement ? read_from_pool(key.extent, *placement, request_class)
                                             : read_from_disk_or_store(key.extent, request_class);
  Result<SharedBytes> bytes = co_await std::move(read);
  std::unique_lock lock(mutex_);
  const auto entry = reads_in_progress_.extract(key);
  lock.unlock();
  entry.mapped().set(std::move(bytes));
}

/// Keeps no copy of an owner's bytes: the caller caches what it decodes from them.
Task<Result<SharedBytes>> ObjectCache::read_from_pool(Extent extent, Placement placement,
                                                      RequestClass request_class) {
  static auto& read_count = get_read_counter("peer");
  std::optional<Result<SharedBytes>> reply =
      co_await pool_->read_from_owner(extent, placement, request_class);
  if (reply) {
    read_count.Increment();
    co_return *std::move(reply);
  }
  const RequestOptions options{request_class};
  co_return co_await read_locally(extent, options);
}

Task<Result<SharedBytes>> ObjectCache::read_from_disk_or_store(Extent extent,
                                                               RequestClass request_class) {
  // Another read of the extent may have ended between the caller's miss and this read's start.
  std::optional<SharedBytes> bytes = find_in_memory(extent);
  if (bytes) co_return *std::move(bytes);
  if (disk_) bytes = co_await disk_->read(extent);
  if (bytes) {
    static auto& read_count = get_read_counter("disk");
    read_count.Increment();
    // In memory, a row group would displace about 20 slices to save one read of the disk tier.
    if (prefers_slices() && extent.object.kind == ObjectKind::kBlock) co_return *std::move(bytes);
  } else if (disk_ && divide_block_ != nullptr && extent.object.kind == ObjectKind::kBlock) {
    CO_ASSIGN_OR_RETURN(bytes, co_await read_with_whole_block(extent, request_class));
  } else {
    CO_ASSIGN_OR_RETURN(bytes, co_await read_from_store(extent, request_class));
    if (disk_) disk_->start_write(extent, *bytes);
  }
  insert_in_memory(extent, *bytes, false);
  co_return *std::move(bytes);
}

/// A row group that was corrupted in transit gets a checksum that no reader asks for.
Task<Result<SharedBytes>> ObjectCache::read_with_whole_block(Extent extent,
                                                             RequestClass request_class) {
  static auto& read_count = get_read_counter("store");
  read_count.Increment();
  const RequestOptions options{request_class, make_deadline(kStoreTimeout)};
  CO_ASSIGN_OR_RETURN(const ObjectContent file,
                      co_await store_.read_object(format_object_key(extent.object), options));
  std::optional<SharedBytes> requested;
  for (const Extent& group : divide_block_(extent.object, file.bytes.get_view())) {
    const SharedBytes bytes(std::string(file.bytes.get_view().substr(group.offset, group.size)));
    if (!disk_->contains(group)) disk_->start_write(group, bytes);
    if (group == extent) requested = bytes;
  }
  if (requested) co_return *std::move(requested);
  co_return co_await read_from_store(extent, request_class);
}

Task<Result<SharedBytes>> ObjectCache::read_from_store(Extent extent, RequestClass request_class) {
  static auto& read_count = get_read_counter("store");
  const RequestOptions options{request_class, make_deadline(kStoreTimeout)};
  const ByteRange range{extent.offset, extent.size};
  for (int attempt = 1;; ++attempt) {
    read_count.Increment();
    CO_ASSIGN_OR_RETURN(SharedBytes bytes, co_await store_.read_range(
                                               format_object_key(extent.object), range, options));
    const Status status = verify_extent(extent, bytes.get_view());
    if (status) co_return bytes;
    if (attempt == kMaxStoreAttempts) co_return std::unexpected(status.error());
  }
}

}  // namespace fenceline
