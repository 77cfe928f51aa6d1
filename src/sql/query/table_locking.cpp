#include "sql/query/table_locking.h"

#include <ranges>

#include "sql/query/authorization.h"
#include "sql/query/name_resolution.h"
#include "sql/query/partition_tables.h"
#include "sql/query/privileges.h"

namespace fenceline {
namespace {

template <typename T>
Task<Result<T>> wait_and_renew(StatementContext& context, Task<Result<T>> waiting) {
  Result<T> result = co_await std::move(waiting);
  if (result) CO_RETURN_IF_ERROR(co_await renew_context(context));
  co_return result;
}

Task<Status> lock_object(StatementContext& context, LockKind kind, std::string name,
                         LockMode mode) {
  LockSet& locks = context.transaction->get_locks();
  return wait_and_renew(context, locks.acquire_lock({kind, {"", std::move(name)}}, mode));
}

/// `lock_relation` without regard to partition tables.
Task<Result<std::optional<TableState>>> lock_listed_relation(StatementContext& context,
                                                             TableName name,
                                                             std::uint8_t privileges,
                                                             RelationLock lock) {
  const auto check_access = [&](const TableEntry& entry, const TableVersion& version) {
    return check_privileges(*context.authorization, *version.definition, entry.name.name,
                            privileges);
  };
  if (context.latest_snapshot)
    CO_RETURN_IF_ERROR(co_await check_definition_current(context, name, privileges));
  // During the wait, the table can be dropped or renamed, or another one can shadow it.
  while (const TableEntry* entry = find_relation(context, name)) {
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
    CO_RETURN_IF_ERROR(check_access(*entry, *version));
    const QualifiedName full_name{entry->name.schema, name.name};
    CO_ASSIGN_OR_RETURN(
        std::optional<TableState> table,
        co_await wait_and_renew(context, context.transaction->lock_relation(full_name, lock)));
    if (table) {
      if (!resolves_to_table(context, name, table->entry.id)) continue;
      CO_RETURN_IF_ERROR(check_access(table->entry, *table->version));
      co_return table;
    }
    if (context.latest_snapshot) {
      co_return make_error(
          ErrorCode::kSerializationFailure,
          "relation \"{}\" was dropped after the transaction's snapshot; retry the transaction",
          name);
    }
  }
  co_return std::nullopt;
}

}  // namespace

Task<Status> lock_schema(StatementContext& context, std::string name, LockMode mode) {
  return lock_object(context, LockKind::kSchema, std::move(name), mode);
}

Task<Status> lock_user(StatementContext& context, std::string name, LockMode mode) {
  return lock_object(context, LockKind::kUser, std::move(name), mode);
}

Task<Result<bool>> lock_unused_name(StatementContext& context, QualifiedName name) {
  co_return co_await wait_and_renew(context, context.transaction->lock_unused_name(name));
}

Task<Result<std::optional<TableState>>> lock_relation(StatementContext& context, TableName name,
                                                      std::uint8_t privileges, RelationLock lock) {
  std::optional<TableId> former_id;
  if (const TableEntry* entry = find_table(context, name)) former_id = entry->id;
  CO_ASSIGN_OR_RETURN(auto table, co_await lock_listed_relation(context, name, privileges, lock));
  if (!former_id || (table && table->entry.id == former_id)) co_return table;
  CO_ASSIGN_OR_RETURN(const auto parent, co_await find_parent_table(context, name));
  if (!parent) co_return table;
  co_return make_error(
      ErrorCode::kSerializationFailure,
      R"(table "{}" became a partition of "{}" while the statement waited; retry the transaction)",
      name, parent->name);
}

Task<Result<TableState>> lock_table(StatementContext& context, TableName name,
                                    std::uint8_t privileges, RelationLock lock) {
  CO_ASSIGN_OR_RETURN(std::optional<TableState> table,
                      co_await lock_relation(context, name, privileges, lock));
  if (!table) co_return make_undefined_table_error(name);
  if (table->entry.name.name != name.name || !table->version->definition->is_table())
    co_return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a table", name);
  co_return *std::move(table);
}

Task<Result<std::optional<TableState>>> lock_relation_by_id(StatementContext& context, TableId id,
                                                            RelationLock lock) {
  // The relation can be renamed during the wait.
  while (true) {
    const TableEntry* entry = find_table_by_id(context, id);
    if (entry == nullptr) co_return std::nullopt;
    const TableName name{entry->name.schema, entry->name.name};
    CO_ASSIGN_OR_RETURN(auto relation, co_await lock_listed_relation(context, name, 0, lock));
    if (relation && relation->entry.id == id) co_return relation;
  }
}

Task<Status> update_table_views(const StatementContext& context, const reply::Rows& rows) {
  Transaction& transaction = *context.transaction;
  const std::vector<TableId> tables = rows.tables ? *rows.tables
                                                  : std::ranges::to<std::vector>(std::views::keys(
                                                        transaction.get_write_set().get_tables()));
  for (const TableId table : tables) {
    CO_RETURN_IF_ERROR(co_await transaction.get_tables().update_view(
        table, context.snapshot, context.latest_snapshot != nullptr));
  }
  co_return Status();
}

Task<Status> wait_before_read(StatementContext& context, reply::Rows rows) {
  CO_RETURN_IF_ERROR(co_await wait_and_renew(
      context, context.transaction->get_dependencies().wait_before_reply(rows)));
  co_return co_await update_table_views(context, rows);
}

}  // namespace fenceline
