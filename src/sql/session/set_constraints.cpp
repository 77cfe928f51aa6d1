#include "sql/session/set_constraints.h"

#include <algorithm>

#include "sql/ddl/ddl_execution.h"
#include "sql/dialect/foreign_keys/reference_enforcement.h"
#include "sql/query/name_resolution.h"
#include "sql/query/system_definition.h"
#include "sql/query/table_constraints.h"

namespace fenceline {
namespace {

/// Applies `is_deferred` to each constraint `name` of `tables`. Returns false if there is none.
Task<Result<bool>> set_named_mode(const StatementContext& context,
                                  std::vector<const TableEntry*> tables, QualifiedName name,
                                  bool is_deferred, ConstraintModes& modes) {
  bool is_found = false;
  for (const TableEntry* entry : tables) {
    if (entry->name.schema != name.schema) continue;
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
    const Result<TableConstraint> constraint =
        find_constraint(entry->name.name, *version->definition, name.name);
    if (!constraint) continue;
    is_found = true;
    if (constraint->type == ConstraintType::kForeignKey &&
        version->definition->foreign_keys[constraint->index].is_deferrable) {
      modes.named_modes[{entry->id, name.name}] = is_deferred;
    } else if (is_deferred) {
      co_return make_error(ErrorCode::kWrongObjectType, "constraint \"{}\" is not deferrable",
                           name.name);
    }
  }
  co_return is_found;
}

Task<Status> set_mode(const StatementContext& context, const TableName& name, bool is_deferred,
                      ConstraintModes& modes) {
  const std::vector<std::string> schemas =
      name.schema.empty() ? get_search_schemas(context) : std::vector{name.schema};
  for (const std::string& schema : schemas) {
    if (!context.authorization->system->schemas.contains(schema))
      co_return ddl::make_undefined_schema_error(schema);
    const QualifiedName full_name{schema, name.name};
    // The first list has every table with a foreign key, and spares the load of all others.
    for (const auto list_entries : std::array{list_dependent_tables, list_tables}) {
      CO_ASSIGN_OR_RETURN(
          const bool is_found,
          co_await set_named_mode(context, list_entries(context), full_name, is_deferred, modes));
      if (is_found) co_return Status();
    }
  }
  co_return make_error(ErrorCode::kUndefinedObject, "constraint \"{}\" does not exist", name.name);
}

/// Whether `action` shows that its statement has added `key`, which `table` has afterwards.
bool proves_key_is_new(const ddl::AlterAction& action, const TableDefinition& table,
                       const ForeignKeyDefinition& key) {
  const auto has_column = [&](std::string_view name) {
    return std::ranges::any_of(key.columns,
                               [&](ColumnId id) { return table.get_column(id).name == name; });
  };
  if (const auto* drop = std::get_if<ddl::DropConstraint>(&action)) return drop->name == key.name;
  if (const auto* drop = std::get_if<ddl::DropColumn>(&action)) return has_column(drop->name);
  if (const auto* addition = std::get_if<ddl::AddColumn>(&action))
    return !addition->if_not_exists && has_column(addition->column.name);
  const auto* constraint = std::get_if<ddl::Constraint>(&action);
  return constraint != nullptr && constraint->kind == ddl::Constraint::Kind::kForeignKey &&
         constraint->name == key.name;
}

}  // namespace

Task<Status> execute_set_constraints(SessionState& session,
                                     const utility::SetConstraints& statement) {
  SessionTransaction& transaction = session.transaction;
  if (const Status status = transaction.check_in_block("SET CONSTRAINTS");
      !status && !session.is_implicit_block)
    session.notices.push_back(
        {NoticeSeverity::kWarning, status.error().code, status.error().message});
  ConstraintModes& modes = transaction.get_constraint_modes();
  if (statement.names.empty()) {
    modes = {statement.is_deferred};
  } else {
    const bool had_snapshot =
        transaction.has_taken_snapshot() || transaction.find_writer() != nullptr;
    CO_ASSIGN_OR_RETURN(const StatementContext context, co_await session.make_context());
    if (!had_snapshot) transaction.forget_snapshot();
    for (const TableName& name : statement.names)
      CO_RETURN_IF_ERROR(co_await set_mode(context, name, statement.is_deferred, modes));
  }
  co_return co_await run_deferred_checks(session, modes);
}

void update_constraint_modes(const StatementContext& context, const ddl::Statement& statement,
                             ConstraintModes& modes) {
  std::map<ForeignKeyId, bool>& named_modes = modes.named_modes;
  if (named_modes.empty()) return;
  const auto* alteration = std::get_if<ddl::AlterTable>(&statement);
  if (const TableEntry* table = alteration ? find_table(context, alteration->name) : nullptr) {
    for (const ddl::AlterAction& action : alteration->actions) {
      if (const auto version = context.transaction->get_write_set().find_version(table->id)) {
        for (const ForeignKeyDefinition& key : version->definition->foreign_keys) {
          if (proves_key_is_new(action, *version->definition, key))
            named_modes.erase({table->id, key.name});
        }
      }
      if (const auto* rename = std::get_if<ddl::RenameConstraint>(&action)) {
        if (const auto mode = named_modes.extract({table->id, rename->name}))
          named_modes[{table->id, rename->new_name}] = mode.mapped();
      }
    }
  }
  std::erase_if(named_modes, [&](const auto& entry) {
    const auto& [table, name] = entry.first;
    const auto version = context.transaction->get_write_set().find_version(table);
    return version && !std::ranges::contains(version->definition->foreign_keys, name,
                                             &ForeignKeyDefinition::name);
  });
}

Task<Status> run_deferred_checks(SessionState& session, ConstraintModes modes) {
  Transaction* writer = session.transaction.find_writer();
  if (writer == nullptr || writer->get_references().deferred.is_empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(const StatementContext context, co_await session.make_context());
  co_return co_await enforce_deferred_references(context, modes);
}

}  // namespace fenceline
