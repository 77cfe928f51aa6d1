#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/result.h"
#include "schema/result_column.h"

/// Translates a PostgreSQL statement into one DuckDB SELECT that gives PostgreSQL's answer.
///
/// The translation resolves every name, type and overload by PostgreSQL's rules. DuckDB receives
/// only generated names, quoted constants and allowlisted functions, so a statement cannot reach
/// any other feature of DuckDB.
namespace fenceline {

struct RelationColumn {
  std::string name;
  DataType type;
  /// The PostgreSQL expression that INSERT and `SET column = DEFAULT` store; empty for NULL.
  std::string default_expression;
  bool is_in_primary_key = false;
};

/// A table or a system view.
struct Relation {
  /// A DuckDB FROM item without an alias: a quoted name, a table function call or a subquery in
  /// parentheses. It yields `columns` in order, with the types of `to_duckdb_type`. The target of
  /// a row change also has the BIGINT column or virtual column `rowid`.
  std::string duckdb_sql;
  std::vector<RelationColumn> columns;
  std::string primary_key_name;
  bool is_partitioned = false;
};

/// kMerge is only the kind of a statement, whose target is resolved for each of its actions.
enum class RelationUse : std::uint8_t { kSelect, kInsert, kUpdate, kDelete, kMerge };

/// One overload of a scalar function.
struct FunctionSignature {
  std::string name;
  std::vector<DataType> argument_types;
  DataType result_type;
  /// A DuckDB expression of type `to_duckdb_type(result_type)`, in which {0}, {1}, ... stand for
  /// the arguments.
  std::string duckdb_sql;
};

struct TranslationContext {
  /// Called for each table reference that is not a WITH query. `schema` is empty if the name is
  /// unqualified. A write target whose columns the statement reads is also resolved with kSelect,
  /// and the table that FOR UPDATE locks with kUpdate.
  std::function<Result<Relation>(const std::string& schema, const std::string& name, RelationUse)>
      resolve_relation;
  /// Extends the allowlist. CURRENT_USER and the like call the function of that name, and so does a
  /// cast to an OID alias type, such as `regclass`.
  std::span<const FunctionSignature> additional_functions;
  /// The types that the client declared. Missing and kUnknown ones are inferred.
  std::span<const DataType> parameter_types;
};

enum class ExplainMode : std::uint8_t { kNone, kPlan, kAnalyze };

/// A condition `column = value` that every row read from a relation must satisfy.
struct RequiredValue {
  std::string column;
  /// A string literal, or the index of a parameter.
  std::variant<std::string, std::size_t> value;
};

struct TranslatedStatement {
  RelationUse kind = RelationUse::kSelect;
  ExplainMode explain_mode = ExplainMode::kNone;
  /// A SELECT whose parameters are a subset of $1, $2, ... It yields, in this order:
  /// if `has_row_ids`, the `rowid` of each replaced or deleted row, once, or NULL for a new row;
  /// for INSERT, UPDATE and MERGE, every column of the new row, cast to the column's type;
  /// for MERGE, a BOOLEAN that is false if the row is only deleted;
  /// then `result_columns`.
  std::string duckdb_sql;
  std::vector<DataType> parameter_types;
  /// The select list, or the RETURNING list.
  std::vector<ResultColumn> result_columns;
  /// True for UPDATE, DELETE, MERGE and INSERT with ON CONFLICT DO UPDATE.
  bool has_row_ids = false;
  bool has_conflict_clause = false;
  /// For a SELECT from one relation, those among the terms of its WHERE. They do not apply to the
  /// relations of subqueries, and `duckdb_sql` still checks them.
  std::vector<RequiredValue> required_values;
};

/// Only parses what `translate_statement` translates.
[[nodiscard]] Status check_query_syntax(std::string_view sql);

/// Translates one SELECT, VALUES, TABLE, INSERT, UPDATE, DELETE or MERGE, with optional WITH and
/// EXPLAIN.
/// Errors have PostgreSQL's codes; kFeatureNotSupported for valid SQL outside the supported subset.
[[nodiscard]] Result<TranslatedStatement> translate_statement(std::string_view sql,
                                                              const TranslationContext& context);

}  // namespace fenceline
