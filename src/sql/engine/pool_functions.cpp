#include <algorithm>
#include <ranges>
#include <thread>

#include "cache/cache_pool.h"
#include "replication/replication_status.h"
#include "residency/pool_state.h"
#include "sql/dialect/sql_exception.h"
#include "sql/engine/query_engine.h"
#include "sql/engine/session_functions.h"

/// The SQL functions that administer the pool.
namespace fenceline {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
constexpr Duration kJoinTimeout = std::chrono::seconds(10);

std::shared_ptr<const PoolState> get_pool_state(const FunctionCall& call,
                                                std::string_view function) {
  if (!call.context.authorization->is_superuser)
    throw_error(ErrorCode::kInsufficientPrivilege, "{} requires a superuser", function);
  std::shared_ptr<const PoolState> state = call.services.get_pool_state();
  if (!state) throw_error(ErrorCode::kReadOnlyTransaction, "{} must run on the primary", function);
  return state;
}

void wait_for_next_poll() {
  check_statement_limits();
  std::this_thread::sleep_for(kPollInterval);
}

MemberId get_member_id(const ReplicaStatus& replica) {
  return compute_member_id(get_or_throw(parse_network_address(replica.peer_address)));
}

MemberId find_replica(const FunctionCall& call, const std::string& name) {
  for (const ReplicaStatus& replica : call.services.replication.get_replicas()) {
    if (replica.name == name && replica.role == ServerRole::kReplica) return get_member_id(replica);
  }
  throw_error(ErrorCode::kUndefinedObject,
              "replica \"{}\" is not connected; see fenceline.replicas", name);
}

Value drain_replica(const FunctionCall& call) {
  constexpr std::string_view kFunction = "fenceline_drain_replica";
  std::shared_ptr<const PoolState> state = get_pool_state(call, kFunction);
  const std::string& name = call.get_text(0);
  const TimePoint start_time = Clock::now();
  Deadline join_deadline = make_deadline(kJoinTimeout);
  bool has_requested_drain = false;
  for (;; wait_for_next_poll(), state = get_pool_state(call, kFunction)) {
    const MemberId id = find_replica(call, name);
    // An earlier state can show the drain of a replica that has restarted since.
    if (state->listing_time < start_time || !state->members.contains(id)) continue;
    const auto can_take_over = [&](const auto& entry) {
      return entry.first != id && !entry.second->member.is_draining &&
             (entry.second->can_fill || !state->members.at(id)->can_fill);
    };
    if (std::ranges::none_of(state->members, can_take_over)) {
      // The pool state lags behind the list of connected replicas.
      const auto is_joining = [&](const ReplicaStatus& replica) {
        return replica.role == ServerRole::kReplica &&
               !state->members.contains(get_member_id(replica));
      };
      if (Clock::now() < join_deadline &&
          std::ranges::any_of(call.services.replication.get_replicas(), is_joining))
        continue;
      if (has_requested_drain) call.services.pool_commands.cancel_drain(id);
      throw_error(ErrorCode::kObjectNotInPrerequisiteState,
                  "cannot drain replica \"{}\": no other replica can take its ranges", name);
    }
    if (state->is_drained(id)) return "";
    join_deadline = make_deadline(kJoinTimeout);
    if (state->members.at(id)->member.is_draining) continue;
    call.services.pool_commands.request_drain(id);
    has_requested_drain = true;
  }
}

Value set_refill(const FunctionCall& call) {
  const bool is_enabled = call.get_integer(0) != 0;
  for (;; wait_for_next_poll()) {
    const std::shared_ptr<const PoolState> state = get_pool_state(call, "fenceline_set_refill");
    if (state->members.empty())
      throw_error(ErrorCode::kObjectNotInPrerequisiteState,
                  "cannot set the refill: no replica is connected");
    call.services.pool_commands.set_refill(is_enabled);
    if (state->plan->is_refill_paused != is_enabled &&
        state->reported_plan->is_refill_paused != is_enabled)
      return "";
  }
}

}  // namespace

std::vector<SessionFunction> declare_pool_functions() {
  return {
      {.declaration = "fenceline_drain_replica(text) void",
       .evaluate = drain_replica,
       .is_volatile = true},
      {.declaration = "fenceline_set_refill(bool) void",
       .evaluate = set_refill,
       .is_volatile = true},
  };
}

}  // namespace fenceline
