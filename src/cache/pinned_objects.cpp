#include "cache/pinned_objects.h"

#include "common/assertion.h"

namespace fenceline {

CachePin PinnedObjects::pin_object(StoredObject object) {
  CachePin pin(new StoredObject(std::move(object)), [this](const StoredObject* pinned) {
    const std::unique_ptr<const StoredObject> owner(pinned);
    const std::scoped_lock lock(mutex_);
    const bool was_pinned = objects_.erase(pinned->reference.id) == 1;
    FENCELINE_ASSERT(was_pinned);
  });
  const std::scoped_lock lock(mutex_);
  const bool is_new = objects_.emplace(pin->reference.id, pin.get()).second;
  FENCELINE_ASSERT(is_new);
  return pin;
}

std::optional<SharedBytes> PinnedObjects::find_extent(const Extent& extent) {
  const std::scoped_lock lock(mutex_);
  const auto pinned = objects_.find(extent.object);
  if (pinned == objects_.end() || extent.offset + extent.size > pinned->second->bytes.size())
    return std::nullopt;
  return pinned->second->bytes.slice(extent.offset, extent.size);
}

}  // namespace fenceline
