#pragma once

#include <optional>
#include <string>

#include "common/task.h"
#include "sql/query/system_definition.h"
#include "sql/session/session_services.h"

namespace fenceline {

/// Returns the newest users and schemas that the server has replayed.
Task<Result<std::shared_ptr<const SystemDefinition>>> load_users(const SessionServices& services);

/// Loads each change of the users once it is replayed, so that a later store outage fails neither
/// logins nor cached reads. Never returns.
Task<> follow_user_changes(const SessionServices& services);

/// Returns nothing unless `user_name` exists, may log in and has a password.
Task<Result<std::optional<UserDefinition>>> find_login(const SessionServices& services,
                                                       std::string user_name);

/// Creates the first user if there is none, and returns whether it did. Requires the primary.
Task<Result<bool>> bootstrap_superuser(const SessionServices& services, std::string user_name,
                                       std::string password);

}  // namespace fenceline
