#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/dialect/analyzer/coercion.h"
#include "sql/dialect/analyzer/scope.h"

/// The translation of each construct of the syntax tree to DuckDB SQL. Every failure throws.
namespace fenceline::dialect {

/// Whether NULL, string literals and parameters in a select list may remain untyped, as they do in
/// the inputs of a set operation and of INSERT.
enum class UntypedOutputs : std::uint8_t { kResolve, kKeep };

struct TranslatedQuery {
  std::string sql;
  /// Each value is the expression within `sql`; only its type is of use outside, unless it is
  /// unknown.
  std::vector<ScopeColumn> columns;
  bool is_grouped = false;
};

/// A FROM clause or one of its items.
struct TranslatedFrom {
  std::string sql;
  ScopeTables tables;
  /// DuckDB's name of a single item; empty for a join.
  std::string alias;
};

// expression_translation.cpp
TypedSql translate_expression(const Expression& expression, Scope& scope);
TypedSql translate_in_clause(const Expression& expression, Scope& scope, Clause clause);
std::vector<TypedSql> translate_expressions(std::span<const Expression> expressions, Scope& scope);
/// Returns ` <keyword> <condition>`, or nothing.
std::string translate_condition(const std::optional<Expression>& condition, Scope& scope,
                                Clause clause, std::string_view keyword);
/// Translates a subquery that must have `column_count` columns.
TranslatedQuery translate_subquery(const Expression& expression, Scope& scope,
                                   std::size_t column_count);

// predicate_translation.cpp: AND, OR, NOT, IS, BETWEEN, IN, ANY, ALL and comparisons of rows.
TypedSql translate_predicate(const Expression& expression, Scope& scope);
/// `keyword` is "AND" or "OR".
TypedSql join_conditions(std::span<const TypedSql> conditions, std::string_view keyword);

// conditional_translation.cpp
TypedSql translate_case(const Expression& expression, Scope& scope);
/// `CASE WHEN condition THEN value END`.
TypedSql make_null_unless(const TypedSql& condition, TypedSql value);
/// Translates COALESCE, NULLIF, GREATEST and LEAST; nothing for another `name`.
std::optional<TypedSql> translate_conditional(std::string_view name,
                                              std::vector<TypedSql>& arguments);

// call_translation.cpp
TypedSql translate_call(const Expression& call, Scope& scope);
/// Resolves and calls a scalar function or operator. A set-returning one gives an array.
TypedSql call_function(std::string_view name, std::vector<TypedSql> arguments,
                       StatementState& state);
bool returns_set(std::string_view function_name);

// aggregate_translation.cpp
bool is_aggregate(std::string_view function_name);
TypedSql translate_aggregate(const Expression& call, Scope& scope);

// window_translation.cpp
bool is_window_function(std::string_view function_name);
TypedSql translate_window_function(const Expression& call, Scope& scope);
/// Returns ` OVER (...)`.
std::string translate_over_clause(const Expression& call, Scope& scope);
std::string format_sort_item(std::string_view key_sql, const SortItem& item);
/// Returns ` ORDER BY ...`, or nothing. Every item is an expression over the input rows.
std::string translate_sort_items(std::span<const SortItem> items, Scope& scope);

// grouping_translation.cpp
/// Returns ` GROUP BY ...`, or nothing, and records the grouped expressions in `scope`.
std::string translate_group_by(std::span<const GroupingItem> items, Scope& scope,
                               const std::function<TypedSql(const Expression&)>& translate_key);
/// Translates GROUPING(...).
TypedSql translate_grouping_call(const Expression& call, Scope& scope);

// from_translation.cpp
/// Throws kDuplicateAlias.
void append_tables(ScopeTables& tables, const ScopeTables& added);
/// Appends `items` to `from`. `outer` is the scope around the query.
void translate_from(std::span<const FromItem> items, Scope& outer, TranslatedFrom& from);
/// Gives `source`, whose result has `columns`, a new alias.
TranslatedFrom bind_source(std::string_view source, std::vector<ScopeColumn> columns,
                           StatementState& state);
TranslatedFrom bind_query(const TranslatedQuery& query, StatementState& state);
TranslatedFrom bind_relation(const Relation& relation, const FromItem& item, StatementState& state);
Relation resolve_relation(const FromItem& item, RelationUse use, StatementState& state);
void rename_columns(std::span<ScopeColumn> columns, std::span<const std::string> names,
                    std::string_view table_name);

// select_translation.cpp
TranslatedQuery translate_select(const Query& query, Scope& outer, UntypedOutputs untyped_outputs);
/// Applies the ORDER BY, LIMIT and OFFSET of `query` to the result of VALUES or a set operation.
TranslatedQuery sort_and_limit(const TranslatedQuery& input, const Query& query, Scope& outer);
std::vector<ScopeColumn> translate_returning(std::span<const SelectItem> items, Scope& scope);
/// Returns `<expression> AS o0, ...`.
std::string format_select_list(std::span<const ScopeColumn> columns);

// column_naming.cpp
std::string choose_column_name(const SelectItem& item);

// query_translation.cpp
TranslatedQuery translate_query(const Query& query, Scope& outer,
                                UntypedOutputs untyped_outputs = UntypedOutputs::kResolve);
/// Defines the queries in `scope`, and returns `WITH ... `, or nothing.
std::string translate_with(const WithClause& with, Scope& scope);
void check_row_lengths(const Query& values);
/// Selects from `rows`, whose columns already have one type each.
TranslatedQuery make_values_query(const std::vector<std::vector<TypedSql>>& rows, bool is_constant);

// set_operation_translation.cpp
TranslatedQuery combine_queries(const Query& operation, const TranslatedQuery& left,
                                const TranslatedQuery& right, StatementState& state);
TranslatedQuery coerce_outputs(const TranslatedQuery& query, std::span<const DataType> types,
                               StatementState& state);

// merge_translation.cpp
TranslatedQuery translate_merge(const Statement& statement, Scope& outer);

// row_locking.cpp
/// Resolves the table that the FOR UPDATE of `statement` locks, as the target of the statement.
void resolve_locked_table(const Statement& statement, const TranslatedQuery& query,
                          StatementState& state);

// row_change_translation.cpp
/// The columns of the result are those of RETURNING.
TranslatedQuery translate_row_change(const Statement& statement, Scope& outer);

}  // namespace fenceline::dialect
