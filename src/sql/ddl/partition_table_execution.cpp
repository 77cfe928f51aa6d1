#include "sql/ddl/bounded_checks.h"
#include "sql/ddl/foreign_key_dependencies.h"
#include "sql/ddl/sequence_ownership.h"
#include "sql/ddl/staged_identities.h"
#include "sql/dialect/check_constraints.h"
#include "sql/query/authorization.h"
#include "sql/query/name_resolution.h"
#include "sql/query/partition_tables.h"
#include "sql/query/sequence_access.h"
#include "sql/query/table_locking.h"
#include "sql/query/user_types.h"

namespace fenceline::ddl {
namespace {

/// The caller has locked `name`.
Task<Status> add_partition_table(Environment& environment, TableEditor& parent,
                                 const QualifiedName& name, AddPartition partition) {
  if (name.schema != parent.get_name().schema)
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "a partition in another schema than that of its table is not supported");
  partition.name = name.name;
  CO_RETURN_IF_ERROR(co_await add_partition(environment, parent, partition));
  CO_ASSIGN_OR_RETURN(const std::size_t index, parent.find_partition(name.name));
  parent.set_partition_table(index, true);
  co_return Status();
}

bool has_index(const TableDefinition& table, const std::vector<std::string>& columns,
               bool is_unique) {
  return std::ranges::any_of(table.indexes, [&](const IndexDefinition& index) {
    return index.is_unique() == is_unique && table.get_column_names(index.columns) == columns;
  });
}

/// Refuses the constraints that `table` would lose as the partition `partition_index` of
/// `parent_editor`. The bounds replace a CHECK of only the partition column.
Task<Status> check_lost_constraints(Environment& environment, TableEditor& parent_editor,
                                    std::size_t partition_index, const TableDefinition& table) {
  const TableDefinition& parent = parent_editor.get_definition();
  const auto refuse = [](std::string_view name) {
    return make_error(
        ErrorCode::kFeatureNotSupported,
        "a partition cannot have the constraint {}, which its table lacks; drop it first", name);
  };
  std::vector<CheckDefinition> own_checks;
  for (const CheckDefinition& check : table.checks) {
    if (std::ranges::contains(parent.checks, format_check(table, check),
                              std::bind_front(format_check, std::cref(parent))))
      continue;
    if (table.get_column_names(check.columns) !=
        parent.get_column_names({parent.partition_column})) {
      own_checks.push_back(check);
      continue;
    }
    environment.notices.push_back(
        {.severity = NoticeSeverity::kWarning,
         .message = fmt::format("the partition bounds replace constraint \"{}\"", check.name)});
  }
  CO_RETURN_IF_ERROR(
      co_await add_bounded_checks(environment, parent_editor, partition_index, table, own_checks));
  if (!own_checks.empty()) co_return refuse(own_checks.front().name);
  for (const IndexDefinition& index : table.indexes) {
    if (index.is_unique() && !has_index(parent, table.get_column_names(index.columns), true))
      co_return refuse(index.name);
  }
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    if (!proves_foreign_key(parent, table, key)) co_return refuse(key.name);
  }
  co_return Status();
}

/// Returns whether the defaults of two columns of one type always have the same value.
Task<Result<bool>> have_same_default(const Environment& environment, const TableDefinition& table,
                                     const ColumnDefinition& left, const ColumnDefinition& right) {
  if (left.default_expression == right.default_expression) co_return true;
  std::vector<Value> values;
  for (const ColumnDefinition* column : {&left, &right}) {
    const std::string expression =
        column->default_expression.empty() ? "NULL" : column->default_expression;
    if (is_volatile_expression(expression)) co_return false;
    CO_ASSIGN_OR_RETURN(
        const ColumnExpression bound,
        co_await define_column_expression(environment.context, "partition", table, expression));
    if (!bound.is_immutable) co_return false;
    CO_ASSIGN_OR_RETURN(values.emplace_back(), co_await environment.planner.evaluate_constant(
                                                   expression, column->type, environment.context));
  }
  co_return values[0] == values[1];
}

