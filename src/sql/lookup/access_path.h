#pragma once

#include "sql/lookup/plan.h"

/// Finds how the keys and indexes of one table can serve a query's conditions and order.
namespace fenceline::lookup {

/// A `KeyCondition` before compilation, which the conjunct `origin` implies.
struct BoundCondition {
  bool is_equality() const { return comparison == Comparison::kEqual && !is_row; }
  /// Whether all matches of one input row have the same value in `column`.
  bool fixes_column() const {
    return is_equality() && operands.size() == 1 && !operands[0]->type.is_array;
  }

  /// A kColumn node.
  Bound column = nullptr;
  Comparison comparison = Comparison::kEqual;
  absl::InlinedVector<Bound, 1> operands;
  bool is_row = false;
  bool has_timestamps = false;
  /// Whether it implies `origin` in turn, which then needs no filter.
  bool is_exact = true;
  Bound origin = nullptr;
};

/// In the order of the number of rows that an access is expected to return, from the most.
enum class Selectivity : std::uint8_t { kUnbounded, kKeyRange, kEquality, kSubquery, kUnique };

class AccessPath {
 public:
  /// Uses those of `conjuncts` that compare a column of `table` with operands for which
  /// `is_available` is true.
  AccessPath(const dialect::BoundFrom& table, std::span<const Bound> conjuncts,
             absl::FunctionRef<bool(Bound)> is_available);

  const TableDefinition& get_definition() const { return definition_; }
  const ColumnDefinition& get_column(Bound column) const {
    return definition_.columns[column->index];
  }
  Selectivity get_selectivity() const;

  struct Order {
    /// The leading sort keys that the access satisfies.
    std::size_t key_count = 0;
    bool is_backward = false;
    /// The leading primary key columns by which it must merge its partitions for that, or 0.
    std::size_t merge_column_count = 0;
    /// The first sort column that is not fixed, if it may grow with the partitions and the primary
    /// key does not already order them. `is_backward` is its direction.
    std::optional<ColumnId> sort_column;
  };
  Order match_order(const dialect::BoundQuery& query) const;

  std::vector<BoundCondition> conditions;

 private:
  void add_conditions(Bound term, absl::FunctionRef<bool(Bound)> is_available,
                      std::vector<BoundCondition>& result) const;
  std::optional<BoundCondition> match_comparison(Bound term,
                                                 absl::FunctionRef<bool(Bound)> is_available) const;
  std::optional<BoundCondition> match_row_comparison(
      Bound term, absl::FunctionRef<bool(Bound)> is_available) const;
  /// Returns the kColumn node of this table that `operand` is, or null.
  Bound match_column(Bound operand) const;
  bool has_condition(ColumnId column, bool (BoundCondition::*predicate)() const = nullptr) const;

  SourceId source_;
  const TableDefinition& definition_;
};

}  // namespace fenceline::lookup
