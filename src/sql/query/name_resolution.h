#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "log/table_change.h"
#include "sql/query/statement_context.h"
#include "sql/query/table_name.h"

/// Resolves names through search_path, in the snapshot of a statement.
namespace fenceline {

/// True for pg_catalog, information_schema and fenceline, which hold only views.
bool is_system_schema(std::string_view schema);

/// Returns the schemas of search_path that exist.
std::vector<std::string> get_search_schemas(const StatementContext& context);

/// Returns null if no stored table has that name.
const TableEntry* find_table(const StatementContext& context, const TableName& name);
/// Errors: kUndefinedTable.
[[nodiscard]] Result<const TableEntry*> resolve_table(const StatementContext& context,
                                                      const TableName& name);
/// Returns the table that has the index `name`, or null.
const TableEntry* find_index_owner(const StatementContext& context, const TableName& name);

/// Returns the full name of a table to be created.
/// Errors: kInvalidSchemaName; kInsufficientPrivilege for a system schema.
[[nodiscard]] Result<QualifiedName> resolve_new_name(const StatementContext& context,
                                                     const TableName& name);

}  // namespace fenceline
