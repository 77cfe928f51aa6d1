#include "sql/engine/catalog/activity_access.h"

#include "sql/dialect/sql_exception.h"
#include "sql/engine/catalog/catalog_objects.h"
#include "sql/query/system_definition.h"

namespace fenceline {
namespace {

Task<> call_function(absl::FunctionRef<void(Backend&)> function, Backend& backend) {
  co_return function(backend);
}

Task<> visit_unless_abandoned(const FunctionCall& call,
                              const std::function<Task<>(Backend&)>& visit, bool& is_visited,
                              Backend& backend) {
  // This thread sets the flag, so the statement cannot end between the check and the visit.
  is_visited = !*call.is_abandoned;
  if (is_visited) co_await visit(backend);
}

}  // namespace

ActivityRegistry& get_activity_registry(const EngineServices& services) {
  if (services.activity == nullptr)
    throw_error(ErrorCode::kFeatureNotSupported, "only a server records the activity of sessions");
  return *services.activity;
}

bool can_observe_user(const StatementContext& context, std::optional<UserId> user) {
  return context.authorization->is_superuser || context.authorization->user_id == user;
}

std::map<UserId, Oid> collect_user_oids(const StatementContext& context) {
  // Without tables, this reserves no memory.
  const std::shared_ptr<CatalogObjects> objects =
      collect_catalog_objects(context, {}, nullptr).value();
  std::map<UserId, Oid> oids;
  for (const auto& [id, name] : objects->user_names) oids[id] = objects->users.at(name);
  return oids;
}

SystemView declare_status_view(std::string name, std::string_view columns,
                               void (*add_rows)(const ExecutionState&, ViewRows&)) {
  SystemView view = declare_view({"pg_catalog", std::move(name)}, 0, columns, add_rows);
  view.needs_catalog_objects = false;
  return view;
}

Value make_timestamp_value(std::optional<absl::Time> time) {
  return time ? Value(absl::ToUnixMicros(*time)) : Value();
}

void visit_own_backend(const FunctionCall& call, const std::function<Task<>(Backend&)>& visit) {
  bool is_visited = false;
  get_activity_registry(call.services)
      .visit_backend(call.context.authorization->identity.process_id, [&](Backend& backend) {
        return visit_unless_abandoned(call, visit, is_visited, backend);
      });
  if (!is_visited) throw_error(ErrorCode::kQueryCanceled, "the statement has ended");
}

void call_own_backend(const FunctionCall& call, absl::FunctionRef<void(Backend&)> function) {
  visit_own_backend(call, std::bind_front(call_function, function));
}

bool call_backend(const FunctionCall& call, std::int32_t process_id,
                  absl::FunctionRef<void(Backend&)> function) {
  return get_activity_registry(call.services)
      .visit_backend(process_id, std::bind_front(call_function, function));
}

void send_warning(const FunctionCall& call, std::string message) {
  call_own_backend(call, [&](Backend& backend) {
    backend.add_notice({NoticeSeverity::kWarning, std::nullopt, std::move(message)});
  });
}

}  // namespace fenceline
