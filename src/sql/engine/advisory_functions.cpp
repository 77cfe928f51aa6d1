#include <absl/cleanup/cleanup.h>

#include "sql/activity/advisory_locks.h"
#include "sql/dialect/sql_exception.h"
#include "sql/engine/catalog/activity_access.h"

namespace fenceline {
namespace {

using Call = const FunctionCall&;

/// Half of the threads that `QueryThreads` can add, so that the holders can still run statements.
constexpr int kMaxBlockedThreadCount = 32;

AdvisoryLock make_lock(Call call, LockMode mode) {
  std::string key = fmt::to_string(call.get_integer(0));
  if (call.arguments.size() > 1) key += fmt::format(",{}", call.get_integer(1));
  return {std::move(key), mode};
}

Task<Status> acquire_or_defer_lock(AdvisoryRequest request, Backend& backend,
                                   std::shared_ptr<MemoryAccount> memory) {
  const std::shared_ptr<AdvisoryLocks> locks = backend.get_advisory_locks();
  CO_ASSIGN_OR_RETURN(const bool is_granted, locks->try_acquire_lock(request));
  if (is_granted) co_return Status();
  if (!locks->has_deferred_request() && backend.can_defer_lock()) {
    locks->defer_request(std::move(request));
    co_return Status();
  }
  static std::atomic<int> blocked_thread_count = 0;
  const absl::Cleanup decrement_count = [] { --blocked_thread_count; };
  if (++blocked_thread_count > kMaxBlockedThreadCount) {
    co_return make_error(ErrorCode::kProgramLimitExceeded,
                         "more than {} statements wait for an advisory lock within a larger query; "
                         "call the function in a SELECT of its own",
                         kMaxBlockedThreadCount);
  }
  co_return co_await locks->acquire_lock(std::move(request), std::move(memory));
}

Task<> store_status(Task<Status> task, Status& status) { status = co_await std::move(task); }

template <LockScope kScope, LockMode kMode>
Value acquire_lock(Call call) {
  const AdvisoryRequest request{make_lock(call, kMode), kScope,
                                call.context.settings->lock_timeout};
  Status status;
  visit_own_backend(call, [&](Backend& backend) {
    return store_status(acquire_or_defer_lock(request, backend, call.context.memory), status);
  });
  get_or_throw(status);
  return "";
}

template <LockScope kScope, LockMode kMode>
Value try_acquire_lock(Call call) {
  Result<bool> is_granted;
  call_own_backend(call, [&](Backend& backend) {
    is_granted = backend.get_advisory_locks()->try_acquire_lock({make_lock(call, kMode), kScope});
  });
  return std::int64_t{get_or_throw(is_granted)};
}

template <LockMode kMode>
Value release_lock(Call call) {
  bool was_held = false;
  call_own_backend(call, [&](Backend& backend) {
    was_held = backend.get_advisory_locks()->release_session_lock(make_lock(call, kMode));
  });
  if (!was_held) {
    send_warning(call, fmt::format("you don't own a lock of type {}",
                                   kMode == LockMode::kShared ? "ShareLock" : "ExclusiveLock"));
  }
  return std::int64_t{was_held};
}

Value release_all_locks(Call call) {
  call_own_backend(call, [](Backend& backend) {
    if (AdvisoryLocks* locks = backend.find_advisory_locks()) locks->release_session_locks();
  });
  return "";
}

}  // namespace

std::vector<SessionFunction> declare_advisory_functions() {
  using enum LockMode;
  using enum LockScope;
  std::vector<SessionFunction> functions{
      {"pg_advisory_lock(int8) void", acquire_lock<kSession, kExclusive>},
      {"pg_advisory_lock(int4, int4) void", acquire_lock<kSession, kExclusive>},
      {"pg_advisory_lock_shared(int8) void", acquire_lock<kSession, kShared>},
      {"pg_advisory_lock_shared(int4, int4) void", acquire_lock<kSession, kShared>},
      {"pg_advisory_xact_lock(int8) void", acquire_lock<kTransaction, kExclusive>},
      {"pg_advisory_xact_lock(int4, int4) void", acquire_lock<kTransaction, kExclusive>},
      {"pg_advisory_xact_lock_shared(int8) void", acquire_lock<kTransaction, kShared>},
      {"pg_advisory_xact_lock_shared(int4, int4) void", acquire_lock<kTransaction, kShared>},
      {"pg_try_advisory_lock(int8) bool", try_acquire_lock<kSession, kExclusive>},
      {"pg_try_advisory_lock(int4, int4) bool", try_acquire_lock<kSession, kExclusive>},
      {"pg_try_advisory_lock_shared(int8) bool", try_acquire_lock<kSession, kShared>},
      {"pg_try_advisory_lock_shared(int4, int4) bool", try_acquire_lock<kSession, kShared>},
      {"pg_try_advisory_xact_lock(int8) bool", try_acquire_lock<kTransaction, kExclusive>},
      {"pg_try_advisory_xact_lock(int4, int4) bool", try_acquire_lock<kTransaction, kExclusive>},
      {"pg_try_advisory_xact_lock_shared(int8) bool", try_acquire_lock<kTransaction, kShared>},
      {"pg_try_advisory_xact_lock_shared(int4, int4) bool",
       try_acquire_lock<kTransaction, kShared>},
      {"pg_advisory_unlock(int8) bool", release_lock<kExclusive>},
      {"pg_advisory_unlock(int4, int4) bool", release_lock<kExclusive>},
      {"pg_advisory_unlock_shared(int8) bool", release_lock<kShared>},
      {"pg_advisory_unlock_shared(int4, int4) bool", release_lock<kShared>},
      {"pg_advisory_unlock_all() void", release_all_locks}};
  for (SessionFunction& function : functions) function.is_volatile = true;
  return functions;
}

}  // namespace fenceline
