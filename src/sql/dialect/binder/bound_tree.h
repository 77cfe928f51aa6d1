#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "schema/value.h"
#include "sql/dialect/arena.h"
#include "sql/dialect/binder/binding_context.h"
#include "sql/dialect/parser/syntax_tree.h"

/// A valid query or row change whose names, types and overloads are resolved by PostgreSQL's rules.
/// It is immutable, so any thread may read it. Every pointer, span and view in it is valid for the
/// lifetime of its `BoundStatement`.
namespace fenceline::dialect {

struct BoundExpression;
struct BoundQuery;
struct BoundCall;
struct RecordedNames;

/// Null only where a field says so. A node can have several parents, as the operand of BETWEEN has.
using Bound = const BoundExpression*;

/// Identifies a row that expressions can read: that of a FROM item, the keys of a group, or a
/// variable. Unique in the statement, and less than `BoundStatement::source_count`. The sources
/// that a query reads from outside are those with IDs below its own `BoundQuery::source`.
using SourceId = std::uint32_t;

/// Each context allows the casts of the earlier ones.
enum class CastContext : std::uint8_t { kImplicit, kAssignment, kExplicit };

/// Every conversion is a kCast node, so operands have exactly the types that their node requires.
/// BETWEEN, NULLIF, `CASE x WHEN`, USING and the equality of rows are expressed by other kinds.
enum class BoundKind : std::uint8_t {
  kConstant,   ///< `value`
  kParameter,  ///< The zero-based `index`
  kColumn,     ///< The column `index` of `source`, which may belong to an outer query
  /// `group_keys[index]` of the query whose `source` this names, in the current group. NULL in a
  /// grouping set that omits the key. Its argument is that key, and is not evaluated.
  kGroupKey,
  /// One argument; `cast_context` decides whether a long string is truncated or an error.
  /// `function`, unless null, replaces the conversion.
  kCast,
  kCall,  ///< The function or operator `function`, which has `name`
  /// The construct `name`, which has no fixed signature: concat, concat_ws, format, num_nulls,
  /// num_nonnulls, array_to_string, greatest, least, subscript (an array and one or two indexes),
  /// round_fraction (of a time), to_json, json_build_array or json_build_object. The last three and
  /// aggregates also accept `row` (the fields) or `whole_row` (whether the row is present, then
  /// pairs of name and value).
  kGenericCall,
  kComparison,  ///< `name` is =, <>, <, <=, > or >=. Both arguments have one type
  /// Lexicographic order: `name` is <, <=, > or >=, and each argument is that kComparison of one
  /// pair of fields.
  kRowComparison,
  kIsDistinct,  ///< Two arguments of one type
  kIn,          ///< The operand and then the list, all of one type
  kAnd,         ///< Two or more arguments, none of which is a kAnd
  kOr,          ///< Two or more arguments
  kNot,
  /// IS `name`, which is NULL, NOT NULL, TRUE, NOT TRUE, FALSE or NOT FALSE. Only here can an
  /// argument have the type kUnknown: a kParameter, whose type is in `parameter_types`.
  kIs,
  kCase,      ///< Pairs of condition and result, then the ELSE result
  kCoalesce,  ///< One or more arguments
  kArray,     ///< The elements, or else the rows of `subquery`
  /// The second argument, which reads the first, a volatile one, as column 0 of `source`.
  kLet,
  kExists,  ///< `subquery`
  /// The only column of the at most one row of `subquery`. With an argument, the value of that for
  /// the row, which it reads as `source`.
  kSubquery,
  /// The OR of the last argument over the rows of `subquery`, or else over the elements of the
  /// first argument. It reads each as `source`. For `x = ANY (...)` it is a kComparison with x
  /// first.
  kAny,
  kAll,  ///< As kAny, with AND
  /// The aggregate `name` with `call`; `aggregates[index]` of its query. count(*) has no argument.
  /// A numeric argument keeps its precision.
  kAggregate,
  kWindowCall,  ///< The window function or aggregate `name`, with `call->window`
  kGrouping,    ///< GROUPING of its arguments, which are kGroupKey
  kUnnest,      ///< A row for each element of its argument, the kCall of a set-returning function
};

/// Properties of an expression together with its operands.
struct ExpressionFlags {
  /// False if it has one value throughout an execution. It may still read parameters and settings.
  bool is_variable : 1 = false;
  /// Whether two evaluations for one row may differ.
  bool is_volatile : 1 = false;
  /// False only if no evaluation can report an error.
  bool can_fail : 1 = false;
  bool has_subquery : 1 = false;
  /// These three disregard subqueries.
  bool has_aggregate : 1 = false;
  bool has_window_call : 1 = false;
  bool has_unnest : 1 = false;
};

struct BoundExpression {
  BoundKind kind = BoundKind::kConstant;
  CastContext cast_context = CastContext::kImplicit;
  ExpressionFlags flags;
  /// Whether an explicit cast returns this node. One that converts nothing has no kCast.
  bool is_cast_result = false;
  /// A numeric has a precision only if it comes from a column or a cast. A literal or the result of
  /// arithmetic is unconstrained; an executor may choose a faster representation for it.
  DataType type;
  /// PostgreSQL's modifier of the expression, which the client is told, or -1.
  std::int32_t type_modifier = -1;
  /// The one-based byte index in the statement text, or 0.
  std::uint32_t position = 0;
  /// The number of nodes that a traversal visits, which counts a shared node for each parent.
  std::uint32_t node_count = 1;
  SourceId source = 0;
  std::uint32_t index = 0;
  std::string_view name;
  std::span<const Bound> arguments;
  const Value* value = nullptr;
  const FunctionSignature* function = nullptr;
  const BoundQuery* subquery = nullptr;
  const BoundCall* call = nullptr;
  /// The target of the explicit cast, if `is_cast_result` is set and that is a domain.
  const UserType* domain = nullptr;
};

struct BoundSortKey {
  Bound expression = nullptr;
  bool is_descending = false;
  bool has_nulls_first = false;
};

struct BoundFrame {
  /// As in `WindowFrame`.
  std::string_view unit;
  std::string_view exclusion;
  FrameBoundKind start = FrameBoundKind::kStart;
  FrameBoundKind end = FrameBoundKind::kCurrentRow;
  /// Null unless the bound is kPreceding or kFollowing.
  Bound start_offset = nullptr;
  Bound end_offset = nullptr;
};

struct BoundWindow {
  std::vector<Bound> partition_by;
  std::vector<BoundSortKey> order_by;
  std::optional<BoundFrame> frame;
};

/// The clauses of an aggregate or window call.
struct BoundCall {
  bool is_distinct = false;
  /// Also that of WITHIN GROUP, whose key is the last argument too.
  std::vector<BoundSortKey> order_by;
  /// May be null.
  Bound filter = nullptr;
  std::optional<BoundWindow> window;
};

/// A query that WITH has named.
struct BoundCommonTable {
  /// Names the definition; each reference has a source of its own.
  SourceId id = 0;
  const BoundQuery* query = nullptr;
  /// Whether `query` is a UNION whose second input refers to this table.
  bool is_recursive = false;
  /// Whether it has the keyword MATERIALIZED.
  bool is_materialized = false;
  /// The number of FROM items that name it.
  std::size_t reference_count = 0;
};

enum class BoundFromKind : std::uint8_t { kTable, kSubquery, kCommonTable, kFunction, kJoin };

/// A FROM item. A view that a query defines is a kSubquery.
struct BoundFrom {
  BoundFromKind kind = BoundFromKind::kTable;
  /// Names the row of any item but a join, whose columns are expressions of those of its inputs.
  SourceId source = 0;
  /// For kTable, and the kSubquery of a stored view. The columns of `source` are its `columns`.
  const Relation* relation = nullptr;
  const BoundQuery* subquery = nullptr;
  const BoundCommonTable* common_table = nullptr;
  /// For kFunction, a column each: one scalar, or one or more kUnnest that advance together.
  std::vector<Bound> functions;
  /// Adds a bigint column that numbers the rows of `functions`.
  bool has_ordinality = false;
  /// Whether `subquery` or `functions` may read the FROM items before this one.
  bool is_lateral = false;

