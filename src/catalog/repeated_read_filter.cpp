#include "catalog/repeated_read_filter.h"

namespace fenceline {
namespace {

/// Repetitions count if a partition has one distinct read for this many bytes: about four row
/// groups.
constexpr std::uint64_t kBytesPerDistinctRead = 112'000;

}  // namespace

bool RepeatedReadFilter::record_read(std::uint64_t partition_hash, std::uint64_t key_hash,
                                     std::uint64_t partition_bytes) {
  if (reads_.size() == kMaxReadCount) *this = {};
  const bool is_new = reads_.insert(partition_hash * 0x9e3779b97f4a7c15 + key_hash).second;
  const std::uint64_t distinct_count = distinct_counts_[partition_hash] += is_new ? 1 : 0;
  return is_new || distinct_count * kBytesPerDistinctRead >= partition_bytes;
}

}  // namespace fenceline
