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

// call_binding.cpp
Bound bind_call(const Expression& call, Scope& scope);
/// Resolves and calls a scalar function or operator. A set-returning one gives an array.
Bound call_function(Binder& binder, std::string_view name, BoundList arguments);
Bound make_unnest(Binder& binder, Bound array);
/// Binds an expression or a whole row that is converted to JSON.
Bound bind_json_operand(const Expression& expression, Scope& scope);
/// Binds alternating keys and values of a JSON object.
BoundList bind_json_members(std::span<const Expression> members, Scope& scope);

// sequence_binding.cpp

/// Binds nextval(), currval() or setval().
Bound bind_sequence_call(const Expression& call, Scope& scope);
/// Sets `SequenceReference::runs_for_each_row` for the calls within the rows of `query`.
void mark_row_calls(const BoundQuery& query, BoundStatement& statement);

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
/// A key of GROUP BY, with its own syntax or that of the select item that it names.
struct ListedKey {
  Bound value;
  const Expression* syntax;
};
/// Sets the keys and the grouping sets of `scope.query`.
void bind_group_by(std::span<const GroupingItem> items, Scope& scope,
                   absl::FunctionRef<ListedKey(const Expression&)> bind_key);
Bound bind_grouping_call(const Expression& call, Scope& scope);
/// For a query with an `ungrouped_column`, matches the nodes that the binder has added, such as
/// implicit casts, to the keys. Returns whether the outputs and HAVING then read only keys and
/// aggregates.
bool match_implicit_keys(Scope& scope);

// grouping_set_checks.cpp. These throw kFeatureNotSupported.
[[noreturn]] void throw_unsupported_grouping(std::string_view feature, std::uint32_t position);
/// With grouping sets, requires that `expression`, which equals the kGroupKey `key`, is written as
/// in GROUP BY. The binder gives some expressions one tree that are different keys in PostgreSQL.
void check_key_notation(const Expression& expression, Bound key, const Scope& scope);
/// Requires that the bound outputs and HAVING are NULL in the same grouping sets as in PostgreSQL.
void check_grouping_sets(const Scope& scope);

// from_binding.cpp
/// Appends the names of `items` to `tables`. `outer` is the scope around the query.
std::vector<const BoundFrom*> bind_from(std::span<const FromItem> items, Scope& outer,
                                        ScopeTables& tables);
const Relation* resolve_relation(Binder& binder, const FromItem& item, RelationUse use,
                                 bool is_from_item = false);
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
