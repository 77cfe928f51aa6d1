#include "sql/ddl/history_execution.h"

#include "history/history_service.h"
#include "sql/ddl/restore_validation.h"
#include "sql/ddl/sequence_restore.h"
#include "sql/ddl/type_uses.h"
#include "sql/ddl/view_dependencies.h"
#include "sql/dialect/as_of_evaluation.h"
#include "sql/query/name_resolution.h"
#include "sql/query/partition_tables.h"
#include "sql/query/past_tables.h"
#include "sql/query/privileges.h"
#include "sql/query/sequence_access.h"
#include "sql/query/table_locking.h"

namespace fenceline::ddl {
namespace {

/// Errors: kInsufficientPrivilege unless the user owns the table of the past `entry` today.
Task<Result<TableState>> load_owned_version(const StatementContext& context,
                                            const TableEntry& entry) {
  CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, entry));
  CO_RETURN_IF_ERROR(
      check_privileges(*context.authorization, *version->definition, entry.name.name, kOwnership));
  if (!version->definition->is_table())
    co_return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a table", entry.name.name);
  co_return TableState{entry, version};
}

/// Returns `table` without partitions.
TableState remove_partitions(TableState table) {
  table.version = std::make_shared<TableVersion>(table.version->definition);
  return table;
}

/// Makes the restored partitions tables again, where they were tables and the user may take their
/// names.
Task<Status> restore_partition_tables(Environment& environment, const RestoreTable& statement,
                                      TableEditor& editor, const TableState& past) {
  const QualifiedName& parent_name = editor.get_name();
  std::set<std::string_view> held_names;
  const auto replaced = environment.get_transaction().get_write_set().find_version(editor.get_id());
  for (std::size_t index = 0; replaced && index < replaced->partitions.size(); ++index) {
    const PartitionView partition = replaced->partitions.get_view(index);
    if (is_partition_table(parent_name.name, *replaced->definition, partition))
      held_names.insert(partition.name);
  }
  for (std::size_t index = 0; index < past.version->partitions.size(); ++index) {
    const PartitionView partition = past.version->partitions.get_view(index);
    const QualifiedName name{parent_name.schema, std::string(partition.name)};
    if (statement.partition_name.value_or(name.name) != name.name ||
        !is_partition_table(past.entry.name.name, *past.version->definition, partition)) {
      continue;
    }
    if (!held_names.contains(name.name)) {
      CO_ASSIGN_OR_RETURN(const bool is_unused,
                          co_await lock_unused_name(environment.context, name));
      if (!is_unused || name == parent_name ||
          !can_create_in(*environment.context.authorization, name.schema)) {
        continue;
      }
    }
    CO_ASSIGN_OR_RETURN(const std::size_t restored_index, editor.find_partition(name.name));
    editor.set_partition_table(restored_index, true);
  }
  co_return Status();
}

/// Checks the values that the rows of the restored partition `name` get in columns that are newer
/// than `past`.
Task<Status> check_added_columns(const Environment& environment, TableEditor& editor,
                                 const TableState& past, std::string_view name) {
  CO_ASSIGN_OR_RETURN(const std::size_t index, editor.find_partition(name));
  if (past.entry.id != editor.get_id() ||
      editor.get_partitions().get_view(index).content.is_empty())
    co_return Status();
  for (const ColumnDefinition& column : editor.get_definition().columns) {
    if (column.id >= past.version->definition->next_column_id)
      CO_RETURN_IF_ERROR(co_await check_column_value(environment, column, column.initial_value));
  }
  co_return Status();
}

