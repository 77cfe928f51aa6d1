#include "sql/ddl/view_dependencies.h"

#include "sql/ddl/sequence_ownership.h"
#include "sql/query/name_resolution.h"
#include "sql/query/table_locking.h"

namespace fenceline::ddl {
namespace {

const ColumnDefinition* find_column(const std::vector<ColumnDefinition>& columns, ColumnId id) {
  const auto column = std::ranges::find(columns, id, &ColumnDefinition::id);
  return column == columns.end() ? nullptr : &*column;
}

std::unexpected<Error> make_dependency_error(std::string_view object, std::string_view view) {
  return make_error(ErrorCode::kDependentObjectsStillExist,
                    "cannot drop {} because view {} depends on it", object, view);
}

Status check_source(const ViewSource& source, const TableState& table, std::string_view view) {
  const TableDefinition& definition = *table.version->definition;
  const std::string& table_name = table.entry.name.name;
  for (const ColumnDefinition& former : source.columns) {
    if (!std::ranges::contains(source.read_columns, former.id)) continue;
    const ColumnDefinition* column = find_column(definition.columns, former.id);
    if (column == nullptr)
      return make_dependency_error(fmt::format("column {} of table {}", former.name, table_name),
                                   view);
    if (!have_same_declared_type(former, *column)) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        "cannot alter type of column \"{}\", which view {} uses", column->name,
                        view);
    }
  }
  if (source.primary_key.empty() || source.primary_key == definition.primary_key) return {};
  return make_dependency_error("the primary key of table " + table_name, view);
}

/// Only the relations in `write_set` can have changed.
Status check_view(const WriteSet& write_set, const TableEntry& entry,
                  const TableDefinition& definition) {
  if (!definition.view) return {};
  for (const TableId id : entry.referenced_tables) {
    if (!write_set.is_open(id)) continue;
    const OpenTable& table = write_set.get_tables().at(id);
    if (!table.current)
      return make_dependency_error(table.base ? table.base->entry.name.name : "a relation",
                                   entry.name.name);
    for (const ViewSource& source : definition.view->sources) {
      if (source.table == id)
        RETURN_IF_ERROR(check_source(source, *table.current, entry.name.name));
    }
  }
  return {};
}

/// Returns nothing for a statement or an action without that option.
template <typename Node>
std::optional<bool> find_cascade_option(const Node& node) {
  if constexpr (requires { node.is_cascading; }) return node.is_cascading;
  return std::nullopt;
}

/// Each action that can have CASCADE must have it.
std::optional<bool> find_cascade_option(const AlterTable& statement) {
  std::optional<bool> result;
  for (const AlterAction& action : statement.actions) {
    if (const auto option =
            std::visit([](const auto& node) { return find_cascade_option(node); }, action))
      result = result.value_or(true) && *option;
  }
  return result;
}

/// Returns whether the view is gone.
Task<Result<bool>> drop_if_invalid(Environment& environment, TableId id, bool is_cascading) {
  Transaction& transaction = environment.get_transaction();
  const TableEntry* entry = find_table_by_id(environment.context, id);
  if (entry == nullptr) co_return false;
  CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(environment.context, *entry));
  const Status status = check_view(transaction.get_write_set(), *entry, *version->definition);
  if (status) co_return false;
  if (!is_cascading || status.error().code != ErrorCode::kDependentObjectsStillExist)
    co_return std::unexpected(status.error());
  CO_ASSIGN_OR_RETURN(const auto view, co_await lock_relation_by_id(environment.context, id));
  // It may have been dropped or replaced during the wait.
  if (!view || check_view(transaction.get_write_set(), view->entry, *view->version->definition))
    co_return false;
  environment.notices.push_back({.message = "drop cascades to view " + view->entry.name.name});
  transaction.drop_table(id);
  co_return true;
}

}  // namespace

bool has_cascade_option(const Statement& statement) {
  return std::visit([](const auto& node) { return find_cascade_option(node); }, statement)
      .value_or(false);
}

Task<Status> enforce_view_dependencies(Environment& environment, const Statement& statement) {
  if (std::holds_alternative<CreateView>(statement) ||
      std::holds_alternative<CreateTable>(statement) ||
      std::holds_alternative<ChangePrivileges>(statement)) {
    co_return Status();
  }
  const bool is_cascading = has_cascade_option(statement);
  const WriteSet& write_set = environment.get_transaction().get_write_set();
  const auto is_changed = [&](TableId id) { return write_set.has_changed_definition(id); };
  for (bool has_dropped_view = true; std::exchange(has_dropped_view, false);) {
    std::vector<TableId> views;
    for (const TableEntry* entry : list_dependent_tables(environment.context)) {
      if (std::ranges::any_of(entry->referenced_tables, is_changed)) views.push_back(entry->id);
    }
    for (const TableId view : views) {
      CO_ASSIGN_OR_RETURN(const bool is_dropped,
                          co_await drop_if_invalid(environment, view, is_cascading));
      has_dropped_view |= is_dropped;
    }
  }
  co_return Status();
}

Task<Status> check_restored_view_columns(const StatementContext& context, const TableState& former,
                                         const TableDefinition& restored) {
  for (const TableEntry* entry : list_dependent_tables(context)) {
    if (!std::ranges::contains(entry->referenced_tables, former.entry.id)) continue;
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
    if (!version->definition->view) continue;
    for (const ViewSource& source : version->definition->view->sources) {
      if (source.table != former.entry.id) continue;
      for (const ColumnId id : source.read_columns) {
        const std::string& name = former.version->definition->get_column(id).name;
        const ColumnDefinition* column = find_column(restored.columns, id);
        if (column != nullptr && column->name == name) continue;
        co_return make_error(ErrorCode::kDependentObjectsStillExist,
                             "cannot restore: view {} reads column {}, which that version lacks",
                             entry->name.name, name);
      }
    }
  }
  co_return Status();
}

}  // namespace fenceline::ddl
