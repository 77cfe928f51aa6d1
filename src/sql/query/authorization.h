#pragma once

#include <cstdint>
#include <memory>

#include "common/task.h"
#include "sql/query/statement_context.h"
#include "sql/query/table_name.h"

/// Users and privileges come from the server's newest position, whatever the isolation level.
namespace fenceline {

/// The role of SET ROLE, or else the user.
inline const std::string& get_role_name(const SessionSettings& settings,
                                        const SessionIdentity& identity) {
  return settings.role.empty() ? identity.user : settings.role;
}

/// Like `assume_role`, but `update_authorization` keeps `role`.
std::shared_ptr<const SessionAuthorization> assume_fixed_role(const SessionAuthorization& session,
                                                              UserId role);

/// Sets `context.authorization` from the newest snapshot of `context`, with the changes of its
/// transaction. The previous value is kept if the users and schemas are unchanged.
/// Errors: kInvalidAuthorization if `identity` was dropped, even if its name was reused;
/// kInvalidParameterValue or kInsufficientPrivilege if it cannot, or can no longer, set its role.
Task<Status> update_authorization(StatementContext& context, const SessionIdentity& identity);

/// Advances `context` to the server's newest position, except for the snapshot of REPEATABLE READ.
/// Invalidates references into `context.authorization`. Errors: as for `update_authorization`
/// and `Transaction::check_locks`.
Task<Status> renew_context(StatementContext& context);

/// Fails if `name` has another relation or definition in `context.latest_snapshot`, which is not
/// null, than in `context.snapshot`. Errors: kInsufficientPrivilege if the newest definition does
/// not grant `privileges`; otherwise kSerializationFailure.
Task<Status> check_definition_current(const StatementContext& context, const TableName& name,
                                      std::uint8_t privileges);

/// Returns `status` of a write to the locked table `name`. A constraint violation gets the table as
/// its subject. Its detail has column values, and is removed unless the user has the SELECT
/// privilege.
[[nodiscard]] Status redact_column_values(const StatementContext& context, const TableName& name,
                                          Status status);

}  // namespace fenceline
