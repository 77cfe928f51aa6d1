#include "sql/ddl/expression_locks.h"

#include "sql/dialect/check_constraints.h"
#include "sql/dialect/name_constants.h"
#include "sql/query/authorization.h"
#include "sql/query/name_resolution.h"
#include "sql/query/regclass_literals.h"
#include "sql/query/sequence_access.h"
#include "sql/query/table_locking.h"
#include "sql/query/user_types.h"

namespace fenceline::ddl {
namespace {

struct NamedObjects {
  std::set<QualifiedName> sequences;
  std::set<TableId> types;
};

LockTarget make_name_target(const QualifiedName& sequence) {
  return {LockKind::kRelation, sequence, "name"};
}

/// Adds those objects of `expression` that the transaction has not locked.
void add_unlocked_objects(const StatementContext& context, std::string_view expression,
                          NamedObjects& objects) {
  if (expression.empty()) return;
  const auto find_unopened_object = [&](const TableName& name) {
    const TableEntry* entry = find_table(context, name);
    return entry != nullptr && !context.transaction->get_write_set().is_open(entry->id) ? entry
                                                                                        : nullptr;
  };
  const LockSet& locks = context.transaction->get_locks();
  for (const std::string& name : list_sequence_names(expression)) {
    const TableEntry* entry = find_unopened_object(parse_relation_name(name).value_or(TableName()));
    if (entry != nullptr &&
        !locks.holds_lock(make_name_target(entry->name), LockMode::kAccessShare))
      objects.sequences.insert(entry->name);
  }
  replace_type_names(expression, [&](const QualifiedName& name) {
    if (const TableEntry* entry = find_unopened_object({name.schema, name.name}))
      objects.types.insert(entry->id);
    return name;
  });
}

Task<Status> lock_name(StatementContext& context, const QualifiedName& sequence, LockMode mode) {
  CO_RETURN_IF_ERROR(
      co_await context.transaction->get_locks().acquire_lock(make_name_target(sequence), mode));
  co_return co_await renew_context(context);
}

Task<Result<bool>> lock_objects(StatementContext& context, NamedObjects objects) {
  for (const QualifiedName& sequence : objects.sequences) {
    CO_RETURN_IF_ERROR(co_await lock_name(context, sequence, LockMode::kAccessShare));
    const TableName name{sequence.schema, sequence.name};
    if (context.latest_snapshot)
      CO_RETURN_IF_ERROR(co_await check_definition_current(context, name, 0));
  }
  const RelationLock lock{LockMode::kAccessShare, true};
  for (const TableId id : objects.types)
    CO_RETURN_IF_ERROR(co_await lock_relation_by_id(context, id, lock));
  co_return objects.sequences.empty() && objects.types.empty();
}

}  // namespace

Task<Status> lock_sequence_name(StatementContext& context, const QualifiedName& name) {
  return lock_name(context, name, LockMode::kAccessExclusive);
}

Task<Result<bool>> lock_named_objects(StatementContext& context, std::string_view expression) {
  if (count_regclass_literals(expression) > list_sequence_names(expression).size() ||
      !list_relation_arguments(expression).empty()) {
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "a regclass constant in a stored expression is supported only as the "
                         "argument of a sequence function");
  }
  NamedObjects objects;
  add_unlocked_objects(context, expression, objects);
  co_return co_await lock_objects(context, std::move(objects));
}

Task<Result<bool>> lock_named_objects(StatementContext& context, const TableDefinition& table) {
  NamedObjects objects;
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
    CO_ASSIGN_OR_RETURN(const std::string text,
                        co_await qualify_type_constants(context, std::string(expression)));
    CO_ASSIGN_OR_RETURN(CheckDefinition check,
                        co_await define_check(context, table_name, table, text));
    CO_ASSIGN_OR_RETURN(const bool was_locked,
                        co_await lock_named_objects(context, check.expression));
    if (was_locked) co_return check;
  }
}

}  // namespace fenceline::ddl
