#pragma once

#include <optional>
#include <span>
#include <vector>

#include "schema/result_column.h"
#include "sql/lookup/operand.h"

namespace fenceline::lookup {

struct Predicate {
  ColumnId column;
  DataType column_type;
  /// The column's index in `LookupQuery::scan_columns`.
  std::size_t position = 0;
  PredicateKind kind = PredicateKind::kComparison;
  Comparison comparison = Comparison::kEqual;
  std::vector<Operand> operands;
};

/// A scanned column, or a function of one.
struct Expression {
  Function function = Function::kNone;
  /// The index in `LookupQuery::scan_columns`.
  std::size_t position = 0;
  DataType input_type;
  DataType type;

  friend bool operator==(const Expression&, const Expression&) = default;
};

struct SortKey {
  std::size_t position = 0;
  SortDirection direction;
};

/// How the order of a scan relates to ORDER BY.
enum class ScanOrder : std::uint8_t { kNeedsSort, kForward, kBackward };

/// A lookup with its names and types resolved against one table definition.
struct LookupQuery {
  bool is_grouped() const { return !group_columns.empty(); }

  std::vector<DataType> parameter_types;
  std::vector<ResultColumn> result_columns;
  std::vector<ColumnId> scan_columns;
  std::vector<Predicate> predicates;
  /// The columns of a grouped row: the grouping keys, then the aggregates.
  std::vector<Expression> group_columns;
  /// These two refer to `group_columns` if there are any, and otherwise to `scan_columns`.
  std::vector<std::size_t> output_positions;
  std::vector<SortKey> sort_keys;
  ScanOrder scan_order = ScanOrder::kNeedsSort;
  std::optional<Operand> limit;
  std::optional<Operand> offset;
};

/// Returns nothing if the statement is invalid, could behave differently than in PostgreSQL, or
/// can use neither the primary key nor an index.
std::optional<LookupQuery> bind_lookup(const SelectSyntax& select, const TableDefinition& table,
                                       std::span<const DataType> parameter_types,
                                       const FormatOptions& options);

}  // namespace fenceline::lookup
