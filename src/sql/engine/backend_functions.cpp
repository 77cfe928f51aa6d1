#include <fmt/ranges.h>

#include <set>
#include <thread>

#include "sql/dialect/functions/scalar_kernel.h"
#include "sql/dialect/sql_exception.h"
#include "sql/engine/catalog/activity_access.h"
#include "sql/query/system_definition.h"
#include "transaction/lock_table.h"

namespace fenceline {
namespace {

using Call = const FunctionCall&;

std::int32_t get_process_id(Call call) { return static_cast<std::int32_t>(call.get_integer(0)); }

Value list_blocking_processes(Call call) {
  std::set<std::int32_t> process_ids;
  if (const LockTable* table = get_activity_registry(call.services).find_lock_table()) {
    for (const LockOwner& owner : table->list_blockers(get_process_id(call)))
      process_ids.insert(owner.process_id);
  }
  return fmt::format("{{{}}}", fmt::join(process_ids, ","));
}

/// Calls `signal` for the session of the first argument. Returns false if there is none.
bool signal_backend(Call call, std::string_view action, void (*signal)(Backend&)) {
  bool is_permitted = false;
  const bool exists = call_backend(call, get_process_id(call), [&](Backend& backend) {
    is_permitted = can_observe_user(call.context, backend.get_identity().login_id);
    if (is_permitted) signal(backend);
  });
  if (!exists) {
    send_warning(call,
                 fmt::format("PID {} is not a PostgreSQL backend process", get_process_id(call)));
  } else if (!is_permitted) {
    throw_error(Error{ErrorCode::kInsufficientPrivilege,
                      fmt::format("permission denied to {}", action),
                      "Only a superuser or the role of the session may do so."});
  }
  return exists;
}

Value cancel_backend(Call call) {
  return std::int64_t{
      signal_backend(call, "cancel query", [](Backend& backend) { backend.cancel_statement(); })};
}

Value terminate_backend(Call call) {
  const std::int64_t timeout_ms = call.arguments.size() > 1 ? call.get_integer(1) : 0;
  if (timeout_ms < 0)
    throw_error(ErrorCode::kNumericValueOutOfRange, "\"timeout\" must not be negative");
  const bool exists = signal_backend(call, "terminate process", [](Backend& backend) {
    backend.terminate_session(TerminationCause::kAdministrator);
  });
  if (!exists || timeout_ms == 0) return std::int64_t{exists};
  const TimePoint start_time = Clock::now();
  while (call_backend(call, get_process_id(call), [](Backend&) {})) {
    if ((Clock::now() - start_time) / std::chrono::milliseconds(1) >= timeout_ms) {
      send_warning(call, fmt::format("backend with PID {} did not terminate within {} milliseconds",
                                     get_process_id(call), timeout_ms));
      return std::int64_t{0};
    }
    check_statement_limits();
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return std::int64_t{1};
}

}  // namespace

std::vector<SessionFunction> declare_backend_functions() {
  std::vector<SessionFunction> functions{
      {"pg_blocking_pids(int4) int4[]", list_blocking_processes},
      {"pg_cancel_backend(int4) bool", cancel_backend},
      {"pg_terminate_backend(int4) bool", terminate_backend},
      {"pg_terminate_backend(int4, int8) bool", terminate_backend},
      // Each statement reads the current activity.
      {"pg_stat_clear_snapshot() void", [](Call) -> Value { return ""; }}};
  for (SessionFunction& function : functions) function.is_volatile = true;
  return functions;
}

}  // namespace fenceline
