#include <bit>
#include <cmath>

#include "catalog/catalog.h"
#include "common/network_address.h"
#include "replication/replication_status.h"
#include "schema/pg_lsn.h"
#include "sql/engine/catalog/activity_access.h"
#include "sql/engine/execution_state.h"

namespace fenceline {
namespace {

using Call = const FunctionCall&;

void add_replication_rows(const ExecutionState& state, ViewRows& rows) {
  for (const ReplicaStatus& replica : state.services.replication.get_replicas()) {
    if (!state.context.authorization->is_superuser) {
      rows.add_row({{"application_name", replica.name}});
      continue;
    }
    const Result<NetworkAddress> address = parse_network_address(replica.peer_address);
    const std::string position = encode_pg_lsn(replica.replay_lsn.value);
    const Interval lag{.microseconds = std::llround(replica.lag_seconds * 1e6)};
    rows.add_row({{"application_name", replica.name},
                  {"client_addr", address ? Value(address->host) : Value()},
                  {"client_port", address ? Value(std::int64_t{address->port}) : Value()},
                  {"state", Value("streaming")},
                  {"write_lsn", position},
                  {"flush_lsn", position},
                  {"replay_lsn", position},
                  {"replay_lag", Value(std::bit_cast<Int128>(lag))},
                  {"sync_priority", 0},
                  {"sync_state", Value("async")}});
  }
}

Value get_current_lsn(Call call) {
  return encode_pg_lsn(call.context.get_newest_snapshot().get_lsn().value);
}

Value get_replayed_lsn(Call call) {
  return call.context.settings->is_hot_standby ? get_current_lsn(call) : Value();
}

Value get_replay_time(Call call) {
  const std::shared_ptr<const HistoryState> history = call.context.catalog->get_history();
  const std::optional<absl::Time> time =
      history->find_last_commit_time(call.context.get_newest_snapshot().get_lsn());
  return call.context.settings->is_hot_standby ? make_timestamp_value(time) : Value();
}

}  // namespace

std::vector<SystemView> declare_replication_views() {
  return {
      declare_status_view(
          "pg_stat_replication",
          "pid int4=null, usesysid oid=null, usename name, application_name text, "
          "client_addr text, client_hostname text, client_port int4=null, "
          "backend_start timestamptz=null, backend_xmin oid=null, state text, sent_lsn pg_lsn, "
          "write_lsn pg_lsn, flush_lsn pg_lsn, replay_lsn pg_lsn, write_lag interval, "
          "flush_lag interval, replay_lag interval, sync_priority int4=null, sync_state text, "
          "reply_time timestamptz=null",
          add_replication_rows),
      // There are no slots, and no receiver process.
      declare_status_view("pg_replication_slots",
                          "slot_name name, plugin name, slot_type text, datoid oid, database name, "
                          "temporary bool, active bool, active_pid int4, restart_lsn pg_lsn, "
                          "confirmed_flush_lsn pg_lsn, wal_status text, safe_wal_size int8, "
                          "inactive_since timestamptz, conflicting bool, failover bool, "
                          "synced bool"),
      declare_status_view("pg_stat_wal_receiver", "pid int4, status text")};
}

std::vector<SessionFunction> declare_replication_functions() {
  return {{"pg_current_wal_lsn() pg_lsn", get_current_lsn},
          {"pg_last_wal_receive_lsn() pg_lsn", get_replayed_lsn},
          {"pg_last_wal_replay_lsn() pg_lsn", get_replayed_lsn},
          {"pg_last_xact_replay_timestamp() timestamptz", get_replay_time}};
}

}  // namespace fenceline
