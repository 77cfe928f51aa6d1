#include "sql/ddl/expression_locks.h"

#include "sql/dialect/check_constraints.h"
#include "sql/query/name_resolution.h"
#include "sql/query/regclass_literals.h"
#include "sql/query/sequence_access.h"
#include "sql/query/table_locking.h"
#include "sql/query/user_types.h"

namespace fenceline::ddl {
namespace {

/// Adds those objects of `expression` that the transaction has not locked.
void add_unlocked_objects(const StatementContext& context, std::string_view expression,
                          std::set<TableId>& objects) {
  if (expression.empty()) return;
  const auto add_object = [&](const TableName& name) {
    const TableEntry* entry = find_table(context, name);
    if (entry != nullptr && !context.transaction->get_write_set().is_open(entry->id))
      objects.insert(entry->id);
  };
  for (const std::string& name : list_sequence_names(expression))
    add_object(parse_relation_name(name).value_or(TableName()));
  replace_type_names(expression, [&](const QualifiedName& name) {
    add_object({name.schema, name.name});
    return name;
  });
}

Task<Result<bool>> lock_objects(StatementContext& context, std::set<TableId> objects) {
  const RelationLock lock{LockMode::kAccessShare, true};
  for (const TableId id : objects)
    CO_RETURN_IF_ERROR(co_await lock_relation_by_id(context, id, lock));
  co_return objects.empty();
}

}  // namespace

Task<Result<bool>> lock_named_objects(StatementContext& context, std::string_view expression) {
  if (count_regclass_literals(expression) > list_sequence_names(expression).size()) {
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "a regclass constant in a stored expression is supported only as the "
                         "argument of a sequence function");
  }
  std::set<TableId> objects;
  add_unlocked_objects(context, expression, objects);
  co_return co_await lock_objects(context, std::move(objects));
}

Task<Result<bool>> lock_named_objects(StatementContext& context, const TableDefinition& table) {
  std::set<TableId> objects;
  for (const ColumnDefinition& column : table.columns) {
    // A copy of an identity column gets a sequence of its own.
    if (column.identity == IdentityKind::kNone)
      add_unlocked_objects(context, column.default_expression, objects);
    add_unlocked_objects(context, column.generation_expression, objects);
  }
  for (const CheckDefinition& check : table.checks)
    add_unlocked_objects(context, check.expression, objects);
  return lock_objects(context, std::move(objects));
}

Task<Result<CheckDefinition>> define_locked_check(StatementContext& context,
                                                  std::string_view table_name,
                                                  const TableDefinition& table,
                                                  std::string_view expression) {
  while (true) {
    CO_ASSIGN_OR_RETURN(CheckDefinition check,
                        co_await define_check(context, table_name, table, expression));
    CO_ASSIGN_OR_RETURN(const bool was_locked,
                        co_await lock_named_objects(context, check.expression));
    if (was_locked) co_return check;
  }
}

}  // namespace fenceline::ddl
