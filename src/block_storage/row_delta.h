#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "block_storage/parquet_codec.h"
#include "block_storage/sorted_rows.h"

namespace fenceline {

/// The changes to a range of one partition's rows. It refers to its caller's data.
struct RowDelta {
  bool is_empty() const { return inserted.empty() && deleted.empty(); }

  /// Removes and returns the changes that precede the stored row with `key` and `ordinal`.
  RowDelta take_before(std::string_view key, std::uint64_t ordinal);
  /// Includes everything up to the end of `later`, which was taken from the same delta.
  void extend(const RowDelta& later);

  /// Appends to `columns` the rows of `stored` that are not deleted. `first_row` is the ordinal of
  /// its first row in the partition.
  void append_surviving_rows(std::vector<ColumnVector>& columns,
                             std::span<const ColumnVector> stored, std::uint64_t first_row) const;
  void append_inserted_rows(std::vector<ColumnVector>& columns) const;

  const SortedRows* new_rows = nullptr;
  /// Row numbers in `new_rows`, in key order.
  RowList inserted;
  /// Sorted ordinals in the partition.
  std::span<const std::uint64_t> deleted;
};

}  // namespace fenceline
