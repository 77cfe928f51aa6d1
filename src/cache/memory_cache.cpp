#include "cache/memory_cache.h"

#include "common/assertion.h"

namespace fenceline {
namespace {

/// The memory that the table and the queues use for one entry.
constexpr std::size_t kEntryOverhead = 224;
constexpr std::uint8_t kMaxUseCount = 3;

}  // namespace

MemoryCache::MemoryCache(std::size_t capacity)
    : initial_shard_capacity_(capacity / kShardCount), shard_capacity_(initial_shard_capacity_) {
  for (Shard& shard : shards_) shard.capacity = initial_shard_capacity_;
}

void MemoryCache::set_capacity_share(double share) {
  const auto capacity =
      static_cast<std::size_t>(share * static_cast<double>(initial_shard_capacity_));
  if (shard_capacity_.exchange(capacity) == capacity) return;
  for (Shard& shard : shards_) {
    // Each eviction takes the lock anew, so that no lookup waits for all of them.
    for (bool is_reduced = false; !is_reduced;) {
      const std::scoped_lock lock(shard.mutex);
      if (shard.size > capacity) shard.evict_entry();
      shard.capacity = std::max(capacity, shard.size);
      is_reduced = shard.size <= capacity;
    }
  }
}

std::shared_ptr<const void> MemoryCache::find(const CacheKey& key) {
  Shard& shard = get_shard(key);
  const std::scoped_lock lock(shard.mutex);
  const auto entry = shard.entries.find(key);
  if (entry == shard.entries.end()) return nullptr;
  if (entry->second.use_count < kMaxUseCount) ++entry->second.use_count;
  return entry->second.value;
}

void MemoryCache::insert(const CacheKey& key, std::shared_ptr<const void> value, std::size_t size,
                         bool skips_probation) {
  FENCELINE_ASSERT(value != nullptr);
  size += kEntryOverhead;
  Shard& shard = get_shard(key);
  const std::scoped_lock lock(shard.mutex);
  if (size > shard.capacity) return;
  if (const auto existing = shard.entries.find(key); existing != shard.entries.end()) {
    Entry& entry = existing->second;
    if (size <= entry.size) return;
    shard.size += size - entry.size;
    if (entry.is_on_probation) shard.probation_size += size - entry.size;
    entry.value.swap(value);
    entry.size = size;
    while (shard.size > shard.capacity) shard.evict_entry();
    return shard.check_accounting();
  }
  if (shard.size + size > shard.capacity && !has_evicted()) has_evicted_ = true;
  while (shard.size + size > shard.capacity) shard.evict_entry();
  const bool is_on_probation = !skips_probation && !shard.ghosts.contains(absl::HashOf(key));
  shard.entries.emplace(key, Entry{std::move(value), size, 0, is_on_probation});
  shard.size += size;
  if (!is_on_probation) {
    shard.main_queue.push_back(key);
  } else {
    shard.probation_queue.push_back(key);
    shard.probation_size += size;
  }
  shard.check_accounting();
}

/// The entry stays in its queue without a value, until it is evicted, replaced or removed.
void MemoryCache::erase(const CacheKey& key) {
  Shard& shard = get_shard(key);
  std::shared_ptr<const void> value;
  const std::scoped_lock lock(shard.mutex);
  const auto existing = shard.entries.find(key);
  if (existing == shard.entries.end()) return;
  Entry& entry = existing->second;
  const std::size_t released_size = std::exchange(entry.size, kEntryOverhead) - kEntryOverhead;
  shard.size -= released_size;
  if (entry.is_on_probation) shard.probation_size -= released_size;
  entry.use_count = 0;
  entry.value.swap(value);
  if (++shard.erasure_count > shard.entries.size() / 2) shard.remove_erased_entries();
  shard.check_accounting();
}

void MemoryCache::Shard::check_accounting() const {
  FENCELINE_ASSERT(entries.size() == probation_queue.size() + main_queue.size());
  FENCELINE_ASSERT(probation_size <= size && size <= capacity);
  FENCELINE_ASSERT(probation_size >= probation_queue.size() * kEntryOverhead);
  FENCELINE_ASSERT(size - probation_size >= main_queue.size() * kEntryOverhead);
  FENCELINE_ASSERT(probation_queue.empty() == (probation_size == 0));
  FENCELINE_ASSERT(main_queue.empty() == (size == probation_size));
  FENCELINE_ASSERT(ghosts.size() == ghost_queue.size());
}

void MemoryCache::Shard::remove_erased_entries() {
  const auto remove_if_erased = [this](const CacheKey& key) {
    const Entry& entry = entries.at(key);
    if (entry.value) return false;
    size -= entry.size;
    if (entry.is_on_probation) probation_size -= entry.size;
    entries.erase(key);
    return true;
  };
  std::erase_if(probation_queue, remove_if_erased);
  std::erase_if(main_queue, remove_if_erased);
  erasure_count = 0;
}

/// Examines the oldest entry of one queue, and either evicts it or moves it to the main queue.
void MemoryCache::Shard::evict_entry() {
  const bool is_on_probation = probation_size > capacity / 10 || main_queue.empty();
  std::deque<CacheKey>& queue = is_on_probation ? probation_queue : main_queue;
  // A cached table version holds its map pages, and does not count them. Their eviction would free
  // no memory, so it is the last resort.
  const auto is_held_page = [this](const CacheKey& key) {
    return key.extent.object.kind == ObjectKind::kPartitionMapPage &&
           entries.at(key).value.use_count() > 1;
  };
  for (std::size_t count = queue.size(); count > 1 && is_held_page(queue.front()); --count) {
    queue.push_back(queue.front());
    queue.pop_front();
  }
  const CacheKey key = queue.front();
  queue.pop_front();
  Entry& entry = entries.at(key);
  FENCELINE_ASSERT(entry.is_on_probation == is_on_probation);
  if (is_on_probation) probation_size -= entry.size;
  entry.is_on_probation = false;
  if (entry.use_count > 0) {
    --entry.use_count;
    main_queue.push_back(key);
    return;
  }
  size -= entry.size;
  entries.erase(key);
  if (is_on_probation && ghosts.insert(absl::HashOf(key)).second) {
    ghost_queue.push_back(absl::HashOf(key));
  }
  for (; ghost_queue.size() > entries.size(); ghost_queue.pop_front()) {
    ghosts.erase(ghost_queue.front());
  }
}

std::size_t MemoryCache::get_size() const {
  std::size_t size = 0;
  for (const Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    size += shard.size;
  }
  return size;
}

}  // namespace fenceline
