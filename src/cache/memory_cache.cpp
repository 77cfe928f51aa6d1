#include "cache/memory_cache.h"

namespace fenceline {
namespace {

/// The memory that the table and the queues use for one entry.
constexpr std::size_t kEntryOverhead = 224;
constexpr std::uint8_t kMaxUseCount = 3;

}  // namespace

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
  size += kEntryOverhead;
  if (size > shard_capacity_) return;
  Shard& shard = get_shard(key);
  const std::scoped_lock lock(shard.mutex);
  if (shard.entries.contains(key)) return;
  while (shard.size + size > shard_capacity_) shard.evict_entry(shard_capacity_);
  shard.entries.emplace(key, Entry{std::move(value), size});
  shard.size += size;
  if (skips_probation || shard.ghosts.contains(absl::HashOf(key))) {
    shard.main_queue.push_back(key);
  } else {
    shard.probation_queue.push_back(key);
    shard.probation_size += size;
  }
}

/// Examines the oldest entry of one queue, and either evicts it or moves it to the main queue.
void MemoryCache::Shard::evict_entry(std::size_t capacity) {
  const bool is_on_probation = probation_size > capacity / 10 || main_queue.empty();
  std::deque<CacheKey>& queue = is_on_probation ? probation_queue : main_queue;
  const CacheKey key = queue.front();
  queue.pop_front();
  Entry& entry = entries.at(key);
  if (is_on_probation) probation_size -= entry.size;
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
