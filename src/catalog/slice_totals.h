#pragma once

#include "catalog/fragment.h"

/// Lets an owner merge the rows of a slice that an aggregation puts into one group. A merged row is
/// the first of those rows, with their sums, and their number as its weight. Rows of one group need
/// not be merged, because the asking server aggregates in any case. See journal/owner-totals.md.
namespace fenceline {

/// The owner's part. It reuses its memory for all results of a request.
class TotalsMerger {
 public:
  /// `roles` has one element for each of `types`, and outlives the merger.
  TotalsMerger(std::span<const ChunkType> types, std::span<const TotalRole> roles);

  /// Converts a result of a FragmentReply to one with totals. Errors: kCorruptData.
  [[nodiscard]] Result<std::string> compute_totals(std::string_view result);

 private:
  /// Sets `merged_` and `weights_`, in the order of the first rows of the groups.
  void merge_rows(std::size_t row_count);

  std::span<const TotalRole> roles_;
  std::vector<ColumnVector> source_;
  std::vector<ColumnVector> merged_;
  std::vector<std::size_t> weights_;
};

/// The asking server's part: it decodes the slices of all partitions into one batch.
class TotalsCollector {
 public:
  explicit TotalsCollector(std::span<const ChunkType> types);

  /// Accepts any bytes. Errors: kCorruptData, after which the collector is unusable.
  [[nodiscard]] Status append_rows(std::string_view slice, std::string_view weights);
  /// The last column has the weights.
  RowBatch take_batch() { return make_row_batch(std::move(columns_)); }

 private:
  std::vector<ColumnVector> columns_;
};

/// Appends to `batch` the column of weights that `bytes` encode, unless they are empty. Accepts any
/// bytes. Errors: kCorruptData.
[[nodiscard]] Status append_weights(std::string_view bytes, RowBatch& batch);

}  // namespace fenceline