/// Whether `owner` has the columns of `parent`, as that table and each of its partitions do.
Task<Result<bool>> has_same_columns(const StatementContext& context, TableId owner,
                                    const TableDefinition& parent) {
  const TableEntry* entry = find_table_by_id(context, owner);
  if (entry == nullptr) co_return false;
  CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
  co_return std::ranges::is_permutation(version->definition->columns, parent.columns, {},
                                        &ColumnDefinition::name, &ColumnDefinition::name);
}

/// Whether a dump can give `parent` the default `expression` only after ATTACH, because that table
/// or a partition owns one of its sequences.
Task<Result<bool>> is_postponed_default(const StatementContext& context,
                                        const TableDefinition& parent,
                                        std::string_view expression) {
  for (const std::string& name : list_sequence_names(expression)) {
    CO_ASSIGN_OR_RETURN(const AccessedSequence sequence, co_await resolve_sequence(context, name));
    const TableId owner = sequence.definition.owning_table;
    if (owner == TableId()) continue;
    CO_ASSIGN_OR_RETURN(const bool is_related, co_await has_same_columns(context, owner, parent));
    if (is_related) co_return true;
  }
  co_return false;
}

Task<Result<bool>> is_serial_column(const StatementContext& context, TableId table,
                                    const ColumnDefinition& column) {
  const auto name = parse_nextval_call(column.default_expression);
  if (!name) co_return false;
  CO_ASSIGN_OR_RETURN(const AccessedSequence sequence, co_await resolve_sequence(context, *name));
  co_return sequence.definition.owning_table == table;
}

/// Gives the partition `name` the `default_expression` of `column`.
void share_default(ColumnDefinition& column, const std::string& name) {
  if (column.get_default(name) != column.default_expression)
    column.default_partitions.push_back(name);
}

/// Keeps or refuses the defaults of `table`, which becomes a partition of `parent` and has its
/// columns.
Task<Status> keep_defaults(Environment& environment, TableEditor& parent,
                           const TableEditor& table) {
  const StatementContext& context = environment.context;
  const std::string& name = table.get_name().name;
  for (const auto& [column, parent_column] :
       std::views::zip(table.get_definition().columns, parent.edit_definition().columns)) {
    if (column.default_expression == get_domain_default(column)) continue;
    CO_ASSIGN_OR_RETURN(
        const bool is_same,
        co_await have_same_default(environment, parent.get_definition(), column, parent_column));
    if (is_same) {
      share_default(parent_column, name);
      continue;
    }
    CO_ASSIGN_OR_RETURN(const bool is_serial,
                        co_await is_serial_column(context, table.get_id(), column));
    if (is_serial) {
      environment.notices.push_back(
          {.message = fmt::format("column \"{}\" of the partition no longer has the default {}",
                                  column.name, column.default_expression)});
      continue;
    }
    CO_ASSIGN_OR_RETURN(
        const bool is_postponed,
        co_await is_postponed_default(context, parent.get_definition(), column.default_expression));
    if (!is_postponed || parent_column.default_expression != get_domain_default(parent_column))
      co_return make_partition_default_error(column.name);
    // `table` is locked and names these objects, so they need no further lock.
    parent_column.default_expression = column.default_expression;
    parent_column.default_partitions = {name};
  }
  co_return Status();
}

/// Creates an empty table with the columns, constraints and indexes of `parent`.
Task<Result<TableState>> create_detached_table(Environment& environment,
                                               const TableEditor& parent_editor, std::size_t index,
                                               const QualifiedName& name) {
  CO_ASSIGN_OR_RETURN(std::vector<CheckDefinition> checks,
                      co_await list_detached_checks(environment, parent_editor, index));
  const TableDefinition& parent = parent_editor.get_definition();
  TableEditor editor(environment.get_transaction(), name, parent.owner);
  TableDefinition& table = editor.edit_definition();
  table.columns = parent.columns;
  table.next_column_id = parent.next_column_id;
  table.checks = std::move(checks);
  table.foreign_keys = parent.foreign_keys;
  for (ColumnDefinition& column : table.columns) {
    column.select_default(name.name);
    if (std::exchange(column.identity, IdentityKind::kNone) != IdentityKind::kNone)
      column.default_expression.clear();
  }
  CO_RETURN_IF_ERROR(co_await copy_indexes(editor, parent, false));
  editor.finish();
  CO_ASSIGN_OR_RETURN(auto state, co_await environment.get_transaction().lock_relation(name));
  co_return std::move(state).value();
}

