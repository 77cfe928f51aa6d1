#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <optional>

#include "common/object_reference.h"

namespace fenceline {

/// Keeps an object readable through the cache for as long as a copy exists.
using CachePin = std::shared_ptr<const StoredObject>;

/// The objects that a transaction has written, and that need not be in the store yet. Thread-safe.
class PinnedObjects {
 public:
  /// `object` must not be pinned already.
  [[nodiscard]] CachePin pin_object(StoredObject object);
  std::optional<SharedBytes> find_extent(const Extent& extent);

 private:
  std::mutex mutex_;
  absl::flat_hash_map<ObjectId, const StoredObject*> objects_;
};

}  // namespace fenceline
