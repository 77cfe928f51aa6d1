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

/// Returns the expression with the present names of its columns.
std::string format_check(const TableDefinition& table, const CheckDefinition& check);

/// `rows` has every column of `table`. Errors: kCheckViolation; those of the expressions.
Task<Status> check_new_rows(const StatementContext& context, std::string_view table_name,
                            std::shared_ptr<const TableDefinition> table, const RowBatch& rows);

std::unexpected<Error> make_check_error(std::string_view table_name, const CheckDefinition& check);

/// A `TableEditor::CheckValidator`, after `context`.
Task<Status> validate_check(const StatementContext& context, const QualifiedName& name,
                            std::shared_ptr<const TableVersion> table,
                            const CheckDefinition& check);

}  // namespace fenceline