  JoinKind join_kind = JoinKind::kInner;
  const BoundFrom* left = nullptr;
  const BoundFrom* right = nullptr;
  /// Null for a cross join.
  Bound condition = nullptr;
};

struct BoundOutput {
  std::string_view name;
  Bound expression = nullptr;
};

struct OutputOrder {
  /// An index in `BoundQuery::outputs`.
  std::size_t index = 0;
  bool is_descending = false;
  bool has_nulls_first = false;

  friend bool operator==(const OutputOrder&, const OutputOrder&) = default;
};

/// The fields are in the order of their evaluation.
struct BoundQuery {
  std::span<const BoundOutput> get_columns() const { return {outputs.data(), column_count}; }
  bool is_correlated() const { return !outer_references.empty(); }

  QueryForm form = QueryForm::kSelect;
  /// For SELECT, names the keys of a group. Otherwise names a row of `rows` or of the set
  /// operation, which `outputs` read.
  SourceId source = 0;
  /// Each follows those that it refers to.
  std::vector<const BoundCommonTable*> with;

  /// For VALUES. The values of one column have one type.
  std::vector<std::span<const Bound>> rows;
  /// For a set operation. The columns of each input have implicit casts to the types of `outputs`.
  const BoundQuery* left = nullptr;
  const BoundQuery* right = nullptr;

