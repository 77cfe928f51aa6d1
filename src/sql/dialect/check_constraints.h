#pragma once

#include "catalog/table_version.h"
#include "sql/query/query_plan.h"

/// Evaluates CHECK constraints as queries, so that they have the semantics of every other
/// expression. See journal/constraints.md.
namespace fenceline {

/// What such a query reads as `kCheckedRowsName`: stored rows, or else `new_rows`.
struct CheckedRows {
  std::shared_ptr<const TableDefinition> definition;
  std::shared_ptr<const TableVersion> stored_rows;
  RowBatch new_rows;
};

inline const TableName kCheckedRowsName{"fenceline", "checked_rows"};

/// Returns the constraint with the SQL text `expression`, without a name.
/// Errors: those of binding it in a WHERE clause.
Task<Result<CheckDefinition>> define_check(const StatementContext& context,
                                           std::string_view table_name,
                                           const TableDefinition& table,
                                           std::string_view expression);

/// Returns `check` of the table `former` for `changed`, in which columns have other types. Literals
/// and implicit casts keep the types that they had. Errors: those of binding it.
Task<Result<CheckDefinition>> convert_check(StatementContext context, std::string_view table_name,
                                            const TableDefinition& former,
                                            const TableDefinition& changed, CheckDefinition check);

struct ColumnExpression {
  /// Without a name.
  CheckDefinition stored;
  /// kUnknown for a string literal or NULL.
  DataType type;
  /// Whether its value depends only on the row.
  bool is_immutable = false;
  /// Whether it is a column, with at most one cast.
  bool is_column = false;
};

/// Like `define_check`, for an expression of any type.
Task<Result<ColumnExpression>> define_column_expression(const StatementContext& context,
                                                        std::string_view table_name,
                                                        const TableDefinition& table,
                                                        std::string_view expression);

/// Returns `context` with `rows` as `kCheckedRowsName`.
StatementContext make_check_context(StatementContext context, CheckedRows rows);

/// Returns the expression of the generated `column`, like `format_check`.
std::string format_generation(const TableDefinition& table, const ColumnDefinition& column);
/// Returns the expression with the present names of its columns.
std::string format_check(const TableDefinition& table, const CheckDefinition& check);

/// `rows` has every column of `table`. Errors: kCheckViolation; those of the expressions.
Task<Status> check_new_rows(const StatementContext& context, std::string_view table_name,
                            std::shared_ptr<const TableDefinition> table, const RowBatch& rows);

/// A condition that no row may make false.
struct RowCheck {
  /// Returns whether a row passes. As the condition of a CASE, each term guards the later ones.
  std::string format_test() const {
    return fmt::format("CASE WHEN NOT ({}) THEN false ELSE true END", condition);
  }

  /// With the present names of the columns.
  std::string condition;
  Error error;
};

/// Returns the constraints of the domains of `table`, and then its CHECK constraints.
std::vector<RowCheck> list_row_checks(std::string_view table_name, const TableDefinition& table);

/// Returns a table whose only column, `value`, has `domain`.
TableDefinition define_domain_table(const UserType& domain);

/// A `TableEditor::CheckValidator`, after `context`.
Task<Status> validate_check(const StatementContext& context, const QualifiedName& name,
                            std::shared_ptr<const TableVersion> table,
                            const CheckDefinition& check);

}  // namespace fenceline
