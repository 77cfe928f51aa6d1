#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "block_storage/chunk_decoder.h"
#include "schema/key_encoding.h"

namespace fenceline {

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
};

/// Returns the rows within the key range of `selector`. `columns` holds a whole row group.
RowRange find_key_range(const RowSelector& selector,
                        std::span<const std::shared_ptr<const ColumnVector>> columns,
                        std::size_t row_count);

/// Returns the `rows` of `column` that have one of the sorted, encoded `values`.
std::vector<std::uint32_t> find_matching_rows(const ColumnVector& column, RowRange rows,
                                              std::span<const std::string_view> values);

}  // namespace fenceline