  /// For SELECT, the items of a cross join.
  std::vector<const BoundFrom*> from;
  /// May be null, as `having`, `offset` and `limit` may.
  Bound where = nullptr;
  /// If true, `having` and `outputs` read this query's FROM items only through kGroupKey and
  /// kAggregate, also within subqueries.
  bool is_grouped = false;
  /// The distinct keys that GROUP BY lists, then the columns that a primary key among those
  /// determines and that the query uses.
  std::vector<Bound> group_keys;
  std::size_t listed_key_count = 0;
  /// Indexes in `group_keys`. Empty unless GROUP BY denotes more than one set.
  std::vector<std::vector<std::uint32_t>> grouping_sets;
  /// The kAggregate calls. Equal ones occur once, unless they are volatile.
  std::vector<Bound> aggregates;
  Bound having = nullptr;

  /// The `column_count` result columns, then the other keys of ORDER BY and DISTINCT ON.
  std::vector<BoundOutput> outputs;
  std::size_t column_count = 0;
  /// SELECT DISTINCT, with or without ON, or a set operation without ALL.
  bool is_distinct = false;
  /// Indexes in `outputs`.
  std::vector<std::size_t> distinct_on;
  std::vector<OutputOrder> order_by;
  /// Of type bigint. NULL means no limit, and a negative value is an error.
  Bound offset = nullptr;
  Bound limit = nullptr;
  bool keeps_ties = false;

  /// The distinct kColumn and kGroupKey nodes within this query whose sources are outside it.
  std::vector<Bound> outer_references;
  /// The number of queries around this one that it could refer to.
  std::size_t depth = 0;
  /// Whether it calls a volatile function anywhere.
  bool is_volatile = false;
};

/// What happens to one row: the only action of INSERT, UPDATE or DELETE, or a WHEN clause of MERGE.
struct BoundAction {
  /// Absent for DO NOTHING.
  std::optional<RelationUse> kind;
  MergeMatch match = MergeMatch::kBoth;
  /// May be null.
  Bound condition = nullptr;
  /// For kInsert and kUpdate, the value of each column of the target, of exactly its type.
  std::vector<Bound> new_row;
};

/// INSERT, UPDATE, DELETE or MERGE.
struct BoundChange {
  std::vector<const BoundCommonTable*> with;
  /// Its `source` is the stored row before the change.
  const BoundFrom* target = nullptr;
  /// The query of INSERT, as one kSubquery; the FROM or USING items of another statement.
  std::vector<const BoundFrom*> from;
  /// WHERE, or the ON of MERGE. May be null.
  Bound where = nullptr;
  /// The kSubquery items of `SET (a, b) = (SELECT ...)`, each with at most one row for each change.
  std::vector<const BoundFrom*> assigned_subqueries;
  std::vector<BoundAction> actions;
  /// The action of ON CONFLICT, which reads the proposed row as `excluded_source`.
  std::optional<BoundAction> on_conflict;
  SourceId excluded_source = 0;
  /// The indexes of the columns of the key that ON CONFLICT applies to. Empty for several keys.
  std::vector<std::size_t> conflict_columns;
  /// With `conflict_columns`, each CHECK constraint of the target, for the proposed row.
  std::vector<Bound> proposed_row_checks;
  /// Names the row after the change, which `generated_values` and `returning` read.
  SourceId new_source = 0;
  /// The index and the value of each generated column. They replace those of every `new_row`.
  std::vector<std::pair<std::size_t, Bound>> generated_values;
  std::vector<BoundOutput> returning;
};

/// A cast to an enum type or a domain.
struct TypeReference {
  TableDependency relation;
  /// As in `TypeSyntax`. The size is 0 within a view.
  std::size_t name_offset = 0;
  std::size_t name_size = 0;
};

struct BoundStatement {
  /// The select list, or the RETURNING list.
  std::span<const BoundOutput> get_outputs() const {
    return query != nullptr ? query->get_columns() : change->returning;
  }
  std::vector<ResultColumn> get_result_columns() const;
  /// The stored tables, once for each reference and each further privilege, and then `user_types`.
  std::vector<TableDependency> get_table_dependencies() const;
  /// An estimate, in bytes.
  std::size_t get_memory_size() const;

