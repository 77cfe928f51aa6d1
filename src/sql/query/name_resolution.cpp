#include "sql/query/name_resolution.h"

#include "sql/query/past_tables.h"
#include "sql/query/system_definition.h"
#include "transaction/transaction.h"

namespace fenceline {
namespace {

const std::string& expand_schema(const StatementContext& context, const std::string& schema) {
  return schema == "$user" ? context.authorization->role_name : schema;
}

const TableEntry* find_in_schema(const StatementContext& context, const std::string& schema,
                                 const std::string& name, const CatalogSnapshot* past) {
  if (is_system_schema(schema)) return nullptr;
  const QualifiedName full_name{schema, name};
  if (past != nullptr) return past->find_relation(full_name);
  return context.transaction
             ? context.transaction->get_write_set().find_relation(*context.snapshot, full_name)
             : context.snapshot->find_relation(full_name);
}

/// `past` is null for today's tables.
const TableEntry* search_schemas(const StatementContext& context, const TableName& name,
                                 const CatalogSnapshot* past) {
  if (!name.schema.empty()) return find_in_schema(context, name.schema, name.name, past);
  for (const std::string& item : context.settings->search_path) {
    if (const auto* entry = find_in_schema(context, expand_schema(context, item), name.name, past))
      return entry;
  }
  return nullptr;
}

const CatalogSnapshot* find_past_snapshot(const StatementContext& context, const TableName& name) {
  return context.past_tables ? context.past_tables->find_snapshot(name) : nullptr;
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

std::vector<std::string> list_candidate_schemas(const StatementContext& context,
                                                const TableName& name) {
  if (!name.schema.empty()) return {name.schema};
  std::vector<std::string> schemas;
  for (const std::string& item : context.settings->search_path)
    schemas.push_back(expand_schema(context, item));
  return schemas;
}

const TableEntry* find_relation(const StatementContext& context, const TableName& name) {
  const CatalogSnapshot* past = find_past_snapshot(context, name);
  if (past == nullptr) return name.as_of.empty() ? search_schemas(context, name, nullptr) : nullptr;
  if (const TableEntry* entry = search_schemas(context, name, past)) return entry;
  // The table has been renamed since.
  const TableEntry* current = search_schemas(context, name, nullptr);
  return current && current->name.name == name.name ? past->find_table(current->id) : nullptr;
}

bool resolves_to_table(const StatementContext& context, const TableName& name, TableId table) {
  const TableEntry* entry = find_relation(context, name);
  return entry != nullptr && entry->id == table;
}

const TableEntry* find_table(const StatementContext& context, const TableName& name) {
  const TableEntry* entry = find_relation(context, name);
  if (entry == nullptr || entry->name.name == name.name) return entry;
  return std::ranges::contains(entry->index_names, name.name) ? nullptr : entry;
}

Result<const TableEntry*> resolve_table(const StatementContext& context, const TableName& name) {
  if (const TableEntry* entry = find_table(context, name)) return entry;
  if (const CatalogSnapshot* past = find_past_snapshot(context, name)) {
    return make_error(ErrorCode::kUndefinedTable, "relation \"{}\" did not exist at lsn={}", name,
                      past->get_lsn());
  }
  if (name.as_of.empty()) return make_undefined_table_error(name);
  return make_error(ErrorCode::kFeatureNotSupported, "AS OF is not supported in a stored query");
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

const TableEntry* find_table_by_id(const StatementContext& context, TableId id,
                                   const std::string& as_of) {
  if (const CatalogSnapshot* past = find_past_snapshot(context, {.as_of = as_of}))
    return past->find_table(id);
  if (!context.transaction || !context.transaction->get_write_set().is_open(id))
    return context.snapshot->find_table(id);
  const auto& current = context.transaction->get_write_set().get_tables().at(id).current;
  return current ? &current->entry : nullptr;
}

std::vector<const TableEntry*> list_dependent_tables(const StatementContext& context) {
  std::vector<const TableEntry*> entries = context.snapshot->list_dependent_tables();
  if (context.transaction) {
    const WriteSet& write_set = context.transaction->get_write_set();
    std::erase_if(entries, [&](const TableEntry* entry) { return write_set.is_open(entry->id); });
    for (const auto& [id, table] : write_set.get_tables()) {
      if (table.current && !table.current->entry.referenced_tables.empty())
        entries.push_back(&table.current->entry);
    }
  }
  std::ranges::sort(entries, {}, &TableEntry::id);
  return entries;
}

std::shared_ptr<const TableVersion> find_loaded_version(const StatementContext& context,
                                                        const TableEntry& entry) {
  if (context.past_tables && context.past_tables->find_position(entry))
    return context.past_tables->find_loaded_version(context, entry);
  if (context.transaction) {
    if (auto version = context.transaction->get_write_set().find_version(entry.id)) return version;
  }
  return context.catalog->find_loaded_table(entry);
}

Task<Result<std::shared_ptr<const TableVersion>>> load_version(const StatementContext& context,
                                                               const TableEntry& entry) {
  if (auto version = find_loaded_version(context, entry)) co_return version;
  if (context.past_tables && context.past_tables->find_position(entry))
    co_return co_await context.past_tables->load_version(context, entry);
  co_return co_await context.catalog->load_table(entry, context.interruption.get());
}

}  // namespace fenceline
