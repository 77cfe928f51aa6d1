#pragma once

#include <algorithm>
#include <limits>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "block_storage/chunk_decoder.h"
#include "schema/key_encoding.h"

namespace fenceline {

/// Restricts a read to its first `count` matches in key order or, if `is_backward`, to its last.
struct MatchLimit {
  static constexpr std::size_t kUnlimited = std::numeric_limits<std::size_t>::max();

  bool is_limited() const { return count != kUnlimited; }
  /// Returns the index of the element that a scan of `size` elements visits at `step`.
  std::size_t get_scan_index(std::size_t step, std::size_t size) const {
    return is_backward ? size - 1 - step : step;
  }
  RowRange clip_rows(RowRange rows) const {
    const std::size_t size = std::min(count, rows.size());
    return is_backward ? RowRange{rows.end - size, rows.end}
                       : RowRange{rows.first, rows.first + size};
  }

  std::size_t count = kUnlimited;
  bool is_backward = false;
};

/// The rows that a lookup needs. Its positions are indexes into the list of columns to read.
struct RowSelector {
  /// The leading columns of the primary key.
  std::span<const std::size_t> key_positions;
  /// The keys are in [lower, upper).
  std::string_view lower;
  std::optional<std::string_view> upper;
  /// Unless `filter_values` is empty, the column at `filter_position` has one of those values.
  std::size_t filter_position = 0;
  /// Encoded and sorted.
  std::span<const std::string_view> filter_values;
  /// Applies to the rows in the key range. Unlimited unless `filter_values` is empty.
  MatchLimit limit;
};

/// Returns the rows within the key range of `selector`. `columns` holds a whole row group.
RowRange find_key_range(const RowSelector& selector,
                        std::span<const std::shared_ptr<const ColumnVector>> columns,
                        std::size_t row_count);

/// Returns the rows that can be within the key range, judging by the first key column alone.
RowRange find_candidate_rows(const RowSelector& selector, const ColumnVector& first_column);

/// Narrows `batch`, which starts at the first row of its columns, to the key range of `selector`.
inline void narrow_batch(const RowSelector& selector, RowBatch& batch) {
  const RowRange rows = find_key_range(selector, batch.columns, batch.row_count);
  batch.offset = rows.first;
  batch.row_count = rows.size();
}

/// Returns the `rows` of `column` that have one of the sorted, encoded `values`.
std::vector<std::uint32_t> find_matching_rows(const ColumnVector& column, RowRange rows,
                                              std::span<const std::string_view> values);

}  // namespace fenceline
