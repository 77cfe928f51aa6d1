#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "cache/disk_admission.h"
#include "cache/memory_cache.h"
#include "cache/placement.h"
#include "common/event.h"
#include "common/runtime.h"
#include "object_store/object_store.h"

namespace fenceline {

class CachePool;
class DiskTier;

/// When a lookup reads slices instead of whole extents. See journal/owner-evaluation.md.
enum class SliceReads : std::uint8_t {
  /// Once the memory cache is nearly full. Until then a whole decoded extent displaces nothing,
  /// and answers every later lookup in it.
  kAuto,
  kAlways,
  /// Saves a repeated evaluation if lookups visit most rows of a few row groups. Not the default,
  /// because it multiplies the CPU time of a lookup that misses the memory cache.
  kNever,
};

/// Computes a slice: the small part of an extent that `request` describes. Deterministic.
/// `request` may be any bytes.
using SliceFunction = Result<std::string> (*)(const Extent& extent, std::string_view bytes,
                                              std::string_view request);

/// Returns the extents of the row groups in `file`, or none if it is malformed.
using BlockDivision = std::vector<Extent> (*)(const ObjectId& block, std::string_view file);

struct CacheOptions {
  std::size_t memory_size = std::size_t{1} << 30;
  /// For table versions and partition map pages, in addition to `memory_size`.
  std::size_t catalog_memory_size = std::size_t{768} << 20;
  /// 0 for no disk tier.
  std::uint64_t disk_size = 0;
  std::filesystem::path directory;
  SliceReads slice_reads = SliceReads::kAuto;
  DiskAdmission disk_admission = DiskAdmission::kSecondMiss;
  /// If false, every extent has its default placement. That spreads the load most evenly, but a
  /// query over adjacent partitions sends about three times the messages. See the same journal.
  bool uses_placements = true;
  /// If set, a block has one owner, and a miss writes all its row groups to the disk tier. That
  /// more than halves the store requests of a pool that can hold all data; turn it on there. Off,
  /// because in a smaller pool it displaces popular row groups. See journal/warming.md.
  BlockDivision divide_block = nullptr;
};

/// Keeps an object readable through the cache for as long as a copy exists.
using CachePin = std::shared_ptr<const StoredObject>;

/// The only way in which higher modules read immutable objects. Thread-safe.
///
/// A read may outlive the task that started it: stop the callers' event loops before destroying
/// the cache.
class ObjectCache {
 public:
  /// `pool` may be null.
  ObjectCache(ObjectReader& store, CachePool* pool, const CacheOptions& options);
  ~ObjectCache();

  /// Returns the verified bytes of `extent` from memory, disk, its owner or the store. Concurrent
  /// misses share one request. Errors: kSerializationFailure, which tells the client to retry.
  Task<Result<SharedBytes>> read_extent(Extent extent, RequestOptions options) {
    return read_placed_extent(extent, get_default_placement(extent), options);
  }
  Task<Result<SharedBytes>> read_placed_extent(Extent extent, Placement placement,
                                               RequestOptions options);

  /// Like `read_extent`, but asks no peer and keeps the code of an error.
  Task<Result<SharedBytes>> read_locally(Extent extent, RequestOptions options);

  /// Whether a caller that needs a small part of an extent should use `read_slice`.
  bool prefers_slices() const { return prefers_slices_.load(std::memory_order_relaxed); }

  /// Whether the memory cache is too small to spend on values that are cheap to compute again.
  bool is_memory_scarce() const { return has_small_memory_ && prefers_slices(); }

  /// Returns nothing unless the slice is in memory.
  std::optional<SharedBytes> find_slice(const Extent& extent, std::string_view request);

  /// Has `request`, which is not empty, evaluated on the server that caches `extent`, and caches
  /// the result. Call `find_slice` first, and validate the result. Errors: as for `read_extent`.
  Task<Result<SharedBytes>> read_slice(SliceFunction evaluate, Extent extent, Placement placement,
                                       std::string request, RequestOptions options);

  /// Answers a peer's `read_slice`. Asks no peer and keeps the code of an error.
  Task<Result<SharedBytes>> read_slice_locally(SliceFunction evaluate, Extent extent,
                                               std::string request, RequestOptions options);

  /// Reads a whole object that is about to be replaced, without caching it.
  Task<Result<SharedBytes>> read_uncached(ObjectReference object, RequestOptions options);

  /// Returns `part` of `object` if all of that is in memory, as a block that was just written is.
  std::optional<SharedBytes> find_part(const ObjectReference& object, const Extent& part);

  /// Caches an object that arrived by other means. Ignores it if it fails verification.
  void insert_object(const StoredObject& object);

  /// Whether the other replicas ask this server for `extent`.
  bool is_owner(const Extent& extent) const {
    return is_owner(extent, get_default_placement(extent));
  }
  bool is_owner(const Extent& extent, Placement placement) const;

  /// Reads `extents`, which are in ascending order in one object, with one store request, and
  /// caches them even if that displaces others. Skips an extent that fails verification.
  Task<Status> prefetch_extents(std::span<const Extent> extents, RequestClass request_class);