Task<Status> apply_repeated_action(Environment& environment, const TableState& parent,
                                   TableEditor& editor, const std::string& partition_name,
                                   const AlterAction& action) {
  const TableDefinition& table = *parent.version->definition;
  if (const auto* key = std::get_if<Constraint>(&action)) {
    if (key->kind == Constraint::Kind::kUnique)
      co_return check_repeated_index(parent, key->columns, true);
    if (key->kind == Constraint::Kind::kPrimaryKey &&
        key->columns == table.get_column_names(table.primary_key))
      co_return Status();
  } else if (const auto* owner = std::get_if<SetOwner>(&action)) {
    CO_ASSIGN_OR_RETURN(const UserId user, co_await lock_referenced_user(environment, owner->user));
    if (user == table.owner) co_return Status();
  } else if (const auto* change = std::get_if<SetColumnDefault>(&action);
             change && !change->expression.empty()) {
    CO_ASSIGN_OR_RETURN(ColumnDefinition* const column, editor.find_column(change->name));
    CO_ASSIGN_OR_RETURN(const auto stored,
                        co_await evaluate_default(environment, change->expression, column->type));
    if (stored.first == column->default_expression) {
      share_default(*column, partition_name);
      co_return Status();
    }
  }
  co_return make_partition_change_error(parent.entry.name.name);
}

}  // namespace

std::unexpected<Error> make_partition_default_error(std::string_view column_name) {
  return make_error(ErrorCode::kFeatureNotSupported,
                    "a partition cannot have another default for column \"{}\" than its table; "
                    "drop the default first",
                    column_name);
}

std::unexpected<Error> make_partition_change_error(std::string_view parent_name) {
  return make_error(ErrorCode::kFeatureNotSupported,
                    "a change of one partition is not supported: each has the definition and the "
                    "privileges of table \"{}\"",
                    parent_name);
}

Task<Result<std::optional<TableState>>> lock_parent_table(StatementContext& context,
                                                          const TableName& name,
                                                          std::uint8_t privileges) {
  std::optional<TableName> locked_name;
  std::optional<TableState> locked;
  // The partition can be detached during the wait.
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto parent, co_await find_parent_table(context, name));
    if (!parent) co_return std::nullopt;
    if (std::exchange(locked_name, parent) == parent) co_return locked;
    CO_ASSIGN_OR_RETURN(locked, co_await lock_table(context, *parent, privileges));
  }
}

Task<Status> list_partition_tables(Environment& environment, TableEditor& editor) {
  TableDefinition& definition = editor.edit_definition();
  if (!definition.has_partition_tables) co_return Status();
  const QualifiedName& parent_name = editor.get_name();
  for (std::size_t index = 0; index < editor.get_partitions().size(); ++index) {
    const PartitionView partition = editor.get_partitions().get_view(index);
    if (!is_partition_table(parent_name.name, definition, partition)) continue;
    const TableName name{parent_name.schema, std::string(partition.name)};
    const LockTarget target{LockKind::kRelation, {name.schema, name.name}};
    CO_RETURN_IF_ERROR(co_await environment.get_transaction().get_locks().acquire_lock(
        target, LockMode::kAccessExclusive));
    // In format 3, another relation or partition table can hide it.
    if (find_relation(environment.context, name) != nullptr) continue;
    if (list_possible_parents(environment.context, name).size() > 1) {
      CO_ASSIGN_OR_RETURN(const auto parent, co_await find_parent_table(environment.context, name));
      if (parent && parent->name != parent_name.name) continue;
    }
    definition.listed_partition_tables.insert(name.name);
  }
  definition.has_partition_tables = false;
  co_return Status();
}

