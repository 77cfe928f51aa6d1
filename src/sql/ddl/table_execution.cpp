#include "sql/ddl/expression_locks.h"
#include "sql/ddl/foreign_key_dependencies.h"
#include "sql/ddl/role_execution.h"
#include "sql/ddl/sequence_ownership.h"
#include "sql/ddl/type_uses.h"
#include "sql/dialect/check_constraints.h"
#include "sql/query/authorization.h"
#include "sql/query/name_resolution.h"
#include "sql/query/partition_tables.h"
#include "sql/query/privileges.h"
#include "sql/query/sequence_access.h"
#include "sql/query/system_definition.h"
#include "sql/query/table_locking.h"
#include "sql/query/user_types.h"

namespace fenceline::ddl {
namespace {

/// The lock of CONCURRENTLY, behind whose wait the table's later writers do not queue.
constexpr RelationLock kYieldingLock{.wait_policy = LockWaitPolicy::kYield};

/// What a new table receives once it has all its columns.
struct TableAdditions {
  std::vector<Constraint> constraints;
  std::vector<std::pair<LikeClause, std::shared_ptr<const TableDefinition>>> sources;
  /// These need the ID of the table.
  std::vector<AddIdentity> sequences;
  /// The defaults that name a sequence, which may be one of those.
  std::vector<SetColumnDefault> sequence_defaults;
  /// The name and the expression of each generated column.
  std::vector<std::pair<std::string, std::string>> generations;
};

std::unexpected<Error> make_duplicate_relation_error(std::string_view name) {
  return make_error(ErrorCode::kDuplicateTable, "relation \"{}\" already exists", name);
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

Task<Status> add_element(Environment& environment, TableEditor& editor, TableAdditions& additions,
                         ColumnSpecification specification) {
  if (std::vector<std::string>& defaults = specification.default_expressions;
      defaults.size() == 1 && specification.sequences.empty() &&
      specification.generation_expressions.empty() && !list_sequence_names(defaults[0]).empty())
    additions.sequence_defaults.push_back({specification.name, std::exchange(defaults, {})[0]});
  CO_ASSIGN_OR_RETURN(ColumnDefinition column, co_await make_column(environment, specification));
  column.initial_value = Null();
  std::ranges::copy(specification.constraints, std::back_inserter(additions.constraints));
  for (const IdentitySpecification& sequence : specification.sequences)
    additions.sequences.push_back({column.name, sequence});
  for (const std::string& expression : specification.generation_expressions)
    additions.generations.emplace_back(column.name, expression);
  co_return editor.add_column(std::move(column));
}

Task<Status> add_element(Environment&, TableEditor&, TableAdditions& additions,
                         const Constraint& constraint) {
  additions.constraints.push_back(constraint);
  co_return Status();
}

/// Does not lock the source, whose partitions another transaction may be changing.
Task<Result<std::shared_ptr<const TableDefinition>>> load_like_source(StatementContext& context,
                                                                      const LikeClause& like) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto parent, co_await find_parent_table(context, like.source));
    CO_ASSIGN_OR_RETURN(const TableEntry* entry,
                        resolve_table(context, parent.value_or(like.source)));
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
    const TableDefinition& source = *version->definition;
    CO_RETURN_IF_ERROR(
        check_privileges(*context.authorization, source, like.source.name, kSelectPrivilege));
    if (source.sequence || source.user_type)
      co_return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a table", like.source);
    if (!like.includes_defaults && !like.includes_constraints && !like.includes_generated)
      co_return version->definition;
    CO_ASSIGN_OR_RETURN(const bool was_locked, co_await lock_named_objects(context, source));
    if (was_locked) co_return version->definition;
  }
}

Task<Status> add_element(Environment& environment, TableEditor& editor, TableAdditions& additions,
                         const LikeClause& like) {
  StatementContext& context = environment.context;
  CO_ASSIGN_OR_RETURN(const auto definition, co_await load_like_source(context, like));
  const TableDefinition& source = *definition;
  for (ColumnDefinition column : source.columns) {
    column.initial_value = Null();
    column.select_default(like.source.name);
    const bool is_identity = column.identity != IdentityKind::kNone;
    if (is_identity && like.includes_identity) {
      CO_ASSIGN_OR_RETURN(IdentitySpecification identity, co_await copy_identity(context, column));
      additions.sequences.push_back({column.name, std::move(identity)});
    }
    column.identity = IdentityKind::kNone;
    if (!like.includes_comments) column.comment.clear();
    if (is_identity || column.is_generated() || !like.includes_defaults)
      column.default_expression = get_domain_default(column);
    if (column.is_generated() && like.includes_generated)
      additions.generations.emplace_back(column.name, format_generation(source, column));
    column.generation_expression.clear();
    column.generation_columns.clear();
    CO_RETURN_IF_ERROR(editor.add_column(std::move(column)));
  }
  additions.sources.emplace_back(like, definition);
  co_return Status();
}

