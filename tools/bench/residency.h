#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "bench/query.h"
#include "common/result.h"

namespace fenceline::bench {

/// What the plan holds of the monthly tables.
struct PlanSize {
  /// These have a copy of all columns.
  std::uint32_t partition_count = 0;
  /// The size of the partitions with two such copies.
  std::uint64_t second_copy_bytes = 0;
};

/// What the pool held at one moment, according to the view `fenceline.cache`.
class Residency {
 public:
  /// Blocks.
  [[nodiscard]] static Result<Residency> fetch_residency(const std::string& primary_dsn,
                                                         const Dataset& dataset);
  /// Each of `rows` has a table's and a partition's name, the partition's size, its planned copies
  /// of all columns, and whether the pool holds all columns, and those that totals read.
  Residency(const Dataset& dataset, std::string_view rows);

  /// Returns whether the pool held all rows that `query` reads. A partition that was added later
  /// counts like its table's newest one.
  bool is_resident(const Query& query) const;
  const PlanSize& get_plan_size() const { return plan_size_; }

 private:
  enum class HeldColumns : std::uint8_t { kNone, kTotals, kAll };

  const Dataset& dataset_;
  /// By table, and by partition up to the newest one. A dropped partition needs no read.
  std::vector<std::vector<HeldColumns>> held_columns_;
  PlanSize plan_size_;
};

}  // namespace fenceline::bench
