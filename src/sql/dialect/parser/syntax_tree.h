#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/dialect/statement_translation.h"
#include "sql/query/type_syntax.h"

/// The syntax of queries and row changes. Identifiers are already folded to lower case. Each
/// `position` is a one-based byte index in the statement text.
namespace fenceline::dialect {

struct Query;
struct CallClauses;

enum class ExpressionKind : std::uint8_t {
  kNull,
  kBoolean,         ///< `text` is "true" or "false"
  kNumber,          ///< `text`
  kString,          ///< `text`
  kParameter,       ///< `text` is the number
  kDefault,         ///< The keyword DEFAULT
  kColumn,          ///< `qualifier`.`text`
  kStar,            ///< `qualifier`.*
  kOperator,        ///< `text` with one or two arguments; LIKE is "~~"
  kAnd,             ///< Two or more arguments
  kOr,              ///< Two or more arguments
  kNot,             ///< One argument
  kIs,              ///< IS [NOT] `text`, which is "null", "true", "false" or "unknown"
  kIsDistinct,      ///< Two arguments
  kBetween,         ///< The operand and two bounds; `text` is empty or "symmetric"
  kIn,              ///< The operand, then the list
  kAny,             ///< The operand, the operator `text`, and an array argument or `subquery`
  kAll,             ///< As kAny
  kExists,          ///< `subquery`
  kScalarSubquery,  ///< `subquery`
  kArray,           ///< The elements, or `subquery`
  kSubscript,       ///< The array, and the index or the two bounds of a slice
  kRow,             ///< The fields
  kCase,            ///< Pairs of condition and result, then the ELSE result
  kSimpleCase,      ///< The operand, pairs of value and result, then the ELSE result
  kCast,            ///< One argument and `type`
  kFunction,        ///< `text`, the arguments and `clauses`
};

struct Expression {
  ExpressionKind kind = ExpressionKind::kNull;
  std::uint32_t position = 0;
  std::string text;
  std::vector<Expression> arguments;
  std::string qualifier;
  /// IS NOT, for kIs.
  bool is_negated = false;
  TypeSyntax type;
  std::shared_ptr<const Query> subquery;
  /// Null for a call without any of them.
  std::shared_ptr<const CallClauses> clauses;
};

struct SortItem {
  Expression expression;
  bool is_descending = false;
  bool has_nulls_first = false;
};

/// In the order of the rows that they denote.
enum class FrameBoundKind : std::uint8_t { kStart, kPreceding, kCurrentRow, kFollowing, kEnd };

struct FrameBound {
  FrameBoundKind kind = FrameBoundKind::kCurrentRow;
  Expression offset;
};

struct WindowFrame {
  /// "rows", "range" or "groups".
  std::string unit;
  FrameBound start;
  FrameBound end;
  /// "current row", "group", "ties" or "no others".
  std::string exclusion = "no others";
};

struct Window {
  /// The name that the WINDOW clause gives it.
  std::string name;
  std::string base_name;
  std::vector<Expression> partition_by;
  std::vector<SortItem> order_by;
  std::optional<WindowFrame> frame;
};

struct CallClauses {
  bool has_star = false;
  bool is_distinct = false;
  /// `order_by` is that of WITHIN GROUP.
  bool is_within_group = false;
  std::vector<SortItem> order_by;
  std::optional<Expression> filter;
  std::optional<Window> window;
};

enum class FromKind : std::uint8_t { kTable, kSubquery, kFunction, kJoin };
enum class JoinKind : std::uint8_t { kInner, kLeft, kRight, kFull };

struct FromItem {
  FromKind kind = FromKind::kTable;
  std::uint32_t position = 0;
  std::string alias;
  std::vector<std::string> column_aliases;

  std::string schema;
  std::string name;
  bool has_only_keyword = false;

  std::shared_ptr<const Query> subquery;
  bool is_lateral = false;

  Expression function;
  bool has_ordinality = false;

  JoinKind join_kind = JoinKind::kInner;
  std::vector<FromItem> join_inputs;
  bool is_natural = false;
  std::vector<std::string> using_columns;
  std::optional<Expression> join_condition;
};

struct SelectItem {
  Expression expression;
  std::string alias;
};

enum class GroupingKind : std::uint8_t { kExpressions, kRollup, kCube, kSets };

struct GroupingItem {
  GroupingKind kind = GroupingKind::kExpressions;
  std::vector<Expression> expressions;
  std::vector<GroupingItem> items;
};

struct CommonTable {
  std::string name;
  std::vector<std::string> column_aliases;
  std::shared_ptr<const Query> query;
};

struct WithClause {
  bool is_recursive = false;
  std::vector<CommonTable> tables;
};

enum class QueryKind : std::uint8_t { kSelect, kValues, kUnion, kIntersect, kExcept };

struct Query {
  QueryKind kind = QueryKind::kSelect;
  WithClause with;
  /// SELECT DISTINCT, or a set operation without ALL.
  bool is_distinct = false;

  std::vector<Expression> distinct_on;
  std::vector<SelectItem> select_list;
  std::vector<FromItem> from;
  std::optional<Expression> where;
  std::vector<GroupingItem> group_by;
  std::optional<Expression> having;
  std::vector<Window> windows;

  std::vector<std::vector<Expression>> rows;

  /// The two inputs of a set operation.
  std::vector<Query> inputs;

  std::vector<SortItem> order_by;
  std::optional<Expression> limit;
  std::optional<Expression> offset;
  bool keeps_ties = false;
};

struct Assignment {
  std::string column;
  Expression value;
};

/// The right side of `SET (a, b) = (SELECT ...)`. The assignments refer to its columns by their
/// zero-based indexes, as those of `table_name`, which no statement can spell.
struct AssignedSubquery {
  std::string table_name;
  Expression subquery;
  std::size_t column_count = 0;
};

enum class MergeMatch : std::uint8_t { kBoth, kSourceOnly, kTargetOnly };

/// A WHEN clause of MERGE.
struct MergeAction {
  MergeMatch match = MergeMatch::kBoth;
  std::optional<Expression> condition;
  /// Absent for DO NOTHING.
  std::optional<RelationUse> kind;
  std::vector<Assignment> assignments;
  std::vector<std::string> insert_columns;
  std::vector<Expression> insert_values;
};

/// ON CONFLICT. DO UPDATE has its assignments in the statement, and DO NOTHING has none.
struct ConflictClause {
  bool has_target() const { return !key_columns.empty() || !constraint_name.empty(); }

  std::vector<std::string> key_columns;
  std::string constraint_name;
  std::optional<Expression> update_condition;
};

struct Statement {
  RelationUse kind = RelationUse::kSelect;
  ExplainMode explain_mode = ExplainMode::kNone;
  /// The whole of a SELECT, or the rows of an INSERT. For UPDATE, DELETE and MERGE only `from` and
  /// `where` are set.
  Query query;
  /// For FOR UPDATE and its variants, the names that follow OF.
  std::optional<std::vector<std::string>> locked_tables;

  WithClause with;
  FromItem target;
  std::vector<std::string> insert_columns;
  std::optional<ConflictClause> on_conflict;
  std::vector<Assignment> assignments;
  std::vector<AssignedSubquery> assigned_subqueries;
  std::vector<MergeAction> merge_actions;
  std::vector<SelectItem> returning;
};

}  // namespace fenceline::dialect
