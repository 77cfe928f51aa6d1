#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "sql/dialect/binder/binding_context.h"
#include "sql/query/type_syntax.h"
#include "transaction/lock_mode.h"

/// The syntax of queries and row changes. Identifiers are already folded to lower case. Each
/// `position` is a one-based byte index in the statement text. The views, spans and pointers refer
/// to that text or to the arena of the parser.
namespace fenceline::dialect {

struct Expression;
struct Query;
struct CallClauses;

using NameList = std::span<const std::string_view>;
using ExpressionList = std::span<const Expression>;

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
  kIs,              ///< IS `text`, which is NULL, TRUE, FALSE or UNKNOWN, or NOT and one of them
  kIsDistinct,      ///< Two arguments
  kBetween,         ///< The operand and two bounds; `text` is empty or "symmetric"
  kIn,              ///< The operand, then the list
  kAny,             ///< The operand, the operator `text`, and an array argument or `subquery`
  kAll,             ///< As kAny
  kExists,          ///< `subquery`
  kScalarSubquery,  ///< `subquery`
  kArray,           ///< The elements, or `subquery`
  kSubscript,       ///< The array, and an index or two bounds; `text` marks the omitted ones
  kRow,             ///< The fields
  kCase,            ///< Pairs of condition and result, then the ELSE result
  kSimpleCase,      ///< The operand, pairs of value and result, then the ELSE result
  kCast,            ///< One argument and `type`
  kFunction,        ///< `text`, the arguments and `clauses`
};

struct Expression {
  ExpressionKind kind = ExpressionKind::kNull;
  std::uint32_t position = 0;
  std::string_view text;
  ExpressionList arguments;
  std::string_view qualifier;
  const TypeSyntax* type = nullptr;
  const Query* subquery = nullptr;
  /// Null for a call without any of them.
  const CallClauses* clauses = nullptr;
  /// The name after COLLATE, which changes no comparison.
  std::string_view collation;
  /// The positions of its first token and of the one after it. Zero if it has no text of its own.
  std::uint32_t start_position = 0;
  std::uint32_t end_position = 0;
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
  std::string_view unit;
  FrameBound start;
  FrameBound end;
  /// "current row", "group", "ties" or "no others".
  std::string_view exclusion = "no others";
};

struct Window {
  /// The name that the WINDOW clause gives it.
  std::string_view name;
  std::string_view base_name;
  ExpressionList partition_by;
  std::span<const SortItem> order_by;
  std::optional<WindowFrame> frame;
};

struct CallClauses {
  bool has_star = false;
  bool is_distinct = false;
  /// `order_by` is that of WITHIN GROUP.
  bool is_within_group = false;
  std::span<const SortItem> order_by;
  std::optional<Expression> filter;
  std::optional<Window> window;
};

enum class FromKind : std::uint8_t { kTable, kSubquery, kFunction, kJoin };
enum class JoinKind : std::uint8_t { kInner, kLeft, kRight, kFull };

struct AsOfClause;

struct FromItem {
  FromKind kind = FromKind::kTable;
  std::uint32_t position = 0;
  std::string_view alias;
  NameList column_aliases;

  std::string_view database;
  std::string_view schema;
  std::string_view name;
  bool has_only_keyword = false;
  const AsOfClause* as_of = nullptr;

  const Query* subquery = nullptr;
  bool is_lateral = false;

  Expression function;
  bool has_ordinality = false;

  JoinKind join_kind = JoinKind::kInner;
  std::span<const FromItem> join_inputs;
  bool is_natural = false;
  NameList using_columns;
  std::optional<Expression> join_condition;
};

struct SelectItem {
  Expression expression;
  std::string_view alias;
};

enum class GroupingKind : std::uint8_t { kExpressions, kRollup, kCube, kSets };

struct GroupingItem {
  GroupingKind kind = GroupingKind::kExpressions;
  ExpressionList expressions;
  std::span<const GroupingItem> items;
};

struct CommonTable {
  std::string_view name;
  NameList column_aliases;
  const Query* query = nullptr;
  bool is_materialized = false;
};

struct WithClause {
  bool is_recursive = false;
  std::span<const CommonTable> tables;
};

enum class QueryForm : std::uint8_t { kSelect, kValues, kUnion, kIntersect, kExcept };

/// `form` is that of a set operation.
inline std::string_view get_keyword(QueryForm form) {
  return form == QueryForm::kUnion       ? "UNION"
         : form == QueryForm::kIntersect ? "INTERSECT"
                                         : "EXCEPT";
}

struct Query {
  QueryForm kind = QueryForm::kSelect;
  WithClause with;
  /// SELECT DISTINCT, or a set operation without ALL.
  bool is_distinct = false;

  ExpressionList distinct_on;
  std::span<const SelectItem> select_list;
  std::span<const FromItem> from;
  std::optional<Expression> where;
  std::span<const GroupingItem> group_by;
  std::optional<Expression> having;
  std::span<const Window> windows;

  std::span<const ExpressionList> rows;

  /// The two inputs of a set operation.
  std::span<const Query> inputs;

  std::span<const SortItem> order_by;
  std::optional<Expression> limit;
  std::optional<Expression> offset;
  bool keeps_ties = false;
  /// For a subquery, its part of the statement text.
  std::string_view text;
};

struct Assignment {
  std::string_view column;
  Expression value;
};

/// The right side of `SET (a, b) = (SELECT ...)`. The assignments refer to its columns by their
/// zero-based indexes, as those of `table_name`, which no statement can spell.
struct AssignedSubquery {
  std::string_view table_name;
  Expression subquery;
  std::size_t column_count = 0;
};

/// The OVERRIDING clause of an insertion.
enum class IdentityOverride : std::uint8_t { kNone, kSystemValue, kUserValue };

enum class MergeMatch : std::uint8_t { kBoth, kSourceOnly, kTargetOnly };

/// A WHEN clause of MERGE.
struct MergeAction {
  MergeMatch match = MergeMatch::kBoth;
  std::optional<Expression> condition;
  /// Absent for DO NOTHING.
  std::optional<RelationUse> kind;
  std::span<const Assignment> assignments;
  NameList insert_columns;
  IdentityOverride identity_override = IdentityOverride::kNone;
  ExpressionList insert_values;
};

/// ON CONFLICT. DO UPDATE has its assignments in the statement, and DO NOTHING has none.
struct ConflictClause {
  bool has_target() const { return !key_columns.empty() || !constraint_name.empty(); }

  NameList key_columns;
  std::string_view constraint_name;
  std::optional<Expression> update_condition;
};

struct Statement {
  RelationUse kind = RelationUse::kSelect;
  ExplainMode explain_mode = ExplainMode::kNone;
  /// The whole of a SELECT, or the rows of an INSERT. For UPDATE, DELETE and MERGE only `from` and
  /// `where` are set.
  Query query;
  /// For FOR UPDATE and its variants, the names that follow OF.
  std::optional<NameList> locked_tables;
  RowLockClause row_lock;

  WithClause with;
  FromItem target;
  NameList insert_columns;
  IdentityOverride identity_override = IdentityOverride::kNone;
  std::optional<ConflictClause> on_conflict;
  std::span<const Assignment> assignments;
  std::span<const AssignedSubquery> assigned_subqueries;
  std::span<const MergeAction> merge_actions;
  std::span<const SelectItem> returning;
  /// The greatest argument of `check_nesting_depth` during its parse.
  std::size_t nesting_depth = 0;
};

}  // namespace fenceline::dialect
