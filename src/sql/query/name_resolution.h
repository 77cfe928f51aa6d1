#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/table_version.h"
#include "log/table_change.h"
#include "sql/query/statement_context.h"
#include "sql/query/table_name.h"

/// The tables as a statement sees them: its snapshot with its transaction's changes, through
/// search_path. An entry is valid until the transaction changes or locks a table.
namespace fenceline {

/// True for pg_catalog, information_schema and fenceline, in which statements see only views.
bool is_system_schema(std::string_view schema);

/// Returns the schemas of search_path that exist, except for system schemas.
std::vector<std::string> get_search_schemas(const StatementContext& context);

/// Returns the schemas in which `name` is searched. They need not exist, because the history has
/// the tables of dropped ones.
std::vector<std::string> list_candidate_schemas(const StatementContext& context,
                                                const TableName& name);

/// Returns the table that has `name` or has an index of that name, or null.
const TableEntry* find_relation(const StatementContext& context, const TableName& name);
bool resolves_to_table(const StatementContext& context, const TableName& name, TableId table);
/// Returns null if no stored table has that name.
const TableEntry* find_table(const StatementContext& context, const TableName& name);
/// Errors: kUndefinedTable.
[[nodiscard]] Result<const TableEntry*> resolve_table(const StatementContext& context,
                                                      const TableName& name);
std::unexpected<Error> make_undefined_table_error(const TableName& name);
std::vector<const TableEntry*> list_tables(const StatementContext& context);
/// `as_of` is as in `TableName`. Returns null if there is no such relation.
const TableEntry* find_table_by_id(const StatementContext& context, TableId id,
                                   const std::string& as_of = {});
/// Returns the entries that have `referenced_tables`, sorted by ID.
std::vector<const TableEntry*> list_dependent_tables(const StatementContext& context);

/// Returns null if the version is not in memory.
std::shared_ptr<const TableVersion> find_loaded_version(const StatementContext& context,
                                                        const TableEntry& entry);
Task<Result<std::shared_ptr<const TableVersion>>> load_version(const StatementContext& context,
                                                               const TableEntry& entry);

}  // namespace fenceline