/// Returns false unless `name` is a partition table.
Task<Result<bool>> change_partition_table(Environment& environment, const TableName& name,
                                          std::uint8_t privileges,
                                          void (TableEditor::*change)(std::size_t)) {
  CO_ASSIGN_OR_RETURN(const auto parent,
                      co_await lock_parent_table(environment.context, name, privileges));
  if (!parent) co_return false;
  TableEditor editor = environment.make_editor(*parent);
  CO_ASSIGN_OR_RETURN(const std::size_t index, editor.find_partition(name.name));
  (editor.*change)(index);
  editor.finish();
  co_return true;
}

bool is_foreign_key(const Constraint& constraint) {
  return constraint.kind == Constraint::Kind::kForeignKey;
}

Task<Status> add_constraints(Environment& environment, TableEditor& editor,
                             std::vector<Constraint> constraints) {
  std::ranges::stable_sort(constraints, {}, &Constraint::kind);
  std::set<std::vector<std::string>> keys;
  for (Constraint& constraint : constraints) {
    CO_RETURN_IF_ERROR(co_await environment.begin_step());
    const bool is_unique = constraint.kind == Constraint::Kind::kUnique;
    const bool is_repeated = (is_unique || constraint.kind == Constraint::Kind::kPrimaryKey) &&
                             !keys.insert(constraint.columns).second;
    if (is_repeated && is_unique && constraint.name.empty()) continue;
    if (constraint.kind == Constraint::Kind::kCheck || is_foreign_key(constraint))
      constraint.is_not_valid = false;
    CO_RETURN_IF_ERROR(co_await apply_action(environment, editor, constraint));
  }
  co_return Status();
}

/// Gives the newest index of `editor` its INCLUDE list.
Status include_columns(TableEditor& editor, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const ColumnDefinition* column, editor.find_column(name));
    editor.edit_definition().indexes.back().included_columns.push_back(column->id);
  }
  return {};
}

Task<Status> copy_constraints(TableEditor& editor, const LikeClause& like,
                              const TableDefinition& source) {
  for (CheckDefinition check :
       like.includes_constraints ? source.checks : std::vector<CheckDefinition>()) {
    for (ColumnId& id : check.columns)
      id = editor.find_column(source.get_column(id).name).value()->id;
    if (!like.includes_comments) check.comment.clear();
    CO_RETURN_IF_ERROR(add_check(editor, std::move(check)));
  }
  if (!like.includes_indexes) co_return Status();
  co_return co_await copy_indexes(editor, source, like.includes_comments);
}

}  // namespace

Status check_creator(const SessionAuthorization& user, const std::string& schema) {
  if (can_create_in(user, schema)) return {};
  if (!user.system->schemas.contains(schema) && !is_system_schema(schema))
    return make_undefined_schema_error(schema);
  return make_error(ErrorCode::kInsufficientPrivilege, "permission denied for schema {}", schema);
}

Task<Status> copy_indexes(TableEditor& editor, const TableDefinition& source,
                          bool includes_comments) {
  TableDefinition& target = editor.edit_definition();
  if (!source.primary_key.empty()) {
    CO_RETURN_IF_ERROR(
        co_await editor.set_primary_key("", source.get_column_names(source.primary_key)));
    if (includes_comments) target.primary_key_comments.index = source.primary_key_comments.index;
  }
  for (const IndexDefinition& index : source.indexes) {
    CO_RETURN_IF_ERROR(
        co_await editor.add_index("", source.get_column_names(index.columns), index.kind));
    CO_RETURN_IF_ERROR(include_columns(editor, source.get_column_names(index.included_columns)));
    if (includes_comments) target.indexes.back().comments.index = index.comments.index;
  }
  co_return Status();
}

