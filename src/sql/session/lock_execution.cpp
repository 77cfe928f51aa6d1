#include "sql/session/lock_execution.h"

#include "sql/query/name_resolution.h"
#include "sql/query/partition_tables.h"
#include "sql/query/privileges.h"
#include "sql/query/table_locking.h"
#include "sql/session/session_state.h"

namespace fenceline {
namespace {

constexpr std::string_view kCommand = "LOCK TABLE";

/// Any one of them permits `mode`.
std::uint8_t get_sufficient_privileges(LockMode mode) {
  if (mode == LockMode::kAccessShare) return kAllPrivileges & ~kReferencesPrivilege;
  return kUpdatePrivilege | kDeletePrivilege | kTruncatePrivilege | kMaintainPrivilege |
         (mode <= LockMode::kRowExclusive ? kInsertPrivilege : 0);
}

Task<Status> lock_named_table(StatementContext& context, const TableName& name, RelationLock lock) {
  CO_ASSIGN_OR_RETURN(const TableEntry* entry, resolve_table(context, name));
  CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
  if (version->definition->view)
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "locking the view \"{}\" is not supported", name);
  const std::uint8_t sufficient = get_sufficient_privileges(lock.mode);
  const std::uint8_t held =
      sufficient & get_privileges(*context.authorization, *version->definition);
  CO_ASSIGN_OR_RETURN(const TableState table,
                      co_await lock_table(context, name, held != 0 ? held : sufficient, lock));
  if (!conflicts_with(lock.mode, make_mode_set(LockMode::kRowExclusive))) co_return Status();
  // The previous writers have released their locks with their proposals.
  co_return co_await context.transaction->get_dependencies().wait_for_proposals(table.entry,
                                                                                lock.wait_policy);
}

/// The lock of a view covers its sources.
Task<Status> hold_relation(SessionTransaction& transaction, const StatementContext& context,
                           TableId id) {
  for (std::vector pending{id}; !pending.empty();) {
    const TableEntry* entry = find_table_by_id(context, pending.back());
    pending.pop_back();
    if (entry == nullptr || !transaction.hold_relation(entry->id)) continue;
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
    if (!version->definition->view) continue;
    for (const ViewSource& source : version->definition->view->sources)
      pending.push_back(source.table);
  }
  co_return Status();
}

/// A reader blocks no DDL. Under fenceline.keep_snapshot it keeps the definitions of `names`, as
/// the lock would. Otherwise their change fails its later statements.
Task<Status> lock_for_reader(SessionState& session, const std::vector<TableName>& names) {
  SessionTransaction& transaction = session.transaction;
  CO_ASSIGN_OR_RETURN(const StatementContext context, co_await session.make_context());
  CO_RETURN_IF_ERROR(transaction.record_read_lock());
  for (const TableName& name : names) {
    CO_ASSIGN_OR_RETURN(const auto parent, co_await find_parent_table(context, name));
    const TableName table_name = parent.value_or(name);
    const Result<const TableEntry*> table = resolve_table(context, table_name);
    if (!table || !transaction.get_held_system())
      CO_RETURN_IF_ERROR(co_await transaction.check_definition(context, {}, table_name, 0));
    CO_ASSIGN_OR_RETURN(const TableEntry* entry, table);
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
    if ((get_privileges(*context.authorization, *version->definition) &
         get_sufficient_privileges(LockMode::kAccessShare)) == 0)
      co_return make_error(ErrorCode::kInsufficientPrivilege, "permission denied for table {}",
                           name.name);
    if (transaction.get_held_system())
      CO_RETURN_IF_ERROR(co_await hold_relation(transaction, context, entry->id));
  }
  co_return Status();
}

}  // namespace

Task<Status> execute_lock(SessionState& session, const utility::LockTables& statement) {
  SessionTransaction& transaction = session.transaction;
  if (!session.is_implicit_block) CO_RETURN_IF_ERROR(transaction.check_in_block(kCommand));
  if (const SettingsState::Pointer settings = session.settings.get_current();
      statement.mode == LockMode::kAccessShare && settings->is_transaction_read_only() &&
      !settings->as_of && settings->get_isolation_level() == IsolationLevel::kRepeatableRead &&
      !transaction.find_writer()) {
    co_return co_await lock_for_reader(session, statement.tables);
  }
  CO_RETURN_IF_ERROR(transaction.check_writable(kCommand));
  const bool had_snapshot = transaction.has_taken_snapshot();
  CO_ASSIGN_OR_RETURN(StatementContext context, co_await session.make_context());
  if (!had_snapshot) transaction.forget_snapshot();
  if (!had_snapshot) context.latest_snapshot.reset();
  CO_ASSIGN_OR_RETURN(const auto writer, transaction.get_writer(kCommand));
  context.transaction = writer.get();
  const RelationLock lock{statement.mode, true, statement.wait_policy};
  for (const TableName& name : statement.tables) {
    CO_ASSIGN_OR_RETURN(auto parent, co_await find_parent_table(context, name));
    // The partition can be detached during the wait.
    for (std::optional<TableName> locked; locked != parent.value_or(name);) {
      locked = parent.value_or(name);
      CO_RETURN_IF_ERROR(co_await lock_named_table(context, *locked, lock));
      CO_ASSIGN_OR_RETURN(parent, co_await find_parent_table(context, name));
    }
  }
  // The lease may have ended during a wait, before this server has read the takeover.
  co_return co_await writer->get_dependencies().wait_before_reply(
      reply::HeldLocks{context.settings->replay_timeout});
}

}  // namespace fenceline
