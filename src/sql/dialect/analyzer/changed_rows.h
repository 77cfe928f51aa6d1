#pragma once

#include <map>

#include "sql/dialect/analyzer/translation.h"

/// What the translations of INSERT, UPDATE, DELETE and MERGE share.
namespace fenceline::dialect {

/// The rows that a statement changes.
struct ChangedRows {
  TranslatedQuery select_columns(const std::vector<ScopeColumn>& columns) const;
  /// Moves the source into an inner query, which computes each column of `tables` once.
  void nest_source(StatementState& state);

  /// Empty for an INSERT that replaces no row.
  std::optional<ScopeColumn> row_id;
  std::string distinct_sql;
  /// From FROM on.
  std::string source_sql;
  /// The tables that RETURNING sees. The first is the target, with the new values.
  ScopeTables tables;
  /// Those of `tables` that are `old` and `new`.
  ScopeTables row_versions;
  /// For each column of an INSERT, the values in all rows, if they are constants.
  std::map<std::size_t, std::vector<std::string>> constant_values;
};

/// The table that a statement changes.
struct ChangeTarget {
  /// Returns the index of each of `names`.
  std::vector<std::size_t> find_columns(std::span<const std::string> names,
                                        ErrorCode duplicate_code) const;
  /// Returns the columns that receive the `value_count` values of each inserted row.
  std::vector<std::size_t> find_insert_columns(std::span<const std::string> names,
                                               std::size_t value_count) const;
  std::vector<ScopeColumn> translate_defaults(StatementState& state) const;
  /// Returns the columns of the first table of `scope` after a SET clause.
  std::vector<ScopeColumn> apply_assignments(std::span<const Assignment> assignments,
                                             Scope& scope) const;

  const FromItem& item;
  Relation relation;
};

TypedSql coerce_to_column(TypedSql value, const RelationColumn& column);
/// `expression` may be DEFAULT.
TypedSql translate_new_value(const Expression& expression, const RelationColumn& column,
                             Scope& scope);
/// Refers to the table that is bound next.
ScopeColumn make_row_id(const StatementState& state);
/// A condition that holds if `number` is 1, and otherwise throws kCardinalityViolation.
std::string make_first_change_check(std::string_view number, std::string_view command);

}  // namespace fenceline::dialect
