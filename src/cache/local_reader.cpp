#include "cache/local_reader.h"

#include "cache/disk_tier.h"
#include "common/metrics.h"
#include "object_store/transfer_time.h"

namespace fenceline {
namespace {

/// Bounds how long a statement waits for a store that is down.
constexpr Duration kStoreTimeout = std::chrono::seconds(4);
/// Bytes that were corrupted in transit are read again.
constexpr int kMaxStoreAttempts = 2;
/// The store's threshold exceeds a wait for quota together with the p99 of a cold object.
constexpr Duration kDiskStallThreshold = std::chrono::milliseconds(100);
constexpr Duration kStoreStallThreshold = std::chrono::milliseconds(300);

StallDetector::Outcome classify_store_read(const Result<SharedBytes>& bytes) {
  using enum StallDetector::Outcome;
  if (bytes || bytes.error().code == ErrorCode::kNotFound) return kAnswered;
  return bytes.error().code == ErrorCode::kThrottled ? kRefused : kFailed;
}

}  // namespace

prometheus::Counter& get_cache_read_counter(const std::string& tier) {
  return get_counter("fenceline_cache_reads_total", "Extents read, by the tier that had them",
                     {{"tier", tier}});
}

LocalReader::LocalReader(ObjectReader& store, MemoryTier& memory, PinnedObjects& pinned_objects,
                         const CacheOptions& options)
    : store_(store),
      memory_(memory),
      pinned_objects_(pinned_objects),
      disk_stalls_(kDiskStallThreshold),
      store_stalls_(kStoreStallThreshold) {
  if (options.disk_size == 0) return;
  disk_ = std::make_unique<DiskTier>(options.directory, options.disk_size, options.disk_admission);
}

LocalReader::~LocalReader() = default;

std::optional<SharedBytes> LocalReader::find_extent(const Extent& extent) {
  std::optional<SharedBytes> bytes = find_in_memory(extent);
  if (bytes || !disk_) return bytes;
  bytes = disk_->find_in_page_cache(extent);
  if (bytes) record_disk_read(extent, *bytes);
  return bytes;
}

bool LocalReader::has_on_disk(const Extent& extent) const {
  return disk_ && disk_->contains(extent);
}

Task<Result<SharedBytes>> LocalReader::read_extent(Extent extent, ReadContext context,
                                                   TableId table) {
  if (std::optional<SharedBytes> bytes = find_extent(extent)) co_return *std::move(bytes);
  const SharedReads::StartRead start_read = [this, extent, table](ReadContext shared_context) {
    return read_from_disk_or_store(extent, std::move(shared_context), table);
  };
  co_return co_await reads_.join_read(extent, std::move(context), start_read);
}

Task<Result<SharedBytes>> LocalReader::read_uncached(Extent extent, ReadContext context) {
  if (std::optional<SharedBytes> bytes = find_in_memory(extent)) co_return *std::move(bytes);
  co_return co_await read_from_store(extent, std::move(context), {});
}

std::optional<SharedBytes> LocalReader::read_cached(const Extent& extent) {
  static auto& read_count = get_cache_read_counter("disk");
  std::optional<SharedBytes> bytes = find_in_memory(extent);
  if (bytes || !disk_) return bytes;
  bytes = disk_->read_blocking(extent);
  if (bytes) read_count.Increment();
  return bytes;
}

Task<Result<SharedBytes>> LocalReader::read_unverified_range(ObjectId object, ByteRange range,
                                                             ReadContext context, TableId table) {
  static auto& read_count = get_cache_read_counter("store");
  read_count.Increment();
  const TimePoint start_time = Clock::now();
  context.deadline = start_time + kStoreTimeout + get_max_transfer_time(range.length);
  Result<SharedBytes> bytes = co_await store_.read_range(object, range, context, table);
  context.record_wait(WaitReason::kStore, start_time);
  co_return bytes;
}

Task<std::optional<SharedBytes>> LocalReader::read_derived(PieceId id) {
  static auto& read_count = get_cache_read_counter("disk");
  if (!disk_) co_return std::nullopt;
  std::optional<SharedBytes> bytes = co_await disk_->read_derived(id);
  if (bytes) read_count.Increment();
  co_return bytes;
}

Task<std::optional<SharedBytes>> LocalReader::read_piece(const StoredPiece& piece,
                                                         ByteRange range) {
  return time_disk_read(disk_->read_piece(piece, range));
}

bool LocalReader::is_stalled() const {
  const TimePoint now = Clock::now();
  const std::scoped_lock lock(stall_mutex_);
  return disk_stalls_.is_stalled(now) || store_stalls_.is_stalled(now);
}

TimePoint LocalReader::record_read_start(StallDetector& detector) {
  const TimePoint now = Clock::now();
  const std::scoped_lock lock(stall_mutex_);
  detector.record_start(now);
  return now;
}

void LocalReader::record_read_end(StallDetector& detector, TimePoint start_time,
                                  StallDetector::Outcome outcome) {
  const std::scoped_lock lock(stall_mutex_);
  detector.record_end(start_time, Clock::now(), outcome);
}

Task<std::optional<SharedBytes>> LocalReader::time_disk_read(
    Task<std::optional<SharedBytes>> read) {
  const TimePoint start_time = record_read_start(disk_stalls_);
  std::optional<SharedBytes> bytes = co_await std::move(read);
  record_read_end(disk_stalls_, start_time,
                  bytes ? StallDetector::Outcome::kAnswered : StallDetector::Outcome::kRefused);
  co_return bytes;
}

std::optional<SharedBytes> LocalReader::find_in_memory(const Extent& extent) {
  static auto& read_count = get_cache_read_counter("memory");
  std::optional<SharedBytes> bytes = memory_.find_bytes(extent);
  if (!bytes) return pinned_objects_.find_extent(extent);
  read_count.Increment();
  return bytes;
}

void LocalReader::record_disk_read(const Extent& extent, const SharedBytes& bytes) {
  static auto& read_count = get_cache_read_counter("disk");
  read_count.Increment();
  // In memory, a row group would displace about 20 slices to save one read of the disk tier.
  if (!memory_.prefers_slices() || get_cache_policy(extent.object.kind).is_metadata)
    memory_.insert_bytes(extent, bytes, false);
}

Task<Result<SharedBytes>> LocalReader::read_from_disk_or_store(Extent extent, ReadContext context,
                                                               TableId table) {
  // Another read of the extent may have ended between the caller's miss and this read's start.
  std::optional<SharedBytes> bytes = find_in_memory(extent);
  if (bytes) co_return *std::move(bytes);
  const TimePoint start_time = Clock::now();
  if (disk_) bytes = co_await time_disk_read(disk_->read(extent));
  if (bytes) {
    context.record_wait(WaitReason::kDisk, start_time);
    record_disk_read(extent, *bytes);
    co_return *std::move(bytes);
  }
  if (staged_source_) bytes = co_await staged_source_(extent, context);
  if (!bytes) {
    CO_ASSIGN_OR_RETURN(bytes, co_await read_from_store(extent, context, table));
  }
  if (disk_) disk_->start_write(extent, *bytes);
  memory_.insert_bytes(extent, *bytes, false);
  co_return *std::move(bytes);
}

Task<Result<SharedBytes>> LocalReader::read_from_store(Extent extent, ReadContext context,
                                                       TableId table) {
  static auto& read_count = get_cache_read_counter("store");
  context.deadline = make_transfer_deadline(kStoreTimeout, extent.size);
  const ByteRange range{extent.offset, extent.size};
  for (int attempt = 1;; ++attempt) {
    read_count.Increment();
    // A background read may wait long for quota.
    const bool is_timed = !is_background(context.request_class);
    const TimePoint start_time = is_timed ? record_read_start(store_stalls_) : Clock::now();
    Result<SharedBytes> result =
        co_await store_.read_coalesced(extent.object, range, context, table);
    context.record_wait(WaitReason::kStore, start_time);
    if (is_timed) record_read_end(store_stalls_, start_time, classify_store_read(result));
    CO_ASSIGN_OR_RETURN(SharedBytes bytes, std::move(result));
    const Status status = verify_extent(extent, bytes.get_view());
    if (status) co_return bytes;
    if (attempt == kMaxStoreAttempts) co_return std::unexpected(status.error());
  }
}

}  // namespace fenceline
