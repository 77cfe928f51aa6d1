#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/dialect/analyzer/typed_sql.h"
#include "sql/dialect/parser/syntax_tree.h"

namespace fenceline::dialect {

inline constexpr std::size_t kMaxResultColumnCount = 1664;

/// What all scopes of one statement share.
struct StatementState {
  /// Returns a DuckDB table alias that is unique in the statement.
  std::string make_alias() { return fmt::format("t{}", alias_count++); }
  /// Bounds the memory and time of the translation. Throws kStatementTooComplex.
  void count_generated_bytes(std::size_t byte_count);

  const TranslationContext& context;
  /// A deque, since TypedSql points to its elements.
  std::deque<DataType> parameter_types;
  /// The bound on the generated SQL.
  std::size_t max_sql_length;
  std::size_t alias_count = 0;
  /// Counts references to columns, subqueries, aggregates and volatile functions.
  std::size_t variable_count = 0;
  std::size_t generated_byte_count = 0;
};

struct ScopeColumn {
  std::string name;
  TypedSql value;
  bool is_in_primary_key = false;
};

/// A FROM item, or the result of a join.
struct ScopeTable {
  /// Empty if no qualifier can refer to it.
  std::string name;
  std::vector<ScopeColumn> columns;
  /// False for the input of a join, whose columns need a qualifier.
  bool has_visible_columns = true;
  bool is_read = false;
  /// Whether an outer join can replace its row with NULL.
  bool is_nullable = false;
  /// For a function with one column, whose name denotes that value instead of a row.
  bool is_scalar = false;
};
using ScopeTables = std::vector<std::shared_ptr<ScopeTable>>;

/// A reference to a row of a FROM item, as in `count(t.*)` or `to_json(t)`.
struct WholeRow {
  std::vector<ScopeColumn> columns;
  /// False where an outer join has replaced the row with NULL.
  TypedSql is_present;
};

/// A query that WITH has named.
struct NamedQuery {
  std::string name;
  /// A name, or the whole query in parentheses.
  std::string duckdb_sql;
  std::vector<ResultColumn> columns;
  /// False while the first input of a recursive query is translated.
  bool is_defined = true;
  /// Whether it reads a column of an enclosing query.
  bool is_correlated = false;
  std::size_t reference_count = 0;
};

/// Where an expression is. The clauses up to kWindow are evaluated after grouping.
enum class Clause : std::uint8_t {
  kSelectList,
  kHaving,
  kWindow,
  kAggregate,
  kFrom,
  kWhere,
  kGroupBy,
  kLimit,
  kValues,
  kRowChange,
};

std::string_view format_as(Clause clause);

/// An expression that has one value in each group.
struct GroupedExpression {
  std::string sql;
  /// What GROUP BY lists; empty for a column that the primary key determines.
  std::string key_sql;
  /// Computes the expression after grouping.
  std::string grouped_sql;
};

struct ColumnUse {
  const ScopeColumn* column;
  bool is_in_subquery;
};

/// The names that one query level defines, and the state of its translation.
struct Scope {
  Scope make_child(ScopeTables child_tables = {}) { return {state, this, std::move(child_tables)}; }

  /// Throws kUndefinedColumn, kAmbiguousColumn or kUndefinedTable.
  TypedSql resolve_column(const Expression& reference);
  /// Returns nothing if `reference` is any other expression.
  std::optional<WholeRow> resolve_whole_row(const Expression& reference);
  /// Whether a FROM item of this level has the column `name`.
  bool has_column(std::string_view name) const;
  /// Returns the columns of `*` or `table.*`, not yet checked with `use_column`.
  std::vector<ScopeColumn> expand_star(const Expression& star);
  /// Applies the grouping of this level to one of its columns.
  TypedSql use_column(const ScopeColumn& column, std::uint32_t position);
  /// Rewrites `value` to its form after grouping, and returns true, if GROUP BY determines it.
  bool match_grouped_expression(TypedSql& value) const;
  /// A correlated result counts as an outer reference.
  NamedQuery* find_named_query(std::string_view name);
  /// Counts the levels, from this one outward, that a subquery within it may be correlated with.
  std::size_t count_enclosing_levels() const;

  StatementState& state;
  Scope* parent = nullptr;
  ScopeTables tables;
  std::deque<NamedQuery> named_queries;
  std::span<const Window> windows;
  Clause clause = Clause::kFrom;

  std::vector<GroupedExpression> grouped_expressions;
  bool has_aggregates = false;
  bool has_set_returning_calls = false;
  /// The error to report if this level turns out to be grouped.
  std::optional<Error> grouping_error;
  /// References to columns of this level, and from within it to those of outer levels.
  std::size_t local_reference_count = 0;
  std::size_t outer_reference_count = 0;
  /// The references to columns of this level in a join condition.
  std::vector<ColumnUse> column_uses;
};

/// Sets the clause of a scope for its lifetime.
class ClauseGuard {
 public:
  ClauseGuard(Scope& scope, Clause clause)
      : scope_(scope), previous_(std::exchange(scope.clause, clause)) {}
  ClauseGuard(const ClauseGuard&) = delete;
  ~ClauseGuard() { scope_.clause = previous_; }

 private:
  Scope& scope_;
  Clause previous_;
};

}  // namespace fenceline::dialect
