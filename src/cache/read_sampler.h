#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>
#include <string>
#include <string_view>

#include "cache/column_mask.h"

namespace fenceline {

/// Estimated numbers of reads: by table, and then by the partition's lower bound and the columns.
using ReadCounts =
    absl::flat_hash_map<TableId, absl::flat_hash_map<std::pair<std::string, ColumnMask>, double>>;

/// Counts a random sample of the reads of partitions. The sampling rate halves after each
/// `kSamplesPerRate` samples, so that the cost and the size of the counts grow only with the
/// logarithm of the load. The estimates are unbiased. Thread-safe.
class ReadSampler {
 public:
  static constexpr std::size_t kSamplesPerRate = 1024;

  /// Returns the number of statements that the calling one represents, or 0 if it is not sampled.
  /// Takes no lock.
  std::uint64_t draw_sample() const;
  void add_sample(TableId table, std::string_view lower_bound, ColumnMask columns,
                  double read_count);

  /// Returns the counts since the last call, and raises the sampling rate if the load has fallen.
  ReadCounts take_counts();

 private:
  /// A power of two. One statement in this many is sampled.
  std::atomic<std::uint64_t> period_ = 1;
  std::mutex mutex_;
  ReadCounts counts_;
  std::size_t sample_count_ = 0;
};

}  // namespace fenceline
