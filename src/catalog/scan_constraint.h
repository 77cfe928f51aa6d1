#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "block_storage/column_summary.h"
#include "schema/table_definition.h"

namespace fenceline {

enum class Comparison : std::uint8_t { kEqual, kLess, kLessOrEqual, kGreater, kGreaterOrEqual };

/// Returns the comparison that holds with the operands swapped.
Comparison mirror_comparison(Comparison comparison);

/// Restricts a column to values that are not NULL and lie in one of `ranges`.
struct ColumnConstraint {
  bool contains(std::string_view value) const;
  bool contains(const ColumnVector& values, std::size_t row) const;
  bool overlaps(const SummaryView& summary) const;

  ColumnId column;
  /// Sorted and disjoint.
  std::vector<KeyRange> ranges;
  /// Each range holds only the value that is its lower bound.
  bool has_only_points = false;
};

/// Restricts the concatenated values of adjacent primary key columns to `ranges`.
struct RowConstraint {
  ColumnId first_column;
  std::size_t column_count = 0;
  std::vector<KeyRange> ranges;
};

/// A conjunction, with at most one constraint for each column.
class ScanConstraints {
 public:
  /// `value` has the column's type. Nothing compares with NULL.
  void add_comparison(ColumnId column, Comparison comparison, const Value& value);
  void add_value_list(ColumnId column, std::span<const Value> values);
  void add_inequality(ColumnId column, const Value& value);
  void add_not_null(ColumnId column) { intersect({column, {KeyRange()}}); }
  void intersect(ColumnConstraint constraint);
  /// Compares the row of the primary key's columns from `column` on
  /// with `values`, which are not NULL. Only the key ranges use the further columns, so a
  /// scan returns rows that fail it unless equalities fix the earlier key columns.
  void add_row_comparison(ColumnId column, Comparison comparison, std::span<const Value> values);

  std::span<const ColumnConstraint> get_all() const { return constraints_; }
  const ColumnConstraint* find(ColumnId column) const;
  std::span<const RowConstraint> get_row_constraints() const { return row_constraints_; }

  /// Whether rows with these summaries, which may be packed, may match.
  bool may_match(const auto& summaries) const {
    return std::ranges::all_of(constraints_, [&](const ColumnConstraint& constraint) {
      const std::optional<SummaryView> summary = find_summary(summaries, constraint.column);
      return summary ? constraint.overlaps(*summary) : !constraint.ranges.empty();
    });
  }

 private:
  std::vector<ColumnConstraint> constraints_;
  std::vector<RowConstraint> row_constraints_;
};

/// The ranges of the primary key that contain every match.
struct PrimaryKeyRanges {
  std::vector<KeyRange> ranges = {KeyRange()};
  /// The number of leading key columns whose constraints the ranges express exactly.
  std::size_t column_count = 0;
  /// The number of leading key columns that have values in the bounds. At least `column_count`.
  std::size_t bound_column_count = 0;
};

PrimaryKeyRanges derive_key_ranges(const ScanConstraints& constraints,
                                   const TableDefinition& definition);

/// Both lists and the result are sorted and disjoint.
std::vector<KeyRange> intersect_ranges(std::span<const KeyRange> left,
                                       std::span<const KeyRange> right);

/// Returns those of the sorted `ranges` that have a key in [minimum, maximum].
std::span<const KeyRange> find_overlapping_ranges(std::span<const KeyRange> ranges,
                                                  std::string_view minimum,
                                                  std::string_view maximum);

}  // namespace fenceline
