#include "cache/disk_index.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>

#include "common/assertion.h"

namespace fenceline {
namespace {

constexpr std::uint64_t kEntriesPerShard = 1024;
constexpr int kOffsetShift = 2;
constexpr int kSegmentShift = 26;
constexpr int kFingerprintShift = 40;

/// Takes a key or an entry.
std::uint64_t get_fingerprint(std::uint64_t value) { return value >> kFingerprintShift; }

std::uint64_t pack_entry(std::uint64_t key, DiskLocation location) {
  FENCELINE_ASSERT(location.segment_id < DiskLocation::kSegmentIdCount);
  FENCELINE_ASSERT(location.offset < DiskLocation::kOffsetLimit &&
                   location.offset % DiskLocation::kOffsetAlignment == 0);
  FENCELINE_ASSERT(location.use_count <= DiskLocation::kMaxUseCount);
  return get_fingerprint(key) << kFingerprintShift |
         std::uint64_t{location.segment_id} << kSegmentShift |
         location.offset / DiskLocation::kOffsetAlignment << kOffsetShift | location.use_count;
}

DiskLocation unpack_entry(std::uint64_t entry) {
  return {static_cast<std::uint32_t>(entry >> kSegmentShift) % DiskLocation::kSegmentIdCount,
          static_cast<std::uint32_t>(entry >> kOffsetShift) * DiskLocation::kOffsetAlignment %
              DiskLocation::kOffsetLimit,
          static_cast<std::uint8_t>(entry & DiskLocation::kMaxUseCount)};
}

/// Returns the entry of `key`, or an empty range at its insertion point.
auto find_range(auto& entries, std::uint64_t key) {
  return std::ranges::equal_range(entries, get_fingerprint(key), {}, get_fingerprint);
}

}  // namespace

DiskIndex::DiskIndex(std::uint64_t expected_count)
    : shards_(std::bit_ceil(expected_count / kEntriesPerShard)) {}

void DiskIndex::reserve_entries(std::uint64_t count) {
  const std::uint64_t mean_count = count / shards_.size();
  const auto deviation = static_cast<std::uint64_t>(std::sqrt(mean_count));
  for (Shard& shard : shards_) shard.entries.reserve(mean_count + 3 * deviation);
}

void DiskIndex::append_entry(std::uint64_t key, DiskLocation location) {
  shards_[get_shard_index(key)].entries.push_back(pack_entry(key, location));
}

void DiskIndex::sort_entries() {
  for (Shard& shard : shards_) {
    std::ranges::sort(shard.entries);
    const auto duplicates =
        std::ranges::unique(shard.entries | std::views::reverse, {}, get_fingerprint);
    shard.entries.erase(shard.entries.begin(), duplicates.begin().base());
  }
}

std::optional<DiskLocation> DiskIndex::find_entry(std::uint64_t key) const {
  const Shard& shard = shards_[get_shard_index(key)];
  const std::scoped_lock lock(shard.mutex);
  const auto range = find_range(shard.entries, key);
  if (range.empty()) return std::nullopt;
  return unpack_entry(range.front());
}

void DiskIndex::record_use(std::uint64_t key) {
  Shard& shard = shards_[get_shard_index(key)];
  const std::scoped_lock lock(shard.mutex);
  for (std::uint64_t& entry : find_range(shard.entries, key)) {
    if (unpack_entry(entry).use_count < DiskLocation::kMaxUseCount) ++entry;
  }
}

void DiskIndex::set_entry(std::uint64_t key, DiskLocation location) {
  Shard& shard = shards_[get_shard_index(key)];
  const std::scoped_lock lock(shard.mutex);
  std::vector<std::uint64_t>& entries = shard.entries;
  // Doubling would waste a third of the memory.
  if (entries.size() == entries.capacity()) entries.reserve(entries.size() * 17 / 16 + 8);
  const auto range = find_range(entries, key);
  if (range.empty()) {
    entries.insert(range.begin(), pack_entry(key, location));
  } else {
    range.front() = pack_entry(key, location);
  }
}

void DiskIndex::erase_entry(std::uint64_t key) {
  Shard& shard = shards_[get_shard_index(key)];
  const std::scoped_lock lock(shard.mutex);
  const auto range = find_range(shard.entries, key);
  shard.entries.erase(range.begin(), range.end());
}

void DiskIndex::erase_segment(std::uint32_t segment_id) {
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    std::erase_if(shard.entries, [=](std::uint64_t entry) {
      return unpack_entry(entry).segment_id == segment_id;
    });
  }
}

}  // namespace fenceline
