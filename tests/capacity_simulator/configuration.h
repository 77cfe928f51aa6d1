#pragma once

#include <chrono>
#include <cstdint>

#include "residency/planner_types.h"

namespace fenceline::capacity_simulator {

using Seconds = std::chrono::duration<double>;

inline constexpr std::size_t kMonthCount = 120;
inline constexpr std::size_t kZoneCount = 3;

// Measured on partitions of 230 MB.
inline constexpr double kAccountMonthBytes = 554;
inline constexpr double kRowGroupBytes = 28'400;
inline constexpr double kBlockBytes = 4.7e6;
inline constexpr double kManifestBytesPerByte = 0.0019;
inline constexpr double kIndexPageBytes = 9'000;
inline constexpr ColumnId kTotalsColumn{1};
inline constexpr ColumnId kInvoiceColumn{2};
inline constexpr ColumnId kUnusedIndexColumn{3};

/// The defaults are the full size.
struct Configuration {
  double data_bytes = 250e12;
  std::size_t table_count = 9000;
  double index_bytes_per_byte = 0.0167;
  /// The resident size of all columns, and of those of the totals. With equal values, no partition
  /// is held in part.
  float packed_bytes_per_byte = 0.875F;
  float totals_bytes_per_byte = 0.163F;
  double query_rate = 18'000;
  /// The store requests per second that reports ask for.
  double scan_request_rate = 525;
  double request_limit = 3500;

  std::size_t replica_count = 40;
  /// The last ones of those, which are not running at first.
  std::size_t spare_replica_count = 0;
  double disk_bytes = 2e12;
  /// The part of a replica's memory that extends its demand-filled cache.
  double memory_bytes = 16e9;
  /// What reports leave of a disk's 1 GB/s.
  double disk_bytes_per_second = 0.75e9;

  /// Hides from the planner which reads repeat and which metadata is an index, as in release 4.
  bool ranks_by_reads = false;
  PlannerOptions planner;
  Duration plan_interval = std::chrono::seconds(30);
  std::uint64_t seed = 1;
};

}  // namespace fenceline::capacity_simulator