Task<Result<std::optional<TableEditor>>> start_relation(Environment& environment,
                                                        const TableName& name, bool if_not_exists) {
  QualifiedName full_name{.name = name.name};
  CO_ASSIGN_OR_RETURN(full_name.schema, co_await lock_target_schema(environment, name));
  CO_ASSIGN_OR_RETURN(const UserId owner, co_await lock_referenced_user(environment, ""));
  CO_ASSIGN_OR_RETURN(const bool is_unused,
                      co_await lock_unused_name(environment.context, full_name));
  if (is_unused) co_return TableEditor(environment.get_transaction(), full_name, owner);
  CO_RETURN_IF_ERROR(environment.skip_if(if_not_exists, make_duplicate_relation_error(name.name)));
  co_return std::nullopt;
}

Task<Result<TableState>> finish_relation(Environment& environment, TableEditor& editor) {
  CO_RETURN_IF_ERROR(co_await update_column_types(environment, editor));
  // CREATE may have been revoked during the waits for the names.
  CO_RETURN_IF_ERROR(co_await renew_context(environment.context));
  CO_RETURN_IF_ERROR(check_creator(*environment.context.authorization, editor.get_name().schema));
  // Only RESTORE has past tables, and it creates no grant.
  if (editor.get_id() == TableId() && !environment.context.past_tables)
    add_default_grants(*environment.context.authorization->system, editor.get_name().schema,
                       editor.edit_definition());
  editor.finish();
  CO_ASSIGN_OR_RETURN(auto relation,
                      co_await environment.get_transaction().lock_relation(editor.get_name()));
  co_return std::move(relation).value();
}

Task<Status> execute(Environment& environment, const CreateTable& statement) {
  CO_ASSIGN_OR_RETURN(auto new_table, co_await start_relation(environment, statement.name,
                                                              statement.if_not_exists));
  if (!new_table) co_return Status();
  TableEditor& editor = *new_table;
  TableAdditions additions;
  const auto start_addition = [&](const auto& element) {
    return add_element(environment, editor, additions, element);
  };
  for (const TableElement& element : statement.elements) {
    CO_RETURN_IF_ERROR(co_await environment.begin_step());
    CO_RETURN_IF_ERROR(co_await std::visit(start_addition, element));
  }
  for (const auto& [name, expression] : additions.generations)
    CO_RETURN_IF_ERROR(co_await set_generation(environment, editor, name, expression));
  if (statement.partition_method != PartitionMethod::kNone) {
    CO_RETURN_IF_ERROR(
        editor.set_partitioning(statement.partition_method, statement.partition_column));
  }
  // These can refer to the table itself.
  const auto foreign_keys =
      additions.constraints | std::views::filter(is_foreign_key) | std::ranges::to<std::vector>();
  std::erase_if(additions.constraints, is_foreign_key);
  CO_RETURN_IF_ERROR(co_await add_constraints(environment, editor, additions.constraints));
  for (const auto& [like, source] : additions.sources)
    CO_RETURN_IF_ERROR(co_await copy_constraints(editor, like, *source));
  CO_ASSIGN_OR_RETURN(const TableState table, co_await finish_relation(environment, editor));
  if (additions.sequences.empty() && additions.sequence_defaults.empty() && foreign_keys.empty())
    co_return Status();
  TableEditor owner(environment.get_transaction(), table);
  for (const AddIdentity& sequence : additions.sequences)
    CO_RETURN_IF_ERROR(co_await apply_action(environment, owner, sequence));
  for (const SetColumnDefault& action : additions.sequence_defaults) {
    CO_RETURN_IF_ERROR(co_await environment.begin_step());
    CO_ASSIGN_OR_RETURN(ColumnDefinition* const column, owner.find_column(action.name));
    CO_ASSIGN_OR_RETURN(std::tie(column->default_expression, std::ignore),
                        co_await evaluate_default(environment, action.expression, column->type));
    mark_own_default(*column);
  }
  CO_RETURN_IF_ERROR(co_await add_constraints(environment, owner, foreign_keys));
  owner.finish();
  co_return Status();
}

