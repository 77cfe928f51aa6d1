#pragma once

#include <mutex>
#include <optional>
#include <queue>
#include <span>
#include <string>
#include <vector>

#include "schema/key_encoding.h"
#include "schema/table_definition.h"

namespace fenceline {

/// The values of a row's sort columns, encoded so that bytewise order equals the sort order.
using SortKey = std::string;

struct SortColumn {
  void append_null(SortKey& key) const;
  /// `value` is an `EncodedKey` of one value.
  void append_value(SortKey& key, std::string_view value) const;

  ColumnId id;
  bool is_descending = false;
  bool has_nulls_first = false;
};

/// States that a statement needs only its first `row_count` rows in an order, and tracks the rows
/// that it has found so far. A scan can skip the rows that sort after all of those. Thread-safe.
class RowLimit {
 public:
  /// `columns` are a prefix of the order, and may be empty. With `is_complete_order`, no further
  /// expression breaks ties. `row_count` is positive.
  RowLimit(std::vector<SortColumn> columns, bool is_complete_order, std::size_t row_count)
      : columns_(std::move(columns)),
        is_complete_order_(is_complete_order),
        row_count_(row_count) {}

  std::span<const SortColumn> get_columns() const { return columns_; }

  /// `values` has a vector for each sort column. If `row_count` exceeds 1, no row may repeat.
  void add_rows(std::span<const ColumnVector> values);
  void clear_rows();

  /// Whether the result is the same without the rows whose key is at least `lower_bound`.
  bool excludes_keys(const SortKey& lower_bound) const;

 private:
  std::optional<SortKey> find_last_key() const;

  const std::vector<SortColumn> columns_;
  const bool is_complete_order_;
  const std::size_t row_count_;

  mutable std::mutex mutex_;
  /// The least keys so far, at most `row_count_`.
  std::priority_queue<SortKey> keys_;
};

}  // namespace fenceline
