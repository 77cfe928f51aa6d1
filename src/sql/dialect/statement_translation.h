#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/result.h"
#include "schema/result_column.h"
#include "sql/dialect/binder/statement_binding.h"
#include "sql/dialect/sequence_call_order.h"

/// Translates a bound statement into one DuckDB SELECT that gives PostgreSQL's answer.
///
/// DuckDB receives only generated names, quoted constants and allowlisted functions, so a statement
/// cannot reach any other feature of DuckDB.
namespace fenceline {

/// A condition `column = value` that every row read from a relation must satisfy.
struct RequiredValue {
  std::string column;
  /// A string literal, or the index of a parameter.
  std::variant<std::string, std::size_t> value;
};

/// Likewise, an inclusive bound of a bigint or timestamptz column.
struct RequiredBound {
  std::string column;
  bool is_minimum = false;
  bool is_maximum = false;
  /// A literal, or the index of a parameter.
  std::variant<std::int64_t, std::size_t> value;
};

struct TranslatedStatement {
  RelationUse kind = RelationUse::kSelect;
  ExplainMode explain_mode = ExplainMode::kNone;
  /// A SELECT whose parameters are a subset of $1, $2, ... It yields, in this order:
  /// if `has_row_ids`, the `rowid` of each replaced or deleted row, or NULL for a new row;
  /// for INSERT, UPDATE and MERGE, every column of the new row, cast to the column's type;
  /// for MERGE, a BOOLEAN that is false if the row is only deleted;
  /// then `result_columns`; with `row_lock`, the number of first rows that the caller must lock but
  /// skip, and the `rowid` of the locked table.
  /// The join of an UPDATE, DELETE or MERGE can repeat a `rowid`.
  std::string duckdb_sql;
  std::vector<DataType> parameter_types;
  /// The select list, or the RETURNING list. An unconstrained numeric may have become a decimal.
  std::vector<ResultColumn> result_columns;
  /// True for UPDATE, DELETE, MERGE and INSERT with ON CONFLICT DO UPDATE.
  bool has_row_ids = false;
  bool has_conflict_clause = false;
  /// Whether the caller must apply ON CONFLICT DO NOTHING, for all keys of the table.
  bool skips_conflicts = false;
  /// Whether each row of the target alone decides whether the statement takes it, and the statement
  /// reads no other row. Then a second run for the rows of the first is PostgreSQL's recheck.
  bool is_row_local = false;
  /// These three are about a SELECT. The last two disregard its subqueries.
  bool is_volatile = false;
  SequenceCallOrder sequence_call_order;
  bool has_order_by = false;
  bool has_set_returning_call = false;
  std::optional<RowLockClause> row_lock;
  /// Set for a SELECT with LIMIT or OFFSET. If it has only LIMIT, the count starts at this index of
  /// `duckdb_sql`.
  std::optional<std::size_t> limit_position;
  bool reads_catalog = false;
  /// For a SELECT from one relation, those among the terms of its WHERE. They do not apply to the
  /// relations of subqueries, and `duckdb_sql` still checks them.
  std::vector<RequiredValue> required_values;
  /// See `BoundStatement::sequences`.
  std::vector<SequenceReference> sequences;
  std::vector<RequiredBound> required_bounds;
};

/// Errors: kFeatureNotSupported for what DuckDB cannot compute as PostgreSQL does;
/// kStatementTooComplex if the SQL exceeds `max_length` bytes or is far longer than the statement.
[[nodiscard]] Result<TranslatedStatement> translate_statement(
    const dialect::BoundStatement& statement,
    std::size_t max_length = std::numeric_limits<std::size_t>::max());

/// Binds `sql` first.
[[nodiscard]] inline Result<TranslatedStatement> translate_statement(
    std::string_view sql, const BindingContext& context) {
  ASSIGN_OR_RETURN(const auto statement, dialect::bind_statement(sql, context));
  return translate_statement(*statement);
}

}  // namespace fenceline
