#include "cache/disk_index.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

namespace fenceline {
namespace {

constexpr std::uint32_t kLastSegmentId = DiskLocation::kSegmentIdCount - 1;
constexpr std::uint32_t kLastOffset = DiskLocation::kOffsetLimit - DiskLocation::kOffsetAlignment;

/// The keys of different indexes have different fingerprints, and share four shards.
std::uint64_t make_key(std::uint64_t index) { return index << 56 | index % 4; }

RC_GTEST_PROP(DiskIndex, behaves_like_map, ()) {
  DiskIndex index(4096);
  std::map<std::uint64_t, DiskLocation> expected;
  std::uint32_t offset = 0;
  for (const std::uint8_t key_index : *rc::gen::arbitrary<std::vector<std::uint8_t>>()) {
    offset += DiskLocation::kOffsetAlignment;
    index.append_entry(make_key(key_index), expected[make_key(key_index)] = {0, offset});
  }
  index.sort_entries();

  using Step = std::pair<std::uint8_t, std::uint8_t>;
  for (const auto& [action, key_index] : *rc::gen::arbitrary<std::vector<Step>>()) {
    const std::uint64_t key = make_key(key_index % 16);
    const std::uint32_t segment_id = key_index < 128 ? 1 : kLastSegmentId;
    if (action < 80) {
      index.set_entry(key, expected[key] = {segment_id, kLastOffset, std::uint8_t(action % 4)});
    } else if (action < 200) {
      index.record_use(key);
      if (expected.contains(key) && expected[key].use_count < 3) ++expected[key].use_count;
    } else if (action < 240) {
      index.erase_entry(key);
      expected.erase(key);
    } else {
      index.erase_segment(segment_id);
      std::erase_if(expected,
                    [&](const auto& entry) { return entry.second.segment_id == segment_id; });
    }
  }
  for (std::uint64_t key_index = 0; key_index < 256; ++key_index) {
    const auto entry = expected.find(make_key(key_index));
    RC_ASSERT(index.find_entry(make_key(key_index)) ==
              (entry == expected.end() ? std::nullopt : std::optional(entry->second)));
  }
}

}  // namespace
}  // namespace fenceline