Task<Status> execute(Environment& environment, const DropTable& statement) {
  RelationKinds kinds = statement.is_sequence ? RelationKinds::kSequence : RelationKinds::kTable;
  if (statement.is_view) kinds = RelationKinds::kView;
  std::set<TableId> tables;
  for (const TableName& name : statement.names) {
    CO_RETURN_IF_ERROR(co_await environment.begin_step());
    if (kinds == RelationKinds::kTable) {
      CO_ASSIGN_OR_RETURN(const bool is_partition,
                          co_await change_partition_table(environment, name, kOwnership,
                                                          &TableEditor::drop_partition));
      if (is_partition) continue;
    }
    CO_ASSIGN_OR_RETURN(const auto table,
                        co_await environment.lock_owned_relation(name, kinds, statement.if_exists));
    if (table) tables.insert(table->entry.id);
  }
  co_return co_await drop_relations(environment, tables, statement.is_cascading);
}

Task<Status> execute(Environment& environment, const TruncateTable& statement) {
  CO_ASSIGN_OR_RETURN(const auto targets, co_await lock_truncate_targets(environment, statement));
  std::set<TableId> truncated_tables;
  for (const TruncateTarget& target : targets) {
    CO_RETURN_IF_ERROR(co_await environment.begin_step());
    CO_ASSIGN_OR_RETURN(const bool is_partition, co_await change_partition_table(
                                                     environment, target.name, kTruncatePrivilege,
                                                     &TableEditor::truncate_partition));
    if (is_partition) continue;
    CO_ASSIGN_OR_RETURN(const TableState table,
                        co_await lock_table(environment.context, target.name, kTruncatePrivilege));
    if (target.has_only_keyword &&
        table.version->definition->partition_method != PartitionMethod::kNone) {
      co_return make_error(ErrorCode::kWrongObjectType,
                           "cannot truncate the partitioned table \"{}\" with ONLY", target.name);
    }
    if (!truncated_tables.insert(table.entry.id).second) continue;
    TableEditor editor(environment.get_transaction(), table);
    for (std::size_t index = 0; index < editor.get_partitions().size(); ++index) {
      CO_RETURN_IF_ERROR(co_await environment.begin_step());
      editor.truncate_partition(index);
    }
    if (statement.restarts_identity)
      CO_RETURN_IF_ERROR(co_await restart_owned_sequences(environment, editor));
    editor.finish();
  }
  co_return Status();
}

Task<Status> execute(Environment& environment, const CreateIndex& statement) {
  if (statement.is_concurrent) {
    CO_ASSIGN_OR_RETURN(const auto parent_name,
                        co_await find_parent_table(environment.context, statement.table));
    const TableName name = parent_name.value_or(statement.table);
    CO_RETURN_IF_ERROR(
        co_await lock_relation(environment.context, name, kOwnership, kYieldingLock));
  }
  CO_ASSIGN_OR_RETURN(const auto parent,
                      co_await lock_parent_table(environment.context, statement.table, kOwnership));
  if (parent) co_return check_repeated_index(*parent, statement.columns, statement.is_unique);
  CO_ASSIGN_OR_RETURN(const auto table, co_await environment.lock_owned_table(statement.table));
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
    const IndexKind kind = statement.is_unique ? IndexKind::kUniqueIndex : IndexKind::kPlain;
    CO_RETURN_IF_ERROR(co_await editor.add_index(statement.name, statement.columns, kind));
  }
  CO_RETURN_IF_ERROR(include_columns(editor, statement.included_columns));
  editor.finish();
  co_return Status();
}

Task<Status> execute(Environment& environment, const DropIndex& statement) {
  const RelationLock lock = statement.is_concurrent ? kYieldingLock : RelationLock();
  for (const TableName& name : statement.names) {
    CO_RETURN_IF_ERROR(co_await environment.begin_step());
    CO_ASSIGN_OR_RETURN(const auto table,
                        co_await lock_relation(environment.context, name, kOwnership, lock));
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

Task<Status> execute(Environment& environment, const RenameIndex& statement) {
  CO_ASSIGN_OR_RETURN(const auto table,
                      co_await environment.lock_owned_relation(
                          statement.name, RelationKinds::kIndex, statement.if_exists));
  if (!table) co_return Status();
  TableEditor editor(environment.get_transaction(), *table);
  CO_RETURN_IF_ERROR(co_await rename_index(editor, statement.name.name, statement.new_name));
  CO_RETURN_IF_ERROR(check_creator(*environment.context.authorization, editor.get_name().schema));
  editor.finish();
  co_return Status();
}

}  // namespace fenceline::ddl
