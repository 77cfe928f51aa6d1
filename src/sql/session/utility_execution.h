#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "sql/session/prepared_statement.h"
#include "sql/session/session_portal.h"
#include "sql/session/utility_statement.h"

namespace fenceline {

struct SessionState;

/// Returns the columns that `command` would return now.
[[nodiscard]] Result<std::vector<ResultColumn>> describe_utility(SessionState& session,
                                                                 const utility::Statement& command);

/// `command` is the body of `statement`.
Task<Result<std::shared_ptr<SessionPortal>>> bind_utility(
    SessionState& session, std::shared_ptr<const PreparedStatement> statement,
    const utility::Statement& command, std::vector<Value> parameters);

/// Sets a parameter, or resets it if `value` is absent, under the rules for transaction modes.
[[nodiscard]] Status assign_setting(SessionState& session, std::string_view name,
                                    std::optional<std::string_view> value, bool is_local);

}  // namespace fenceline
