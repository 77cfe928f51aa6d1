#include "sql/ddl/type_uses.h"

#include "sql/ddl/sequence_ownership.h"
#include "sql/query/name_resolution.h"
#include "sql/query/privileges.h"
#include "sql/query/table_locking.h"
#include "sql/query/user_types.h"

namespace fenceline::ddl {
namespace {

/// No type has this name, so a replacement by it changes exactly what uses a type.
const UserType kNoType;

std::unexpected<Error> make_undefined_type_error(const TableName& name) {
  return make_error(ErrorCode::kUndefinedObject, "type \"{}\" does not exist", name);
}

/// Returns null if there is no such type.
Task<Result<const UserType*>> lock_used_type(Environment& environment, TableName name) {
  CO_ASSIGN_OR_RETURN(const auto relation,
                      co_await lock_relation(environment.context, name, 0, kRowChangeLock));
  co_return relation ? relation->version->definition->user_type : nullptr;
}

bool has_all_values(const UserType& type, const UserType& former);

/// A nested type has another OID if it has been created again too.
bool has_same_base(const UserType& type, const UserType& former) {
  if (!type.base || !former.base) return type.base == former.base;
  ColumnDefinition base = *former.base;
  const auto adopt_type = [](UserTypePointer& nested, const UserType* current) {
    if (nested && current &&
        (nested->oid == current->oid ||
         (nested->name == current->name && has_all_values(*current, *nested))))
      nested = current;
  };
  adopt_type(base.domain, type.base->domain);
  adopt_type(base.type.enum_type, type.base->type.enum_type);
  if (base != *type.base) return false;
  // No restore validates the constraints of a domain, so their labels must keep their order.
  const UserType* const former_enum = former.base->type.enum_type;
  if (former_enum == nullptr || former.checks.empty()) return true;
  return std::ranges::is_sorted(former_enum->labels, {}, [&](const std::string& label) {
    return std::ranges::find(base.type.enum_type->labels, label);
  });
}

bool has_all_values(const UserType& type, const UserType& former) {
  return has_same_base(type, former) && type.checks == former.checks &&
         std::ranges::all_of(former.labels, [&](const std::string& label) {
           return std::ranges::contains(type.labels, label);
         });
}

Task<Result<const UserType*>> lock_current_version(Environment& environment,
                                                   const UserType& former) {
  const TableName name{former.name.schema, former.name.name};
  CO_ASSIGN_OR_RETURN(const UserType* const named, co_await lock_used_type(environment, name));
  if (named != nullptr && named->oid == former.oid) co_return named;
  const RelationFilter is_renamed = [&](const TableDefinition& relation) {
    return relation.user_type != nullptr && relation.user_type->oid == former.oid;
  };
  CO_ASSIGN_OR_RETURN(const auto renamed, co_await find_relations(environment.context, is_renamed));
  for (const TableId id : renamed) {
    CO_ASSIGN_OR_RETURN(const auto relation, co_await lock_relation_by_id(environment.context, id));
    if (relation) co_return relation->version->definition->user_type;
  }
  if (named != nullptr && has_all_values(*named, former)) co_return named;
  co_return make_error(ErrorCode::kUndefinedObject,
                       "type \"{}\" has been dropped; create it again as it was", name);
}

Task<Result<std::set<TableId>>> lock_type_uses(StatementContext& context, const UserType& type) {
  const RelationFilter uses_type = [&](const TableDefinition& relation) {
    TableDefinition changed = relation;
    replace_user_type(changed, type, kNoType);
    return changed != relation;
  };
  co_return co_await lock_matching_relations(context, uses_type);
}

/// Leaves the columns of a domain that uses `type` to the drop of that domain.
Task<Status> drop_table_uses(Environment& environment, TableEditor& table, const UserType& type) {
  const auto names_type = [&](std::string_view expression) {
    return replace_type_name(expression, type.name, kNoType.name) != expression;
  };
  std::erase_if(table.edit_definition().checks,
                [&](const CheckDefinition& check) { return names_type(check.expression); });
  std::vector<DropColumn> drops;
  for (ColumnDefinition& column : table.edit_definition().columns) {
    if (names_type(column.default_expression)) column.default_expression.clear();
    if (column.domain == &type || column.type.enum_type == &type ||
        names_type(column.generation_expression))
      drops.push_back({column.name, true, true});
  }
  for (const DropColumn& drop : drops)
    CO_RETURN_IF_ERROR(co_await apply_action(environment, table, drop));
  co_return Status();
}

std::vector<std::string*> list_expressions(TableDefinition& table) {
  std::vector<std::string*> expressions;
  for (ColumnDefinition& column : table.columns)
    expressions.insert(expressions.end(),
                       {&column.default_expression, &column.generation_expression});
  for (CheckDefinition& check : table.checks) expressions.push_back(&check.expression);
  return expressions;
}

}  // namespace

Task<Result<std::optional<TableState>>> lock_owned_type(Environment& environment,
                                                        const TableName& name, bool if_exists) {
  CO_ASSIGN_OR_RETURN(auto relation, co_await lock_relation(environment.context, name, kOwnership));
  if (relation && relation->version->definition->user_type != nullptr) co_return relation;
  CO_RETURN_IF_ERROR(environment.skip_if(if_exists, make_undefined_type_error(name)));
  co_return std::nullopt;
}

Task<Result<ColumnDefinition>> lock_column_type(Environment& environment,
                                                const TypeSyntax& syntax) {
  if (!names_user_type(syntax)) {
    CO_ASSIGN_OR_RETURN(const DataType type, resolve_type(syntax));
    co_return ColumnDefinition{.type = type};
  }
  const TableName name{syntax.schema, syntax.name};
  CO_ASSIGN_OR_RETURN(const UserType* const type, co_await lock_used_type(environment, name));
  if (type == nullptr) co_return make_undefined_type_error(name);
  co_return apply_user_type(syntax, *type);
}

Task<Status> update_column_types(Environment& environment, TableEditor& table) {
  for (ColumnDefinition& column : table.edit_definition().columns) {
    for (const bool is_domain : {true, false}) {
      const UserType* former = is_domain ? column.domain : column.type.enum_type;
      if (former == nullptr) continue;
      CO_ASSIGN_OR_RETURN(const UserType* const current,
                          co_await lock_current_version(environment, *former));
      if (current != former) replace_user_type(table.edit_definition(), *former, *current);
    }
  }
  co_return Status();
}

Task<Status> update_restored_types(Environment& environment, TableEditor& table,
                                   const std::string& as_of) {
  TableDefinition former = table.get_definition();
  std::map<QualifiedName, QualifiedName> new_names;
  for (const std::string* expression : list_expressions(former))
    replace_type_names(*expression,
                       [&](const QualifiedName& name) { return new_names[name] = name; });
  for (auto& [name, new_name] : new_names) {
    const TableEntry* entry = find_table(environment.context, {name.schema, name.name, as_of});
    if (entry == nullptr) continue;
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(environment.context, *entry));
    if (version->definition->user_type == nullptr) continue;
    CO_ASSIGN_OR_RETURN(
        const UserType* const current,
        co_await lock_current_version(environment, *version->definition->user_type));
    new_name = current->name;
  }
  CO_RETURN_IF_ERROR(co_await update_column_types(environment, table));
  // All names change at once, because one type may have taken that of another.
  for (const auto& [source, target] :
       std::views::zip(list_expressions(former), list_expressions(table.edit_definition())))
    *target =
        replace_type_names(*source, [&](const QualifiedName& name) { return new_names.at(name); });
  co_return Status();
}

