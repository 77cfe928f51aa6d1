#include "sql/ddl/ddl_execution.h"
#include "sql/query/authorization.h"
#include "sql/query/name_resolution.h"
#include "sql/query/privileges.h"
#include "sql/query/system_definition.h"
#include "sql/query/table_locking.h"

namespace fenceline::ddl {
namespace {

/// The keys of a new table, which are added once it has all its columns.
struct TableKeys {
  std::vector<PrimaryKeyConstraint> primary_keys;
  std::vector<std::vector<std::string>> indexes;
};

std::unexpected<Error> make_duplicate_relation_error(std::string_view name) {
  return make_error(ErrorCode::kDuplicateTable, "relation \"{}\" already exists", name);
}

Status check_creator(const SessionAuthorization& user, const std::string& schema) {
  const SystemDefinition& system = *user.system;
  const auto definition = system.schemas.find(schema);
  if (definition != system.schemas.end()) {
    const std::set<UserId>& creators = definition->second.creators;
    if (user.is_superuser || creators.contains(user.user_id) || creators.contains(kPublicUserId))
      return {};
  } else if (!is_system_schema(schema)) {
    return make_undefined_schema_error(schema);
  }
  return make_error(ErrorCode::kInsufficientPrivilege, "permission denied for schema {}", schema);
}

/// Returns the schema of the new table `name`, which no other transaction can then drop.
Task<Result<std::string>> lock_target_schema(Environment& environment, const TableName& name) {
  StatementContext& context = environment.context;
  std::string schema = name.schema;
  if (schema.empty()) {
    const std::vector<std::string> schemas = get_search_schemas(context);
    if (schemas.empty())
      co_return make_error(ErrorCode::kInvalidSchemaName,
                           "no schema has been selected to create in");
    schema = schemas.front();
  }
  CO_RETURN_IF_ERROR(check_creator(*context.authorization, schema));
  CO_RETURN_IF_ERROR(co_await lock_schema(context, schema, LockMode::kShared));
  CO_RETURN_IF_ERROR(check_creator(*context.authorization, schema));
  co_return schema;
}

std::vector<std::string> get_column_names(const TableDefinition& definition,
                                          const std::vector<ColumnId>& columns) {
  std::vector<std::string> names;
  for (const ColumnId id : columns) names.push_back(definition.get_column(id).name);
  return names;
}

Task<Status> add_element(Environment& environment, TableEditor& editor, TableKeys& keys,
                         const ColumnSpecification& specification) {
  CO_ASSIGN_OR_RETURN(ColumnDefinition column, co_await make_column(environment, specification));
  column.initial_value = Null();
  if (specification.primary_key_name)
    keys.primary_keys.push_back({*specification.primary_key_name, {specification.name}});
  co_return editor.add_column(std::move(column));
}

Task<Status> add_element(Environment&, TableEditor&, TableKeys& keys,
                         const PrimaryKeyConstraint& key) {
  keys.primary_keys.push_back(key);
  co_return Status();
}

Task<Status> add_element(Environment& environment, TableEditor& editor, TableKeys& keys,
                         const LikeClause& like) {
  const StatementContext& context = environment.context;
  CO_ASSIGN_OR_RETURN(const TableEntry* entry, resolve_table(context, like.source));
  CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
  const TableDefinition& source = *version->definition;
  CO_RETURN_IF_ERROR(
      check_privileges(*context.authorization, source, like.source.name, kSelectPrivilege));
  for (ColumnDefinition column : source.columns) {
    column.initial_value = Null();
    if (!like.includes_defaults) column.default_expression.clear();
    CO_RETURN_IF_ERROR(editor.add_column(std::move(column)));
  }
  if (!like.includes_indexes) co_return Status();
  if (!source.primary_key.empty())
    keys.primary_keys.push_back({"", get_column_names(source, source.primary_key)});
  for (const IndexDefinition& index : source.indexes)
    keys.indexes.push_back(get_column_names(source, index.columns));
  co_return Status();
}

}  // namespace

Task<Status> execute(Environment& environment, const CreateTable& statement) {
  StatementContext& context = environment.context;
  QualifiedName name{.name = statement.name.name};
  CO_ASSIGN_OR_RETURN(name.schema, co_await lock_target_schema(environment, statement.name));
  CO_ASSIGN_OR_RETURN(const UserId owner, co_await lock_referenced_user(environment, ""));
  CO_ASSIGN_OR_RETURN(const bool is_unused, co_await lock_unused_name(context, name));
  if (!is_unused)
    co_return environment.skip_if(statement.if_not_exists,
                                  make_duplicate_relation_error(name.name));

  TableEditor editor(environment.get_transaction(), name, owner);
  TableKeys keys;
  const auto start_addition = [&](const auto& element) {
    return add_element(environment, editor, keys, element);
  };
  for (const TableElement& element : statement.elements)
    CO_RETURN_IF_ERROR(co_await std::visit(start_addition, element));
  for (const PrimaryKeyConstraint& key : keys.primary_keys)
    CO_RETURN_IF_ERROR(co_await editor.set_primary_key(key.name, key.columns));
  if (statement.partition_method != PartitionMethod::kNone) {
    CO_RETURN_IF_ERROR(
        editor.set_partitioning(statement.partition_method, statement.partition_column));
  }
  for (const std::vector<std::string>& columns : keys.indexes)
    CO_RETURN_IF_ERROR(co_await editor.add_index("", columns));
  // CREATE may have been revoked during the waits for the names.
  CO_RETURN_IF_ERROR(co_await renew_context(context));
  CO_RETURN_IF_ERROR(check_creator(*context.authorization, name.schema));
  editor.finish();
  co_return Status();
}

Task<Status> execute(Environment& environment, const DropTable& statement) {
  std::set<TableId> tables;
  for (const TableName& name : statement.names) {
    CO_ASSIGN_OR_RETURN(const auto table,
                        co_await environment.lock_owned_table(name, statement.if_exists));
    if (table) tables.insert(table->entry.id);
  }
  for (const TableId table : tables) environment.get_transaction().drop_table(table);
  co_return Status();
}

Task<Status> execute(Environment& environment, const TruncateTable& statement) {
  for (const TruncateTarget& target : statement.targets) {
    CO_ASSIGN_OR_RETURN(const TableState table,
                        co_await lock_table(environment.context, target.name, kTruncatePrivilege));
    if (target.has_only_keyword &&
        table.version->definition->partition_method != PartitionMethod::kNone) {
      co_return make_error(ErrorCode::kWrongObjectType,
                           "cannot truncate the partitioned table \"{}\" with ONLY", target.name);
    }
    TableEditor editor(environment.get_transaction(), table);
    for (std::size_t index = 0; index < editor.get_partitions().size(); ++index)
      editor.truncate_partition(index);
    editor.finish();
  }
  co_return Status();
}

Task<Status> execute(Environment& environment, const CreateIndex& statement) {
  CO_ASSIGN_OR_RETURN(const auto table, co_await environment.lock_owned_table(statement.table));
  if (statement.has_only_keyword &&
      table->version->definition->partition_method != PartitionMethod::kNone) {
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "CREATE INDEX ON ONLY is not supported for the partitioned table \"{}\"",
                         statement.table);
  }
  if (!statement.name.empty()) {
    const QualifiedName name{table->entry.name.schema, statement.name};
    CO_ASSIGN_OR_RETURN(const bool is_unused, co_await lock_unused_name(environment.context, name));
    if (!is_unused)
      co_return environment.skip_if(statement.if_not_exists,
                                    make_duplicate_relation_error(name.name));
  }
  TableEditor editor(environment.get_transaction(), *table);
  if (statement.is_concurrent) {
    CO_ASSIGN_OR_RETURN(std::string name,
                        co_await editor.define_index(statement.name, statement.columns));
    environment.unfinished_index = {table->entry.id, std::move(name)};
  } else {
    CO_RETURN_IF_ERROR(co_await editor.add_index(statement.name, statement.columns));
  }
  editor.finish();
  co_return Status();
}

Task<Status> execute(Environment& environment, const DropIndex& statement) {
  for (const TableName& name : statement.names) {
    CO_ASSIGN_OR_RETURN(const auto table,
                        co_await lock_relation(environment.context, name, kOwnership));
    if (!table) {
      CO_RETURN_IF_ERROR(environment.skip_if(
          statement.if_exists,
          make_error(ErrorCode::kUndefinedObject, "index \"{}\" does not exist", name)));
      continue;
    }
    TableEditor editor(environment.get_transaction(), *table);
    CO_RETURN_IF_ERROR(editor.drop_index(name.name));
    editor.finish();
  }
  co_return Status();
}

}  // namespace fenceline::ddl