  Arena arena;
  /// Only for the positions of errors.
  std::string_view text;
  RelationUse kind = RelationUse::kSelect;
  ExplainMode explain_mode = ExplainMode::kNone;
  /// `query` is set for kSelect, and `change` otherwise.
  const BoundQuery* query = nullptr;
  const BoundChange* change = nullptr;
  /// Whether a SELECT has FOR UPDATE or one of its variants.
  bool locks_rows = false;
  RowLockClause row_lock;
  /// The position of the locked table among the FROM items that are not joins.
  std::size_t locked_item_index = 0;
  /// Whether it calls a function with `FunctionSignature::reads_catalog`.
  bool reads_catalog = false;
  std::vector<DataType> parameter_types;
  /// The constants that coercion has read from string literals with TimeZone or DateStyle. Each has
  /// the position of its literal.
  std::vector<Bound> datetime_literals;
  /// Each result of `BindingContext::resolve_relation`, in order.
  std::vector<const Relation*> relations;
  /// The second argument of a bound sequence function is an index in this list. An empty name
  /// stands for the value of the first argument.
  std::vector<SequenceReference> sequences;
  std::vector<TypeReference> user_types;
  /// Null without `BindingContext::records_names`.
  const RecordedNames* names = nullptr;
  SourceId source_count = 0;
  /// The work of binding, which is at least the number of nodes that a traversal visits.
  std::size_t cost = 0;
};

/// Structural equality. It disregards positions, names that only the client sees, the identity of
/// the sources that the expressions define, and whether a key is wrapped in kGroupKey.
bool are_equal(const BoundExpression& left, const BoundExpression& right);

/// Whether a traversal includes the keys and frame offsets of windows.
enum class WindowKeys : std::uint8_t { kVisit, kSkip };

/// Calls `visit` for each direct operand: the arguments, and the expressions of `call`.
void visit_operands(const BoundExpression& expression, absl::FunctionRef<void(Bound)> visit,
                    WindowKeys window_keys = WindowKeys::kVisit);

/// Calls `visit` for each kColumn and kGroupKey whose source is not defined within `expression`,
/// including the outer references of subqueries.
void visit_columns(const BoundExpression& expression, absl::FunctionRef<void(Bound)> visit,
                   WindowKeys window_keys = WindowKeys::kVisit);

/// Whether `expression` reads a column of a query around `query`, and none of `query` itself.
/// `query` may be null.
bool reads_only_outer_columns(const BoundExpression& expression, const BoundQuery* query);

/// Whether `query` has grouping sets, and `key` reads no column and is not volatile.
bool is_constant_set_key(const BoundExpression& key, const BoundQuery& query);

/// Returns the terms of a kAnd, or else `condition` itself, or nothing if that is null.
inline std::span<const Bound> get_conjuncts(const Bound& condition) {
  if (condition == nullptr) return {};
  return condition->kind == BoundKind::kAnd ? condition->arguments : std::span(&condition, 1);
}

inline Bound strip_implicit_cast(Bound expression) {
  const bool is_implicit =
      expression->kind == BoundKind::kCast && expression->cast_context == CastContext::kImplicit;
  return is_implicit ? expression->arguments[0] : expression;
}

}  // namespace fenceline::dialect