void mark_own_default(ColumnDefinition& column) {
  const std::string inherited_expression = get_domain_default(column);
  std::string& expression = column.default_expression;
  if (inherited_expression.empty()) return;
  if (expression.empty()) expression = "NULL";
  if (expression == inherited_expression) expression = "(" + expression + ")";
}

Task<Status> replace_type_uses(Environment& environment, const UserType& old_type,
                               const UserType& new_type) {
  CO_ASSIGN_OR_RETURN(const auto relations, co_await lock_type_uses(environment.context, old_type));
  for (const TableId id : relations) {
    CO_ASSIGN_OR_RETURN(const auto relation, co_await lock_relation_by_id(environment.context, id));
    if (!relation) continue;
    TableEditor editor = environment.make_editor(*relation);
    replace_user_type(editor.edit_definition(), old_type, new_type);
    editor.finish();
  }
  co_return Status();
}

Task<Status> drop_type_uses(Environment& environment, const UserType& type, bool is_cascading) {
  CO_ASSIGN_OR_RETURN(const auto relations, co_await lock_type_uses(environment.context, type));
  for (const TableId id : relations) {
    CO_ASSIGN_OR_RETURN(const auto relation, co_await lock_relation_by_id(environment.context, id));
    if (!relation) continue;
    if (!is_cascading) {
      co_return make_error(ErrorCode::kDependentObjectsStillExist,
                           "cannot drop type {} because {} depends on it; use CASCADE",
                           type.name.name, relation->entry.name.name);
    }
    if (!relation->version->definition->is_table()) {
      const std::set<TableId> dependent{id};
      CO_RETURN_IF_ERROR(co_await drop_relations(environment, dependent, true));
      continue;
    }
    TableEditor table = environment.make_editor(*relation);
    CO_RETURN_IF_ERROR(co_await drop_table_uses(environment, table, type));
    table.finish();
  }
  co_return Status();
}

}  // namespace fenceline::ddl
