#include <ranges>

#include "sql/ddl/ddl_execution.h"
#include "sql/dialect/view_definition.h"
#include "sql/query/name_resolution.h"
#include "sql/query/table_locking.h"

namespace fenceline::ddl {
namespace {

/// Returns the definition that `query` gives while no other transaction can change its relations.
Task<Result<TableDefinition>> define_under_locks(StatementContext& context,
                                                 const std::string& query) {
  std::set<TableId> locked;
  while (true) {
    CO_ASSIGN_OR_RETURN(TableDefinition definition, co_await define_view(context, query));
    std::vector<TableId> ids = definition.view->types;
    for (const ViewSource& source : definition.view->sources) ids.push_back(source.table);
    std::vector<TableName> names;
    for (const TableId id : ids) {
      const QualifiedName& name = find_table_by_id(context, id)->name;
      if (!locked.contains(id)) names.push_back({name.schema, name.name});
    }
    if (names.empty()) co_return definition;
    const RelationLock lock{LockMode::kAccessShare, true};
    for (const TableName& name : names) {
      CO_ASSIGN_OR_RETURN(const auto relation, co_await lock_relation(context, name, 0, lock));
      if (relation) locked.insert(relation->entry.id);
    }
  }
}

Status assign_column_names(std::vector<ColumnDefinition>& columns,
                           const std::vector<std::string>& names) {
  if (names.size() > columns.size())
    return make_error(ErrorCode::kSyntaxError,
                      "CREATE VIEW specifies more column names than columns");
  for (const auto& [column, name] : std::views::zip(columns, names)) column.name = name;
  std::set<std::string_view> used_names;
  for (const ColumnDefinition& column : columns) {
    if (!used_names.insert(column.name).second)
      return make_error(ErrorCode::kDuplicateColumn, "column \"{}\" specified more than once",
                        column.name);
  }
  return {};
}

std::uint32_t get_domain_oid(const ColumnDefinition& column) {
  return column.domain != nullptr ? column.domain->oid : 0;
}

std::string format_declared_type(const ColumnDefinition& column) {
  return column.domain != nullptr ? column.domain->name.name : format_as(column.type);
}

/// Gives `view`, which has no columns if it is new, the query of `replacement`.
Status replace_query(TableDefinition& view, TableDefinition replacement) {
  if (replacement.columns.size() < view.columns.size())
    return make_error(ErrorCode::kInvalidTableDefinition, "cannot drop columns from view");
  for (const auto& [former, column] : std::views::zip(view.columns, replacement.columns)) {
    if (former.name != column.name || !have_same_declared_type(former, column)) {
      return make_error(ErrorCode::kInvalidTableDefinition,
                        "cannot change view column \"{}\" of type {} to \"{}\" of type {}",
                        former.name, format_declared_type(former), column.name,
                        format_declared_type(column));
    }
    column.comment = former.comment;
  }
  view.columns = std::move(replacement.columns);
  view.next_column_id = replacement.next_column_id;
  view.view = std::move(replacement.view);
  return {};
}

}  // namespace

bool have_same_declared_type(const ColumnDefinition& left, const ColumnDefinition& right) {
  return get_type_oid(left.type) == get_type_oid(right.type) &&
         get_type_modifier(left.type) == get_type_modifier(right.type) &&
         get_domain_oid(left) == get_domain_oid(right);
}

Task<Status> execute(Environment& environment, const CreateView& statement) {
  StatementContext& context = environment.context;
  TableName name = statement.name;
  if (const auto schemas = get_search_schemas(context); name.schema.empty() && !schemas.empty())
    name.schema = schemas.front();
  std::optional<TableEditor> editor;
  if (statement.is_replacement && find_relation(context, name) != nullptr) {
    CO_ASSIGN_OR_RETURN(const auto view,
                        co_await environment.lock_owned_relation(name, RelationKinds::kView));
    editor.emplace(environment.get_transaction(), *view);
  } else {
    CO_ASSIGN_OR_RETURN(auto started, co_await start_relation(environment, name, false));
    editor.emplace(*std::move(started));
  }
  CO_ASSIGN_OR_RETURN(TableDefinition definition,
                      co_await define_under_locks(context, statement.query));
  definition.view->is_security_invoker = statement.is_security_invoker;
  CO_RETURN_IF_ERROR(assign_column_names(definition.columns, statement.columns));
  CO_RETURN_IF_ERROR(replace_query(editor->edit_definition(), std::move(definition)));
  CO_RETURN_IF_ERROR(co_await finish_relation(environment, *editor));
  co_return Status();
}

}  // namespace fenceline::ddl
