#pragma once

#include "sql/dialect/binder/scope.h"

/// The binding of each construct of the syntax tree. Every failure throws.
namespace fenceline::dialect {

/// Whether NULL, string literals and parameters in a select list may remain untyped, as they do in
/// the inputs of a set operation and of INSERT. The caller then coerces them.
enum class UntypedOutputs : std::uint8_t { kResolve, kKeep };

// expression_binding.cpp
Bound bind_expression(const Expression& expression, Scope& scope);
Bound bind_in_clause(const Expression& expression, Scope& scope, Clause clause);
BoundList bind_expressions(std::span<const Expression> expressions, Scope& scope);
/// Returns null without a `condition`. `keyword` names it in errors.
Bound bind_condition(const std::optional<Expression>& condition, Scope& scope, Clause clause,
                     std::string_view keyword);
/// Returns a node of `kind` for the subquery of `expression`, without its type and arguments.
/// Except in kExists, the subquery must have `column_count` columns.
BoundExpression bind_subquery(BoundKind kind, const Expression& expression, Scope& scope,
                              std::size_t column_count);
/// `arguments` are those of kCase, with boolean conditions.
Bound make_case(Binder& binder, BoundList arguments);

// predicate_binding.cpp: AND, OR, NOT, IS, BETWEEN, IN, ANY, ALL and comparisons.
Bound bind_predicate(const Expression& expression, Scope& scope);
bool is_comparison_operator(std::string_view name);
Bound make_comparison(Binder& binder, std::string_view name, Bound left, Bound right);
/// `kind` is kAnd or kOr. `conditions` is not empty.
Bound join_conditions(Binder& binder, BoundKind kind, std::span<const Bound> conditions);
/// Moves the negation into AND, OR, comparisons and tests, as PostgreSQL does. A kIn or
/// kRowComparison gets a kNot named "infix", whose argument matches no group key.
Bound negate_condition(Binder& binder, Bound condition);

// call_binding.cpp
Bound bind_call(const Expression& call, Scope& scope);
/// Resolves and calls a scalar function or operator. A set-returning one gives an array.
Bound call_function(Binder& binder, std::string_view name, BoundList arguments);
Bound make_unnest(Binder& binder, Bound array);
/// Binds an expression or a whole row that is converted to JSON.
Bound bind_json_operand(const Expression& expression, Scope& scope);
/// Binds alternating keys and values of a JSON object.
BoundList bind_json_members(std::span<const Expression> members, Scope& scope);

// aggregate_binding.cpp
/// Returns null unless `call` names an aggregate or a window function.
Bound bind_aggregate_or_window_call(const Expression& call, Scope& scope);
std::vector<BoundSortKey> bind_sort_items(std::span<const SortItem> items, Scope& scope);
void check_sort_key_count(std::size_t count);

// window_binding.cpp
BoundWindow bind_over_clause(const Expression& call, const Window& syntax, Scope& scope);
/// Checks the WINDOW clause and records its aggregates, even if no call uses a window.
void check_window_definitions(Scope& scope);

// grouping_binding.cpp
/// Sets the keys and the grouping sets of `scope.query`.
void bind_group_by(std::span<const GroupingItem> items, Scope& scope,
                   absl::FunctionRef<Bound(const Expression&)> bind_key);
Bound bind_grouping_call(const Expression& call, Scope& scope);
/// Returns the kGroupKey that equals `value` if `is_constant_set_key`, and otherwise `value`.
Bound match_constant_key(Bound value, Scope& scope);
/// Throws kFeatureNotSupported if `query` reads a key of its grouping sets that has only outer
/// columns where PostgreSQL's plan decides whether the sets that omit the key see NULL.
void check_outer_group_keys(const BoundQuery& query);

// cast_key_matching.cpp
/// Whether the arguments of the equal nodes `left` and `right` have the same casts in PostgreSQL.
bool have_same_casts(Bound left, Bound right);
/// In the outputs and HAVING of a query with grouping sets, replaces each implicit cast that equals
/// a key with that key. Throws kFeatureNotSupported if PostgreSQL's casts have no equivalent node.
/// `named_outputs` are the sorted indexes of the outputs that GROUP BY names.
void match_cast_keys(Scope& scope, std::span<const std::size_t> named_outputs);
/// For a query with an `ungrouped_column`, replaces each implicit cast that equals a key with that
/// key. Returns whether the outputs and HAVING then read only keys and aggregates.
bool match_ungrouped_casts(Scope& scope);

// from_binding.cpp
/// Appends the names of `items` to `tables`. `outer` is the scope around the query.
std::vector<const BoundFrom*> bind_from(std::span<const FromItem> items, Scope& outer,
                                        ScopeTables& tables);
const Relation* resolve_relation(Binder& binder, const FromItem& item, RelationUse use);
/// Returns a table whose columns are those of `source`, with the names and types of `columns`.
ScopeTable* make_table(Binder& binder, SourceId source, std::span<const BoundOutput> columns);
/// As above, for `relation` under the name of `item`.
ScopeTable* make_table(Binder& binder, SourceId source, const Relation& relation,
                       const FromItem& item);
/// Throws kInvalidColumnReference if `table_name` has fewer columns than aliases.
void check_alias_count(std::string_view table_name, std::size_t column_count,
                       std::size_t alias_count);

// select_binding.cpp. The first two fill in `outer.query`.
void bind_select(const Query& query, Scope& outer, UntypedOutputs untyped_outputs);
/// Binds the outputs, ORDER BY, LIMIT and OFFSET of VALUES or a set operation that has `columns`.
void bind_result_clauses(const Query& query, std::span<const BoundOutput> columns, Scope& outer);
std::vector<BoundOutput> bind_returning(std::span<const SelectItem> items, Scope& scope);

// column_naming.cpp
/// The name of a subquery that selects `*` is known only after it is bound.
std::string_view choose_column_name(const SelectItem& item, const Binder& binder);

// query_binding.cpp
BoundQuery* bind_query(const Query& query, Scope& outer,
                       UntypedOutputs untyped_outputs = UntypedOutputs::kResolve);
/// Binds VALUES whose cells `bind_cell` converts to the type of the column with the given index.
BoundQuery* bind_typed_values(
    const Query& query, Scope& outer,
    absl::FunctionRef<Bound(const Expression&, std::size_t, Scope&)> bind_cell);
/// Also defines the names of the queries in `scope`.
std::vector<const BoundCommonTable*> bind_with(const WithClause& with, Scope& scope);
void check_row_lengths(const Query& values);

// change_binding.cpp
const BoundChange* bind_change(const Statement& statement, Scope& outer);

}  // namespace fenceline::dialect
