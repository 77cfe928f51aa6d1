#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "schema/column_vector.h"
#include "sql/lookup/lookup_query.h"

namespace fenceline::lookup {

/// A sequence of rows of batches that have the same columns. No value is copied until `project`.
struct RowSelection {
  struct Row {
    std::uint32_t batch_index;
    /// The index in that batch's columns.
    std::uint32_t index;
  };

  const ColumnVector& get_column(Row row, std::size_t position) const {
    return *batches[row.batch_index].columns[position];
  }

  void sort_rows(std::span<const SortKey> keys);
  /// Keeps at most `limit` rows, after skipping `offset`.
  void keep_range(std::size_t offset, std::size_t limit);
  /// Shares the columns if the rows are consecutive in one batch. `rows` must not be empty.
  RowBatch project(std::span<const std::size_t> positions) const;

  std::vector<RowBatch> batches;
  std::vector<Row> rows;
};

/// Compares two values of one type, which are not NULL.
std::weak_ordering compare_cells(const ColumnVector& left, std::size_t left_row,
                                 const ColumnVector& right, std::size_t right_row);

}  // namespace fenceline::lookup
