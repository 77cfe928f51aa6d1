#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>

namespace fenceline {

/// Selects the reads for which residency would save a store request. The demand-filled cache serves
/// a read that repeats a recent one, so that does not count, unless the distinct reads cover so
/// much of the partition that caching them on demand takes about as much space. See
/// journal/request-ranking.md. Deterministic; not thread-safe.
class RepeatedReadFilter {
 public:
  /// The filter forgets all reads after this many distinct ones.
  static constexpr std::size_t kMaxReadCount = 28'000;

  /// Records a read, and returns whether it counts. `partition_hash` identifies a partition and a
  /// set of its columns, `key_hash` the selected rows, and `partition_bytes` is of all its blocks.
  bool record_read(std::uint64_t partition_hash, std::uint64_t key_hash,
                   std::uint64_t partition_bytes);

 private:
  /// Combinations of both hashes.
  absl::flat_hash_set<std::uint64_t> reads_;
  /// The number of `reads_` for each `partition_hash`.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> distinct_counts_;
};

}  // namespace fenceline