Task<Status> execute(Environment& environment, const CreatePartition& statement) {
  CO_ASSIGN_OR_RETURN(const auto table, co_await start_relation(environment, statement.name,
                                                                statement.if_not_exists));
  if (!table) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto parent, co_await environment.lock_owned_table(statement.parent));
  TableEditor editor = environment.make_editor(*parent);
  CO_RETURN_IF_ERROR(
      co_await add_partition_table(environment, editor, table->get_name(), statement.partition));
  editor.finish();
  co_return Status();
}

Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const AttachPartition& action) {
  CO_ASSIGN_OR_RETURN(const auto state, co_await environment.lock_owned_table(action.table));
  TableEditor table = environment.make_editor(*state);
  CO_RETURN_IF_ERROR(co_await check_unused_identities(environment, table));
  CO_RETURN_IF_ERROR(
      co_await add_partition_table(environment, editor, table.get_name(), action.partition));
  const TableDefinition& parent = editor.get_definition();
  CO_ASSIGN_OR_RETURN(const std::size_t index, editor.find_partition(action.table.name));
  CO_RETURN_IF_ERROR(
      co_await check_lost_constraints(environment, editor, index, table.get_definition()));
  if (!parent.primary_key.empty() && table.get_definition().primary_key.empty())
    CO_RETURN_IF_ERROR(
        co_await table.set_primary_key("", parent.get_column_names(parent.primary_key)));
  CO_RETURN_IF_ERROR(co_await editor.exchange_partition(index, table));
  CO_RETURN_IF_ERROR(co_await keep_defaults(environment, editor, table));
  CO_RETURN_IF_ERROR(co_await move_owned_sequences(environment, table, editor));
  table.finish();
  const std::set<TableId> dropped{table.get_id()};
  co_return co_await drop_relations(environment, dropped, false);
}

Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const DetachPartition& action) {
  const QualifiedName name{editor.get_name().schema, action.table.name};
  if (!action.table.schema.empty() && action.table.schema != name.schema)
    co_return make_undefined_table_error(action.table);
  CO_ASSIGN_OR_RETURN(const std::size_t index, editor.find_partition(name.name));
  const bool has_new_name = !is_partition_table(editor.get_name().name, editor.get_definition(),
                                                editor.get_partitions().get_view(index));
  if (has_new_name)
    CO_RETURN_IF_ERROR(check_creator(*environment.context.authorization, name.schema));
  editor.set_partition_table(index, false);
  // The transaction must know which names the parent has now.
  editor.finish();
  CO_RETURN_IF_ERROR(co_await editor.reserve_name(name.name, "", ""));
  CO_ASSIGN_OR_RETURN(const TableState state,
                      co_await create_detached_table(environment, editor, index, name));
  TableEditor table = environment.make_editor(state);
  CO_RETURN_IF_ERROR(co_await editor.exchange_partition(index, table));
  table.finish();
  editor.drop_partition(index);
  if (!has_new_name) co_return Status();
  // CREATE may have been revoked during the waits for the names.
  CO_RETURN_IF_ERROR(co_await renew_context(environment.context));
  co_return check_creator(*environment.context.authorization, name.schema);
}

Task<Status> execute(Environment& environment, const AttachIndex& statement) {
  // An index always covers every partition.
  CO_RETURN_IF_ERROR(
      co_await environment.lock_owned_relation(statement.name, RelationKinds::kIndex));
  co_return Status();
}

Status check_repeated_index(const TableState& parent, const std::vector<std::string>& columns,
                            bool is_unique) {
  if (has_index(*parent.version->definition, columns, is_unique)) return {};
  return make_partition_change_error(parent.entry.name.name);
}

Task<Status> alter_partition_table(Environment& environment, const TableState& parent,
                                   const AlterTable& statement) {
  TableEditor editor = environment.make_editor(parent);
  for (const AlterAction& action : statement.actions) {
    CO_RETURN_IF_ERROR(co_await environment.begin_step());
    CO_RETURN_IF_ERROR(
        co_await apply_repeated_action(environment, parent, editor, statement.name.name, action));
  }
  if (editor.get_definition() != *parent.version->definition) editor.finish();
  co_return Status();
}

}  // namespace fenceline::ddl
