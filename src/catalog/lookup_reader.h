#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "catalog/table_scan.h"
#include "common/memory_budget.h"

/// Reads the few rows that match a scan's constraints, on the caller's thread.
namespace fenceline {

/// The work of all table accesses of one execution, which is bounded, and their reserved memory.
struct LookupUsage {
  static constexpr std::size_t kMaxPartitionCount = 4096;
  static constexpr std::size_t kMaxReadSize = 64 << 20;
  static constexpr std::size_t kMaxRowCount = 32'768;

  /// Whether the execution is too large, and needs the general path. Once true, it stays true: a
  /// scan has then stopped early, and concurrent scans may still raise the row group limit.
  bool exceeds_limits() {
    has_exceeded_limits |=
        partition_count > kMaxPartitionCount || read_size > kMaxReadSize ||
        row_count > kMaxRowCount ||
        row_group_count > partition_count + key_range_count + kMaxExtraRowGroupCount;
    return has_exceeded_limits;
  }
  /// Errors: kOutOfMemory.
  [[nodiscard]] Status reserve_memory(std::size_t size) {
    return memory.resize(memory_size += size);
  }

  std::size_t partition_count = 0;
  std::size_t key_range_count = 0;
  std::size_t row_group_count = 0;
  /// In stored bytes.
  std::size_t read_size = 0;
  std::size_t row_count = 0;
  std::size_t memory_size = 0;
  bool has_exceeded_limits = false;
  MemoryReservation memory{"a lookup's rows"};
};

/// Rows of batches that have the same columns. No value is copied.
struct LookupRows {
  struct Row {
    std::uint32_t batch_index;
    /// The index in that batch's columns.
    std::uint32_t index;
  };

  std::vector<RowBatch> batches;
  std::vector<Row> rows;
};

/// The order of a lookup's rows. Its positions are those of the scan's columns. With neither
/// member, it is by partition and then by primary key.
struct LookupOrder {
  /// The leading key columns by which the partitions are merged.
  std::vector<std::size_t> merge_positions;
  /// The first sort column in which the matches can differ. Without `merge_positions`, the result
  /// is in no order and may exceed the limit, but each omitted row strictly follows all its rows in
  /// this column.
  std::optional<std::size_t> sort_position;
};

/// Appends to `result` the first `limit.count` rows of `scan` that satisfy its column constraints,
/// in `order`, which `limit` may reverse. Stops early once `usage` exceeds its limits. The caller's
/// executor has one thread.
EagerTask read_lookup_rows(TableScan& scan, MatchLimit limit, const LookupOrder& order,
                           LookupUsage& usage, LookupRows& result);

}  // namespace fenceline
