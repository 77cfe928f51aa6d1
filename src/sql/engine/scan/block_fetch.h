#pragma once

#include <memory>
#include <span>
#include <vector>

#include "cache/chunk_reads.h"
#include "catalog/table_scan.h"
#include "common/memory_budget.h"

namespace fenceline {

/// Consecutive row groups of a large scan, usually those of one block. Their column chunks are
/// fetched together and stay compressed until a morsel decodes its share.
class BlockFetch {
 public:
  /// Takes what the memory cache has in decoded form, and reads nothing. `scan` must outlive it.
  BlockFetch(const TableScan& scan, std::vector<RowGroupLocation> locations);

  std::span<const RowGroupLocation> get_locations() const { return locations_; }
  /// If false, call `fetch_chunks` once.
  bool is_complete() const { return completion_.is_set(); }

  /// Reads from this server's tiers, the owners and the store. It asks the owners after `previous`,
  /// which may be null, has done so. Blocks on the disk.
  Task<> fetch_chunks(std::shared_ptr<BlockFetch> previous);

  /// Awaits the chunks, and returns the rows of `count` locations from `first` on, as
  /// `TableScan::read_row_groups` does. Caches the decoded columns only if the memory can hold
  /// them for a table of `table_row_count` rows. Thread-safe.
  Task<Result<std::vector<RowBatch>>> decode_row_groups(std::size_t first, std::size_t count,
                                                        std::uint64_t table_row_count) const;

  /// The two steps of `decode_row_groups`. The second returns all rows of one row group, and caches
  /// nothing without `table_row_count`.
  Task<Status> wait_for_chunks() const { return completion_.wait(); }
  Result<RowBatch> decode_row_group(std::size_t index,
                                    std::optional<std::uint64_t> table_row_count) const;

  /// For a caller that asks the owners itself, before `fetch_chunks`. There is one read for each
  /// location. A skipped row group is neither fetched nor decoded.
  std::span<const ChunkRead> get_reads() const { return reads_; }
  void choose_owners();
  void skip_row_group(std::size_t index) { reads_[index].result.emplace(); }

 private:
  Task<Status> read_chunks(std::shared_ptr<BlockFetch> previous);

  const TableScan& scan_;
  const std::vector<RowGroupLocation> locations_;
  /// Both have an element for each location. A cached batch has only the columns that its block
  /// stores, and its read has an empty result.
  std::vector<std::optional<RowBatch>> cached_batches_;
  std::vector<ChunkRead> reads_;
  MemoryReservation memory_{"a scan"};
  Event has_asked_owners_;
  AsyncValue<Status> completion_;
};

}  // namespace fenceline
