#pragma once

#include "common/task.h"
#include "log/table_change.h"
#include "sql/query/regclass_literals.h"
#include "sql/query/statement_context.h"

/// The strings of stored SQL text that PostgreSQL resolves to a relation or a type at its creation.
namespace fenceline {

/// Returns null unless `literal` names a stored table, view or sequence.
const TableEntry* find_named_relation(const StatementContext& context, const NameLiteral& literal);
/// Returns null for a built-in type.
const TableEntry* find_named_type(const StatementContext& context, const NameLiteral& literal);

/// Adds the schema to each such string of `query`. Errors: kUndefinedTable; kFeatureNotSupported
/// for an index or a partition, on which no view can depend.
Task<Result<std::string>> qualify_relation_constants(const StatementContext& context,
                                                     std::string query);
/// Then `replace_type_names` finds them. Errors: kUndefinedObject.
Task<Result<std::string>> qualify_type_constants(const StatementContext& context, std::string text);

}  // namespace fenceline