Task<Status> restore_as_new_table(Environment& environment, const RestoreTable& statement,
                                  const TableState& past, const CatalogSnapshot& past_snapshot) {
  const Lsn lsn = past_snapshot.get_lsn();
  const TableName name =
      statement.clone_name.value_or(TableName{past.entry.name.schema, statement.name.name});
  CO_ASSIGN_OR_RETURN(auto editor, co_await start_relation(environment, name, false));
  const TableState restored = statement.partition_name ? remove_partitions(past) : past;
  CO_RETURN_IF_ERROR(co_await editor->restore_table(restored, lsn));
  if (statement.partition_name)
    CO_RETURN_IF_ERROR(co_await editor->restore_partition(past, lsn, *statement.partition_name));
  CO_RETURN_IF_ERROR(co_await update_restored_types(environment, *editor, statement.as_of));
  for (const ForeignKeyDefinition& key : past.version->definition->foreign_keys) {
    environment.notices.push_back(
        {.message = fmt::format("foreign key \"{}\" is not restored", key.name)});
  }
  // The names stay with the source of a clone.
  if (editor->get_name() == past.entry.name || editor->get_name().schema != past.entry.name.schema)
    CO_RETURN_IF_ERROR(co_await restore_partition_tables(environment, statement, *editor, past));
  CO_ASSIGN_OR_RETURN(const TableState table, co_await finish_relation(environment, *editor));
  TableEditor owner = environment.make_editor(table);
  CO_RETURN_IF_ERROR(co_await check_replaced_types(environment, owner, past, statement.as_of));
  const TableDefinition no_columns;
  CO_RETURN_IF_ERROR(
      co_await restore_table_sequences(environment, owner, no_columns, past, past_snapshot));
  owner.finish();
  co_return Status();
}

}  // namespace

Task<Status> execute(Environment& environment, const RestoreTable& statement) {
  StatementContext& context = environment.context;
  Lexer lexer(statement.as_of);
  for (Token token = lexer.read_token(); token.kind != TokenKind::kEnd;
       token = lexer.read_token()) {
    if (token.kind == TokenKind::kParameter)
      co_return make_error(ErrorCode::kFeatureNotSupported, "RESTORE TABLE takes no parameter");
  }
  const StatementParameters no_parameters;
  CO_RETURN_IF_ERROR(
      co_await load_past_tables(context, environment.planner, statement.as_of, no_parameters));
  const TableName past_name{statement.name.schema, statement.name.name, statement.as_of};
  CO_ASSIGN_OR_RETURN(const auto parent, co_await find_parent_table(context, past_name));
  if (parent) {
    co_return make_error(
        find_table(context, past_name) != nullptr ? ErrorCode::kWrongObjectType
                                                  : ErrorCode::kUndefinedTable,
        "\"{}\" was a partition at that position; use RESTORE TABLE {} PARTITION {}",
        statement.name.name, quote_qualified_name({parent->schema, parent->name}),
        quote_identifier(statement.name.name));
  }
  CO_ASSIGN_OR_RETURN(const TableEntry* const entry, resolve_table(context, past_name));
  const CatalogSnapshot& past_snapshot = *context.past_tables->find_snapshot(past_name);
  const Lsn lsn = past_snapshot.get_lsn();
  CO_ASSIGN_OR_RETURN(const TableState past, co_await load_owned_version(context, *entry));
  // A dropped table must not replace a table of its name in another schema of search_path.
  TableName target_name = statement.name;
  if (!resolves_to_table(context, target_name, entry->id)) target_name.schema = entry->name.schema;
  if (statement.clone_name || find_relation(context, target_name) == nullptr) {
    CO_RETURN_IF_ERROR(co_await restore_as_new_table(environment, statement, past, past_snapshot));
  } else {
    CO_ASSIGN_OR_RETURN(const auto table, co_await environment.lock_owned_table(target_name));
    TableEditor editor = environment.make_editor(*table);
    Task<Status> restore = statement.partition_name
                               ? editor.restore_partition(past, lsn, *statement.partition_name)
                               : editor.restore_table(past, lsn);
    CO_RETURN_IF_ERROR(co_await std::move(restore));
    CO_RETURN_IF_ERROR(co_await restore_partition_tables(environment, statement, editor, past));
    if (statement.partition_name) {
      CO_RETURN_IF_ERROR(
          co_await check_added_columns(environment, editor, past, *statement.partition_name));
      CO_RETURN_IF_ERROR(co_await check_unrecorded_rewrites(context, editor, past, lsn));
      CO_RETURN_IF_ERROR(co_await check_replaced_types(environment, editor, past, statement.as_of));
      CO_RETURN_IF_ERROR(
          co_await restore_partition_sequences(environment, editor, past, past_snapshot));
    } else {
      CO_RETURN_IF_ERROR(co_await update_restored_types(environment, editor, statement.as_of));
      CO_RETURN_IF_ERROR(co_await check_replaced_types(environment, editor, past, statement.as_of));
      CO_RETURN_IF_ERROR(co_await restore_table_sequences(
          environment, editor, *table->version->definition, past, past_snapshot));
    }
    CO_RETURN_IF_ERROR(
        co_await check_restored_view_columns(context, *table, editor.get_definition()));
    editor.finish();
  }
  // The source may have got another owner during the waits.
  CO_RETURN_IF_ERROR(co_await load_owned_version(context, *entry));
  co_return Status();
}

