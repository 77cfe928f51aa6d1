#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "sql/activity/activity_registry.h"
#include "sql/engine/session_functions.h"
#include "sql/engine/system_views.h"

/// What the views and functions that report on sessions share.
namespace fenceline {

inline constexpr Oid kDatabaseOid = 5;
inline constexpr std::string_view kHiddenQueryText = "<insufficient privilege>";

/// Throws kFeatureNotSupported outside a server.
ActivityRegistry& get_activity_registry(const EngineServices& services);

/// Whether the session of `context` may see the statements of `user`.
bool can_observe_user(const StatementContext& context, std::optional<UserId> user);

/// Loads no table, so a view that needs only these works while the store is unavailable.
std::map<UserId, Oid> collect_user_oids(const StatementContext& context);

/// Like `declare_view`, for a view in pg_catalog that needs no `ExecutionState::objects`.
SystemView declare_status_view(std::string name, std::string_view columns,
                               void (*add_rows)(const ExecutionState&, ViewRows&) = nullptr);

Value make_timestamp_value(std::optional<absl::Time> time);

/// Awaits `visit` on the thread of the caller's session. Throws kQueryCanceled instead if the
/// session has abandoned the statement, which a query thread can outlive.
void visit_own_backend(const FunctionCall& call, const std::function<Task<>(Backend&)>& visit);
/// Like `visit_own_backend`, for a function that does not wait.
void call_own_backend(const FunctionCall& call, absl::FunctionRef<void(Backend&)> function);
/// Returns false if there is no such session.
bool call_backend(const FunctionCall& call, std::int32_t process_id,
                  absl::FunctionRef<void(Backend&)> function);
void send_warning(const FunctionCall& call, std::string message);

std::vector<SystemView> declare_activity_views();
std::vector<SystemView> declare_statistics_views();
std::vector<SystemView> declare_replication_views();
std::vector<SessionFunction> declare_backend_functions();
std::vector<SessionFunction> declare_advisory_functions();
std::vector<SessionFunction> declare_statistics_functions();
std::vector<SessionFunction> declare_replication_functions();

}  // namespace fenceline
