#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "common/object_reference.h"
#include "common/task.h"
#include "object_store/object_store.h"

namespace fenceline {

/// Identifies one decoded form of an extent. `variant` distinguishes the forms of one extent.
struct DecodedKey {
  Extent extent;
  std::uint64_t variant = 0;

  friend bool operator==(const DecodedKey&, const DecodedKey&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const DecodedKey& key) {
    return Hash::combine(std::move(hash), key.extent, key.variant);
  }
};

/// Keeps an object readable through the cache for as long as a copy exists.
using CachePin = std::shared_ptr<const void>;

/// The only way in which higher modules read immutable objects. Thread-safe.
///
/// `RequestOptions::request_class` also selects the admission policy: kMetadata is evicted last,
/// and kScan and kCollection do not displace the working set.
class ObjectCache {
 public:
  virtual ~ObjectCache() = default;

  /// Returns the verified bytes of `extent` from memory, disk, a peer or the store. Concurrent
  /// misses share one request. Errors: those of `ObjectReader`, and kCorruptData.
  virtual Task<Result<SharedBytes>> read_extent(Extent extent, RequestOptions options) = 0;

  /// Like `read_extent`, for extents of one object in increasing order. Adjacent misses share one
  /// store request.
  virtual Task<Result<std::vector<SharedBytes>>> read_extents(std::vector<Extent> extents,
                                                              RequestOptions options) = 0;

  /// Caches an object that arrived by other means. Ignores it if it fails verification.
  virtual void insert_object(const StoredObject& object) = 0;

  /// Serves every extent of `object`, which need not be in the store, until the pin is released.
  [[nodiscard]] virtual CachePin pin_object(StoredObject object) = 0;

  /// The decoded form that `insert_decoded` stored, or null. Never blocks.
  virtual std::shared_ptr<const void> find_decoded(const DecodedKey& key) = 0;

  /// Offers a decoded form, which may be refused or evicted at any time. The forms of table
  /// versions and partition map pages have a budget of their own.
  virtual void insert_decoded(const DecodedKey& key, std::shared_ptr<const void> value,
                              std::size_t memory_size, RequestClass request_class) = 0;
};

/// Returns the decoded form of `extent`, which `decode` computes on a miss.
/// `decode` maps SharedBytes to Result<T>; T has `get_memory_size()`.
template <typename T, typename Decode>
Task<Result<std::shared_ptr<const T>>> load_decoded(ObjectCache& cache, Extent extent,
                                                    RequestOptions options, Decode decode) {
  const DecodedKey key{extent};
  if (auto cached = cache.find_decoded(key)) {
    co_return std::static_pointer_cast<const T>(std::move(cached));
  }
  CO_ASSIGN_OR_RETURN(SharedBytes bytes, co_await cache.read_extent(extent, options));
  CO_ASSIGN_OR_RETURN(T decoded, decode(std::move(bytes)));
  auto value = std::make_shared<const T>(std::move(decoded));
  cache.insert_decoded(key, value, value->get_memory_size(), options.request_class);
  co_return value;
}

}  // namespace fenceline
