#pragma once

#include "sql/ddl/ddl_execution.h"

/// What the statements on roles, schemas and privileges share.
namespace fenceline::ddl {

std::unexpected<Error> make_undefined_user_error(std::string_view name);

/// Replaces CURRENT_USER and SESSION_USER.
std::string resolve_user_name(const SessionAuthorization& session, const std::string& name);

/// Returns the users and schemas for a change that a superuser may make, or a role for which
/// `is_permitted` holds. One lock covers them all, so such a role must commit at once.
/// Errors: kInsufficientPrivilege; kActiveTransaction; kInvalidAuthorization if the session's user
/// was dropped during the wait for the lock.
Task<Result<SystemDefinition>> lock_for_change(
    Environment& environment, std::string_view action,
    std::function<bool(const SessionAuthorization&)> is_permitted = nullptr);

/// Like `lock_referenced_user`, and also accepts "public".
Task<Result<std::vector<UserId>>> lock_grantees(Environment& environment,
                                                const std::vector<std::string>& names);

/// Gives a new relation the default privileges of its owner.
void add_default_grants(const SystemDefinition& system, const std::string& schema,
                        TableDefinition& relation);

/// Removes the memberships in `role`, which `system` no longer has.
/// Errors: kDependentObjectsStillExist if it owns a schema or is in any default privileges.
[[nodiscard]] Status remove_role_references(SystemDefinition& system, const UserDefinition& role,
                                            std::string_view name);

}  // namespace fenceline::ddl
