#pragma once

#include <optional>
#include <span>
#include <vector>

#include "catalog/table_version.h"

namespace fenceline {

/// Orders partitions by their bounds in a sort column, such as a date or a serial number.
///
/// Invariant: a value that precedes a partition, in the direction of the sort, strictly precedes
/// every row of it and of the partitions after it. So a LIMIT can stop there.
class PartitionOrder {
 public:
  /// Returns nothing if `column` lacks bounds or has NULLs, or if most partitions overlap in it.
  /// The result refers to `table`.
  static std::optional<PartitionOrder> sort_partitions(const TableVersion& table,
                                                       std::span<const std::size_t> partitions,
                                                       ColumnId column, bool is_descending);

  /// A descending sort reads them from the end.
  std::span<const std::size_t> get_partitions() const { return partitions_; }
  /// Whether `row`, of another partition, precedes the `unread_count` ones that are read last.
  bool precedes_unread(const ColumnVector& column, std::size_t row, std::size_t unread_count) const;

 private:
  std::vector<std::size_t> partitions_;
  /// Parallel to `partitions_`: the encoded maximum if `is_descending_`, and else the minimum.
  std::vector<std::string_view> bounds_;
  bool is_descending_ = false;
};

}  // namespace fenceline