Task<Status> execute(Environment& environment, const PurgeHistory& statement) {
  CO_RETURN_IF_ERROR(co_await purge_history(environment, statement, Lsn{UINT64_MAX}));
  co_return Status();
}

Task<Result<std::vector<StalePartition>>> purge_history(Environment& environment,
                                                        const PurgeHistory& statement,
                                                        std::optional<Lsn> rewritten_lsn) {
  StatementContext& context = environment.context;
  if (!context.authorization->is_superuser)
    co_return make_error(ErrorCode::kInsufficientPrivilege, "must be superuser to purge history");
  CO_ASSIGN_OR_RETURN(const auto parent, co_await find_parent_table(context, statement.name));
  if (parent) {
    co_return make_error(ErrorCode::kWrongObjectType,
                         "\"{}\" is a partition, whose history is that of table \"{}\"; purge the "
                         "history of that table",
                         statement.name.name, parent->name);
  }
  std::optional<TableState> table;
  if (const TableEntry* entry = find_table(context, statement.name)) {
    table.emplace(*entry);
    CO_ASSIGN_OR_RETURN(table->version, co_await load_version(context, *entry));
    if (!table->version->definition->is_table())
      co_return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a table", statement.name);
  }
  PurgeRequest request{.rewritten_lsn = rewritten_lsn};
  for (const std::string& schema : list_candidate_schemas(context, statement.name)) {
    const QualifiedName name{schema, statement.name.name};
    if (!is_system_schema(schema) && !std::ranges::contains(request.names, name))
      request.names.push_back(name);
  }
  request.describe_purge = [recorder = environment.get_transaction().get_recorder(),
                            table](const QualifiedName& name) {
    return recorder.describe_command(kPurgeCommand, name, table);
  };
  Result<PurgeReport> report = make_undefined_table_error(statement.name);
  if (!request.names.empty())
    report = co_await context.history->purge_history(std::move(request), *context.interruption);
  if (!report) {
    CO_RETURN_IF_ERROR(environment.skip_if(
        statement.if_exists && report.error().code == ErrorCode::kUndefinedTable,
        std::unexpected(report.error())));
    report = PurgeReport();
  }
  if (!report->stale_partitions.empty()) co_return std::move(report->stale_partitions);
  for (const QualifiedName& name : report->other_tables) {
    environment.notices.push_back(
        {.message = fmt::format("also purged the history of table \"{}\", which has held rows of "
                                "\"{}\"",
                                name.name, statement.name)});
  }
  if (report->keeps_orphans) {
    environment.notices.push_back(
        {.message = "the search for orphans and fenceline_erased_purges wait until the damage that "
                    "`fenceline verify` reports is removed"});
  }
  for (const QualifiedName& name : report->renamed_tables) {
    environment.notices.push_back(
        {.message =
             fmt::format("table \"{}\" had the name \"{}\", and keeps its rows and its history",
                         name.name, statement.name)});
  }
  co_return std::vector<StalePartition>();
}

}  // namespace fenceline::ddl
