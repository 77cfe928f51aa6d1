#pragma once

#include "catalog/fragment.h"

/// Lets an owner merge the rows of a slice that an aggregation puts into one group. A merged row is
/// the first of those rows, with their sums, and their number as its weight. Rows of one group need
/// not be merged, because the asking server aggregates in any case. See journal/owner-totals.md.
namespace fenceline {

struct SliceTotals {
  /// In the order of their first rows.
  RowBatch rows;
  /// One for each row.
  std::vector<std::int64_t> weights;
};

/// `roles` has one element for each column of `slice`, whose offset is 0.
SliceTotals merge_rows(const RowBatch& slice, std::span<const TotalRole> roles);

/// Converts the bytes of a FragmentResult to those of one with totals. Errors: kCorruptData.
[[nodiscard]] Result<std::string> compute_totals(std::string_view result,
                                                 std::span<const ChunkType> types,
                                                 std::span<const TotalRole> roles);

/// Appends to `batch` the column of weights that `bytes` encode, unless they are empty. Accepts any
/// bytes. Errors: kCorruptData.
[[nodiscard]] Status append_weights(std::string_view bytes, RowBatch& batch);

}  // namespace fenceline