  /// Whether a read of `extent` probably needs neither a peer nor the store.
  bool has_locally(const Extent& extent);
  /// Whether prefetching `size` bytes displaces nothing.
  bool has_unused_space(std::uint64_t size) const;
  /// Makes the disk tier forget the past reads of `extent`, so that it is evicted early.
  void demote_extent(const Extent& extent);

  /// Both cover the bytes of `extent` and its decoded form.
  bool has_in_memory(const Extent& extent);
  void erase_from_memory(const Extent& extent);

  /// Serves every extent of `object`, which need not be in the store, until the pin is released.
  [[nodiscard]] CachePin pin_object(StoredObject object);

  /// Returns the decoded form that `insert_decoded` stored, or null.
  template <typename T>
  std::shared_ptr<const T> find_decoded(const Extent& extent) {
    return std::static_pointer_cast<const T>(
        get_memory_tier(extent).find({extent, kDecodedVariant}));
  }

  /// T has `get_memory_size()`. Replaces a smaller decoded form of `extent`.
  template <typename T>
  std::shared_ptr<const T> insert_decoded(const Extent& extent, T value) {
    auto shared = std::make_shared<const T>(std::move(value));
    // An inline manifest, which has no ID, costs no read to decode again.
    const bool skips_probation =
        extent.object.kind <= ObjectKind::kManifest && extent.object.transaction != TransactionId();
    get_memory_tier(extent).insert({extent, kDecodedVariant}, shared, shared->get_memory_size(),
                                   skips_probation);
    // An insertion evicts only to make room, so it leaves a full cache full.
    if (!prefers_slices()) update_slice_preference();
    return shared;
  }

  /// Returns the decoded form of `extent`. `decode` maps its bytes to a Result<T>.
  template <typename T, typename Decode>
  Task<Result<std::shared_ptr<const T>>> load_decoded(Extent extent, RequestOptions options,
                                                      Decode decode) {
    if (auto cached = find_decoded<T>(extent)) co_return cached;
    CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await read_extent(extent, options));
    CO_ASSIGN_OR_RETURN(T decoded, decode(bytes.get_view()));
    co_return insert_decoded(extent, std::move(decoded));
  }

 private:
  static constexpr std::uint32_t kDecodedVariant = 1;

  /// Identifies the reads that may share one request.
  struct ReadKey {
    Extent extent;
    /// A peer's request must not join a read that waits for a peer: two servers that disagree on
    /// the owner would wait for each other.
    bool asks_owner = false;
    /// A lookup must not join a scan's read, which may wait long for quota.
    bool is_background = false;

    friend bool operator==(const ReadKey&, const ReadKey&) = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const ReadKey& key) {
      return Hash::combine(std::move(hash), key.extent);
    }
  };

  MemoryCache& get_memory_tier(const Extent& extent) {
    return extent.object.kind <= ObjectKind::kPartitionMapPage ? catalog_memory_ : memory_;
  }

  static CacheKey make_slice_key(const Extent& extent, std::string_view request);
  void update_slice_preference();
  std::optional<SharedBytes> find_cached_slice(const Extent& extent, std::string_view request);
  /// Caches the result.
  Result<SharedBytes> compute_slice(SliceFunction evaluate, const Extent& extent,
                                    const SharedBytes& bytes, std::string request);
  void insert_slice(const Extent& extent, std::string request, const SharedBytes& slice);
  /// Applies the options that override `placement`.
  Placement resolve_placement(const Extent& extent, Placement placement) const;
  /// Returns nothing if there is no pool, or if the disk tier has `extent`.
  std::optional<Placement> select_placement(const Extent& extent, Placement placement) const;
  std::optional<SharedBytes> find_in_memory(const Extent& extent);
  void insert_in_memory(const Extent& extent, const SharedBytes& bytes, bool skips_probation);
  /// Asks no peer without a `placement`.
  Task<Result<SharedBytes>> join_read(Extent extent, RequestOptions options,
                                      std::optional<Placement> placement);
  Task<> run_read(ReadKey key, std::optional<Placement> placement, RequestClass request_class);
  Task<Result<SharedBytes>> read_from_pool(Extent extent, Placement placement,
                                           RequestClass request_class);
  Task<Result<SharedBytes>> read_from_disk_or_store(Extent extent, RequestClass request_class);
  Task<Result<SharedBytes>> read_with_whole_block(Extent extent, RequestClass request_class);
  Task<Result<SharedBytes>> read_from_store(Extent extent, RequestClass request_class);

  ObjectReader& store_;
  CachePool* pool_;
  MemoryCache memory_;
  MemoryCache catalog_memory_;
  /// Null without a disk tier.
  std::unique_ptr<DiskTier> disk_;
  BlockDivision divide_block_;

  /// With SliceReads::kAuto, the size of `memory_` from which lookups read slices.
  std::optional<std::size_t> slice_threshold_;
  std::atomic<bool> prefers_slices_;
  bool uses_placements_;
  bool has_small_memory_;

  std::mutex mutex_;
  absl::flat_hash_map<ObjectId, const StoredObject*> pinned_;
  absl::flat_hash_map<ReadKey, AsyncValue<Result<SharedBytes>>> reads_in_progress_;
};

}  // namespace fenceline
