#include "catalog/repeated_read_filter.h"

#include <utility>

namespace fenceline {
namespace {

/// Repetitions count if a partition has one distinct read for this many bytes: about four row
/// groups.
constexpr std::uint64_t kBytesPerDistinctRead = 112'000;
constexpr std::uint8_t kRepeatedCount = 2;

}  // namespace

bool RepeatedReadFilter::record_read(std::uint64_t partition_hash, std::uint64_t key_hash,
                                     std::uint64_t partition_bytes) {
  if (read_counts_.size() == kMaxReadCount) start_generation();
  const auto [entry, is_new] =
      read_counts_.try_emplace(partition_hash * 0x9e3779b97f4a7c15 + key_hash);
  std::uint64_t& distinct_count = distinct_counts_[partition_hash];
  if (entry->second == 0) ++distinct_count;
  if (entry->second < kRepeatedCount) ++entry->second;
  return is_new || distinct_count * kBytesPerDistinctRead >= partition_bytes;
}

void RepeatedReadFilter::start_generation() {
  distinct_counts_.clear();
  for (const auto& [hash, count] : std::exchange(read_counts_, {})) {
    if (count == kRepeatedCount && read_counts_.size() < kMaxReadCount / 2) read_counts_[hash] = 0;
  }
}

}  // namespace fenceline
