#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

namespace fenceline {

/// Selects the reads for which residency would save a store request. The demand-filled cache serves
/// a read that repeats a recent one, so that does not count, unless the distinct reads cover so
/// much of the partition that caching them on demand takes about as much space. See
/// journal/request-ranking.md. Deterministic; not thread-safe.
class RepeatedReadFilter {
 public:
  /// At this many distinct reads, the filter forgets those that were not repeated since it last
  /// did.
  static constexpr std::size_t kMaxReadCount = 28'000;

  /// Records a read, and returns whether it counts. `partition_hash` identifies a partition and a
  /// set of its columns, `key_hash` the selected rows, and `partition_bytes` is of all its blocks.
  bool record_read(std::uint64_t partition_hash, std::uint64_t key_hash,
                   std::uint64_t partition_bytes);

 private:
  void start_generation();

  /// By a combination of both hashes: the reads in this generation, up to 2.
  absl::flat_hash_map<std::uint64_t, std::uint8_t> read_counts_;
  /// By `partition_hash`: the distinct reads in this generation.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> distinct_counts_;
};

}  // namespace fenceline
