#include "sql/query/name_resolution.h"

#include "sql/query/system_definition.h"
#include "transaction/transaction.h"

namespace fenceline {
namespace {

const std::string& expand_schema(const StatementContext& context, const std::string& schema) {
  return schema == "$user" ? context.authorization->identity.user : schema;
}

const TableEntry* find_in_schema(const StatementContext& context, const std::string& schema,
                                 const std::string& name) {
  if (is_system_schema(schema)) return nullptr;
  const QualifiedName full_name{schema, name};
  return context.transaction
             ? context.transaction->get_write_set().find_relation(*context.snapshot, full_name)
             : context.snapshot->find_relation(full_name);
}

}  // namespace

bool is_system_schema(std::string_view schema) {
  return schema == "pg_catalog" || schema == "information_schema" || schema == "fenceline";
}

std::vector<std::string> get_search_schemas(const StatementContext& context) {
  std::vector<std::string> schemas;
  for (const std::string& item : context.settings->search_path) {
    const std::string& schema = expand_schema(context, item);
    if (context.authorization->system->schemas.contains(schema)) schemas.push_back(schema);
  }
  return schemas;
}

const TableEntry* find_relation(const StatementContext& context, const TableName& name) {
  if (!name.schema.empty()) return find_in_schema(context, name.schema, name.name);
  for (const std::string& item : context.settings->search_path) {
    if (const TableEntry* entry = find_in_schema(context, expand_schema(context, item), name.name))
      return entry;
  }
  return nullptr;
}

bool resolves_to_table(const StatementContext& context, const TableName& name, TableId table) {
  const TableEntry* entry = find_relation(context, name);
  return entry != nullptr && entry->id == table;
}

const TableEntry* find_table(const StatementContext& context, const TableName& name) {
  const TableEntry* entry = find_relation(context, name);
  return entry && entry->name.name == name.name ? entry : nullptr;
}

Result<const TableEntry*> resolve_table(const StatementContext& context, const TableName& name) {
  if (const TableEntry* entry = find_table(context, name)) return entry;
  return make_undefined_table_error(name);
}

std::unexpected<Error> make_undefined_table_error(const TableName& name) {
  return make_error(ErrorCode::kUndefinedTable, "relation \"{}\" does not exist", name);
}

std::vector<const TableEntry*> list_tables(const StatementContext& context) {
  std::vector<const TableEntry*> entries =
      context.transaction ? context.transaction->get_write_set().list_tables(*context.snapshot)
                          : context.snapshot->list_tables();
  std::erase_if(entries,
                [](const TableEntry* entry) { return is_system_schema(entry->name.schema); });
  return entries;
}

std::shared_ptr<const TableVersion> find_loaded_version(const StatementContext& context,
                                                        const TableEntry& entry) {
  if (context.transaction) {
    if (auto version = context.transaction->get_write_set().find_version(entry.id)) return version;
  }
  return context.catalog->find_loaded_table(entry);
}

Task<Result<std::shared_ptr<const TableVersion>>> load_version(const StatementContext& context,
                                                               const TableEntry& entry) {
  if (auto version = find_loaded_version(context, entry)) co_return version;
  co_return co_await context.catalog->load_table(entry, context.interruption.get());
}

}  // namespace fenceline
