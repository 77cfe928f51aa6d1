#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/scan_constraint.h"
#include "sql/query/table_name.h"

/// The subset of SELECT that the lookup path recognises, before names and types are resolved.
namespace fenceline::lookup {

struct OperandSyntax {
  enum class Kind : std::uint8_t { kParameter, kNumber, kString };

  Kind kind = Kind::kString;
  /// Of a literal.
  std::string text;
  /// Zero-based.
  std::size_t parameter_index = 0;
  /// From a cast or a typed literal. Has no modifiers.
  DataType type;
};

struct ColumnName {
  /// The table or its alias, or empty.
  std::string qualifier;
  std::string name;
};

enum class Function : std::uint8_t {
  kNone,
  kMonth,      ///< date_trunc('month', column)
  kMonthDate,  ///< date_trunc('month', column)::date
  kCountRows,
  kCount,
  kSum,
  kMinimum,
  kMaximum,
};

inline bool is_aggregate(Function function) { return function >= Function::kCountRows; }
std::string_view get_function_name(Function function);

struct ExpressionSyntax {
  Function function = Function::kNone;
  ColumnName column;
  /// In GROUP BY and ORDER BY, the one-based number of a result column.
  std::optional<std::int64_t> position;
};

struct SelectItem {
  /// Absent for `*`.
  std::optional<ExpressionSyntax> expression;
  std::string alias;
};

enum class PredicateKind : std::uint8_t {
  kComparison,
  kNotEqual,
  kInList,
  kInArray,
  kIsNull,
  kIsNotNull,
};

struct PredicateSyntax {
  ColumnName column;
  PredicateKind kind = PredicateKind::kComparison;
  Comparison comparison = Comparison::kEqual;
  std::vector<OperandSyntax> operands;
};

struct SortDirection {
  bool is_descending = false;
  bool has_nulls_first = false;
};

struct OrderItem {
  ExpressionSyntax expression;
  SortDirection direction;
};

struct SelectSyntax {
  bool is_explain = false;
  std::vector<SelectItem> items;
  TableName table;
  std::string table_alias;
  /// A conjunction.
  std::vector<PredicateSyntax> predicates;
  std::vector<ExpressionSyntax> group_by;
  std::vector<OrderItem> order_by;
  std::optional<OperandSyntax> limit;
  std::optional<OperandSyntax> offset;
};

/// Returns nothing for any other statement, valid or not.
std::optional<SelectSyntax> parse_select(std::string_view sql);

}  // namespace fenceline::lookup
