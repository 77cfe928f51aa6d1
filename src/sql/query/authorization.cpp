#include "sql/query/authorization.h"

#include "catalog/catalog.h"
#include "sql/query/name_resolution.h"
#include "sql/query/privileges.h"
#include "sql/query/system_table.h"
#include "transaction/transaction.h"

namespace fenceline {

std::shared_ptr<const SessionAuthorization> assume_fixed_role(const SessionAuthorization& session,
                                                              UserId role) {
  const auto result = std::make_shared<SessionAuthorization>(assume_role(session, role));
  result->is_role_fixed = true;
  return result;
}

Task<Status> update_authorization(StatementContext& context, const SessionIdentity& identity) {
  CO_ASSIGN_OR_RETURN(auto system, co_await context.system_cache->load_definition(
                                       *context.catalog, context.get_newest_snapshot(),
                                       context.transaction, context.interruption.get()));
  const SessionAuthorization* previous = context.authorization.get();
  if (previous && previous->is_role_fixed) {
    SessionAuthorization session = *previous;
    session.system = std::move(system);
    context.authorization = assume_fixed_role(session, previous->user_id);
    co_return Status();
  }
  const std::string& role_name = get_role_name(*context.settings, identity);
  if (previous && previous->system == system && previous->role_name == role_name)
    co_return Status();
  const std::optional<UserId> expected_id =
      previous ? previous->session_user_id : identity.login_id;
  const UserDefinition* user = system->find_user(identity.user);
  if (!user || (expected_id && expected_id != user->id)) {
    co_return make_error(ErrorCode::kInvalidAuthorization, "role \"{}\" does not exist",
                         identity.user);
  }
  const SessionAuthorization session{
      .identity = identity, .system = std::move(system), .session_user_id = user->id};
  SessionAuthorization result = assume_role(session, user->id);
  if (role_name != identity.user) {
    const UserDefinition* role = session.system->find_user(role_name);
    if (role == nullptr)
      co_return make_error(ErrorCode::kInvalidParameterValue, "role \"{}\" does not exist",
                           role_name);
    if (!can_set_role(result, role->id))
      co_return make_error(ErrorCode::kInsufficientPrivilege,
                           "permission denied to set role \"{}\"", role_name);
    result = assume_role(session, role->id);
  }
  context.authorization = std::make_shared<const SessionAuthorization>(std::move(result));
  co_return Status();
}

Task<Status> renew_context(StatementContext& context) {
  std::shared_ptr<const CatalogSnapshot> snapshot = context.catalog->get_snapshot();
  if (context.transaction) CO_RETURN_IF_ERROR(context.transaction->check_locks());
  if (snapshot.get() == &context.get_newest_snapshot()) co_return Status();
  (context.latest_snapshot ? context.latest_snapshot : context.snapshot) = std::move(snapshot);
  co_return co_await update_authorization(context, context.authorization->identity);
}

Task<Status> check_definition_current(const StatementContext& context, const TableName& name,
                                      std::uint8_t privileges) {
  StatementContext latest_context = context;
  latest_context.snapshot = context.latest_snapshot;
  const TableEntry* pinned = find_relation(context, name);
  const TableEntry* latest = find_relation(latest_context, name);
  if (pinned == latest || (pinned && latest && pinned->id == latest->id &&
                           pinned->definition_version == latest->definition_version)) {
    co_return Status();
  }
  if (latest) {
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(latest_context, *latest));
    CO_RETURN_IF_ERROR(check_privileges(*context.authorization, *version->definition,
                                        latest->name.name, privileges));
  }
  co_return make_error(ErrorCode::kSerializationFailure,
                       "the structure of table \"{}\" changed after the transaction's snapshot at "
                       "lsn={}; retry the transaction",
                       name.name, context.snapshot->get_lsn());
}

Status redact_column_values(const StatementContext& context, const TableName& name, Status status) {
  if (status || (status.error().code != ErrorCode::kUniqueViolation &&
                 status.error().code != ErrorCode::kNotNullViolation &&
                 status.error().code != ErrorCode::kCheckViolation)) {
    return status;
  }
  // A referential action has already named the table that it changed.
  if (status.error().subject && !status.error().subject->table.empty()) return status;
  const TableEntry* entry = find_table(context, name);
  ErrorSubject subject = status.error().subject ? *status.error().subject : ErrorSubject();
  if (entry != nullptr && subject.data_type.empty()) {
    subject.schema = entry->name.schema;
    subject.table = entry->name.name;
    status.error().subject = std::make_shared<const ErrorSubject>(std::move(subject));
  }
  const auto version = entry ? find_loaded_version(context, *entry) : nullptr;
  if (!version ||
      (get_privileges(*context.authorization, *version->definition) & kSelectPrivilege) == 0) {
    status.error().detail.clear();
  }
  return status;
}

}  // namespace fenceline
