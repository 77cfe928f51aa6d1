#include <absl/strings/str_split.h>

#include "sql/engine/catalog/activity_access.h"
#include "sql/engine/execution_state.h"
#include "transaction/lock_table.h"

namespace fenceline {
namespace {

/// Indexed by `BackendState`.
constexpr std::array kStateNames{"active", "idle", "idle in transaction",
                                 "idle in transaction (aborted)"};
/// Indexed by `LockMode`.
constexpr std::array kModeNames{
    "AccessShareLock", "RowShareLock",          "RowExclusiveLock", "ShareUpdateExclusiveLock",
    "ShareLock",       "ShareRowExclusiveLock", "ExclusiveLock",    "AccessExclusiveLock"};
constexpr std::int64_t kSchemaCatalogOid = 2615;
constexpr std::int64_t kUserCatalogOid = 1260;

std::string get_lock_type(LockKind kind) {
  switch (kind) {
    case LockKind::kRelation:
      return "relation";
    case LockKind::kPartition:
    case LockKind::kExclusion:
      return "partition";
    case LockKind::kKey:
    case LockKind::kRowChange:
      return "tuple";
    case LockKind::kSchema:
    case LockKind::kUser:
      return "object";
    case LockKind::kAdvisory:
      return "advisory";
  }
  std::unreachable();
}

std::vector<LockRequest> list_lock_requests(const ExecutionState& state) {
  const LockTable* table = get_activity_registry(state.services).find_lock_table();
  return table != nullptr ? table->list_requests() : std::vector<LockRequest>();
}

Value find_oid(const auto& oids, const auto& key) {
  const auto entry = oids.find(key);
  return entry == oids.end() ? Value() : Value(std::int64_t{entry->second});
}

void add_activity_rows(const ExecutionState& state, ViewRows& rows) {
  std::map<std::int32_t, LockKind> awaited_locks;
  for (const LockRequest& request : list_lock_requests(state)) {
    if (request.wait_start_time) awaited_locks[request.owner.process_id] = request.target.kind;
  }
  const std::map<UserId, Oid> user_oids = collect_user_oids(state.context);
  for (const BackendStatus& status : get_activity_registry(state.services).list_backends()) {
    const SessionIdentity& identity = status.identity;
    const bool is_visible = can_observe_user(state.context, identity.login_id);
    const auto restrict_value = [&](Value value) {
      return is_visible ? std::move(value) : Value();
    };
    std::pair<Value, Value> wait;
    if (status.state != BackendState::kActive) {
      wait = {"Client", "ClientRead"};
    } else if (awaited_locks.contains(identity.process_id)) {
      wait = {"Lock", get_lock_type(awaited_locks[identity.process_id])};
    }
    rows.add_row(
        {{"datname", identity.database},
         {"pid", identity.process_id},
         {"usesysid", find_oid(user_oids, identity.login_id.value())},
         {"usename", identity.user},
         {"application_name", status.application_name},
         {"client_addr", restrict_value(status.client_address)},
         {"client_port", restrict_value(std::int64_t{status.client_port})},
         {"backend_start", restrict_value(make_timestamp_value(status.start_time))},
         {"xact_start", restrict_value(make_timestamp_value(status.transaction_start_time))},
         {"query_start", restrict_value(make_timestamp_value(status.query_start_time))},
         {"state_change", restrict_value(make_timestamp_value(status.state_change_time))},
         {"wait_event_type", restrict_value(wait.first)},
         {"wait_event", restrict_value(wait.second)},
         {"state", restrict_value(kStateNames[std::to_underlying(status.state)])},
         {"query_id", restrict_value(status.query_id ? Value(*status.query_id) : Value())},
         {"query", is_visible ? redact_statement(status.query, BackendStatus::kMaxQuerySize)
                              : std::string(kHiddenQueryText)},
         {"backend_type", restrict_value("client backend")}});
  }
}

/// The columns of pg_locks that identify what is locked.
struct LockedObject {
  Value relation;
  Value class_id;
  Value object_id;
  Value subobject_id;
};

LockedObject identify_object(const CatalogObjects& objects, const LockTarget& target) {
  const std::string& name = target.name.name;
  if (target.kind == LockKind::kSchema)
    return {{}, kSchemaCatalogOid, find_oid(objects.schemas, name), std::int64_t{0}};
  if (target.kind == LockKind::kUser)
    return {{}, kUserCatalogOid, find_oid(objects.users, name), std::int64_t{0}};
  if (target.kind != LockKind::kAdvisory) {
    const auto relation = objects.describe_relation(TableName{target.name.schema, name});
    if (!relation) return {};
    return {std::int64_t{relation->oid}};
  }
  constexpr std::int64_t kOidMask = 0xFFFF'FFFF;
  const std::vector<std::string> numbers = absl::StrSplit(target.element, ',');
  const std::int64_t last = std::stoll(numbers.back());
  const std::int64_t first = numbers.size() == 1 ? last >> 32 : std::stoll(numbers.front());
  return {{}, first & kOidMask, last & kOidMask, std::ssize(numbers)};
}

void add_lock_rows(const ExecutionState& state, ViewRows& rows) {
  for (const auto& [target, mode, owner, wait_start_time] : list_lock_requests(state)) {
    const LockedObject object = identify_object(*state.objects, target);
    const auto wait_start = wait_start_time.transform(
        [](TimePoint time) { return absl::Now() - absl::FromChrono(Clock::now() - time); });
    const bool has_partition = target.kind == LockKind::kPartition && !target.element.empty();
    rows.add_row(
        {{"locktype", get_lock_type(target.kind)},
         {"relation", object.relation},
         {"classid", object.class_id},
         {"objid", object.object_id},
         {"objsubid", object.subobject_id},
         {"virtualtransaction", fmt::format("{}/{}", owner.process_id, owner.transaction.sequence)},
         {"pid", owner.process_id == 0 ? Value() : Value(std::int64_t{owner.process_id})},
         {"mode", Value(kModeNames[std::to_underlying(mode)])},
         {"granted", !wait_start},
         {"waitstart", make_timestamp_value(wait_start)},
         {"partition_name", has_partition ? Value(target.element) : Value()}});
  }
}

}  // namespace

std::vector<SystemView> declare_activity_views() {
  return {
      declare_status_view(
          "pg_stat_activity",
          "datid oid=5, datname name, pid int4, leader_pid int4=null, usesysid oid, usename name, "
          "application_name text, client_addr text, client_hostname text, client_port int4, "
          "backend_start timestamptz, xact_start timestamptz, query_start timestamptz, "
          "state_change timestamptz, wait_event_type text, wait_event text, state text, "
          "backend_xid oid=null, backend_xmin oid=null, query_id int8, query text, "
          "backend_type text",
          add_activity_rows),
      declare_view({"pg_catalog", "pg_locks"}, 0,
                   "locktype text, database oid=5, relation oid, page int4=null, tuple int2=null, "
                   "virtualxid text, transactionid oid=null, classid oid, objid oid, "
                   "objsubid int2, virtualtransaction text, pid int4, mode text, granted bool, "
                   "fastpath bool, waitstart timestamptz, partition_name text",
                   add_lock_rows)};
}

}  // namespace fenceline
