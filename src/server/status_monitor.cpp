#include "server/status_monitor.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <ranges>

#include "common/memory_budget.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

using nlohmann::json;

constexpr Duration kSampleInterval = std::chrono::seconds(1);
constexpr std::size_t kMaxSampleCount = 300;
constexpr std::size_t kMaxListedChangeCount = 100;
constexpr std::size_t kMaxListedTableCount = 10;

const char* get_role_name(ServerRole role) {
  return std::array{"replica", "standby", "primary"}[std::to_underlying(role)];
}

json describe_followers(const ReplicationStatus& replication, Lsn lsn) {
  json followers = json::array();
  for (const ReplicaStatus& follower : replication.get_replicas()) {
    followers.push_back({{"name", follower.name},
                         {"role", get_role_name(follower.role)},
                         {"zone", follower.zone},
                         {"peer_address", follower.peer_address},
                         {"replay_lsn", follower.replay_lsn.value},
                         {"lag_commit_count", follower.compute_lag(lsn)},
                         {"store_demand", std::lround(follower.store_demand)}});
  }
  return followers;
}

json describe_store_requests(const PoolSizing& sizing, const CatalogSnapshot& snapshot) {
  json tables = json::array();
  for (const auto& [id, rates] : sizing.tables | std::views::take(kMaxListedTableCount)) {
    const TableEntry* entry = snapshot.find_table(id);
    tables.push_back({{"schema_name", entry == nullptr ? "" : entry->name.schema},
                      {"table_name", entry == nullptr ? "" : entry->name.name},
                      {"requests_per_second", rates.front()},
                      {"saved_by_double_capacity", rates.front() - rates[kDoubleCapacityIndex]}});
  }
  return tables;
}

json describe_sizing(const PoolState& state) {
  json options = json::array();
  for (const SizingOption& option : state.list_sizing_options()) {
    options.push_back({{"capacity_factor", option.capacity_factor},
                       {"disk_cache_bytes", option.disk_size},
                       {"replica_count", option.replica_count},
                       {"requests_per_second", option.request_rate},
                       {"saved_requests_per_second", option.saved_request_rate},
                       {"replicated_read_fraction", option.replicated_share}});
  }
  return options;
}

json describe_pool(const PoolState* state, const CatalogSnapshot& snapshot) {
  if (state == nullptr) return {};
  const PoolSummary summary = state->compute_summary();
  return {{"replica_count", summary.member_count},
          {"zone_count", summary.zone_count},
          {"capacity_bytes", summary.capacity},
          {"planned_bytes", summary.expected_size},
          {"cached_bytes", summary.held_size},
          {"store_requests", describe_store_requests(state->sizing, snapshot)},
          {"sizing", describe_sizing(*state)}};
}

json describe_change(TransactionId transaction, const TableChange& change,
                     const CatalogSnapshot& snapshot) {
  const TableEntry* entry = change.new_entry ? &*change.new_entry : snapshot.find_table(change.id);
  const char* kind = change.base_version ? "change" : "create";
  return {{"transaction", fmt::format("{}.{}", transaction.epoch, transaction.sequence)},
          {"table_name", entry == nullptr ? "" : entry->name.name},
          {"kind", change.new_entry ? kind : "drop"}};
}

}  // namespace

Task<> StatusMonitor::sample_store_usage() {
  auto& request_count =
      get_counter("fenceline_store_requests_total", "Requests sent to the object store");
  auto& quota = get_gauge("fenceline_store_quota", "Store reads per second granted");
  while (true) {
    const TimePoint start_time = Clock::now();
    const double start_count = request_count.Value();
    co_await sleep_for(kSampleInterval);
    const std::chrono::duration<double> elapsed = Clock::now() - start_time;
    StoreSample sample{(request_count.Value() - start_count) / elapsed.count(), quota.Value()};
    if (replication_.get_role() == ServerRole::kPrimary) sample.budget = options_.request_limit;
    for (const ReplicaStatus& follower : replication_.get_replicas()) {
      sample.request_rate += follower.store_demand;
    }
    if (store_samples_.size() == kMaxSampleCount) store_samples_.pop_front();
    store_samples_.push_back(sample);
  }
}

std::string StatusMonitor::format_readiness() const {
  return json{{"role", get_role_name(replication_.get_role())},
              {"replay_lsn", catalog_.get_snapshot()->get_lsn().value}}
      .dump();
}

std::string StatusMonitor::format_status() const {
  const auto snapshot = catalog_.get_snapshot();
  json changes = json::array();
  std::size_t change_count = 0;
  for (const PendingChange& pending : replication_.get_pending_changes()) {
    for (const TableChange& change : pending.changes) {
      if (++change_count > kMaxListedChangeCount) continue;
      changes.push_back(describe_change(pending.transaction, change, *snapshot));
    }
  }
  json samples = json::array();
  for (const StoreSample& sample : store_samples_) {
    samples.push_back({{"request_rate", std::lround(sample.request_rate)},
                       {"budget", std::lround(sample.budget)}});
  }
  const json status = {{"name", options_.name},
                       {"role", get_role_name(replication_.get_role())},
                       {"replay_lsn", snapshot->get_lsn().value},
                       {"followers", describe_followers(replication_, snapshot->get_lsn())},
                       {"pool", describe_pool(get_pool_state_().get(), *snapshot)},
                       {"pending_change_count", change_count},
                       {"pending_changes", std::move(changes)},
                       {"store_samples", std::move(samples)}};
  return status.dump(-1, ' ', false, json::error_handler_t::replace);
}

std::string StatusMonitor::format_replication_metrics() const {
  // A registry for each call, so that no series outlives its follower.
  prometheus::Registry registry;
  const auto add_family = [&](const char* name, const char* help) -> auto& {
    return prometheus::BuildGauge().Name(name).Help(help).Register(registry);
  };
  add_family("fenceline_role", "1 for this server's role")
      .Add({{"role", get_role_name(replication_.get_role())}}, 1);
  add_family("fenceline_staleness_seconds", "Time since this server confirmed its log position")
      .Add({}, std::chrono::duration<double>(replication_.get_staleness()).count());
  add_family("fenceline_pending_transactions", "Transactions with an undecided INTENT")
      .Add({}, static_cast<double>(replication_.get_pending_changes().size()));
  add_family("fenceline_query_memory_bytes", "Memory that all sessions hold")
      .Add({}, static_cast<double>(get_reserved_memory()));
  add_family("fenceline_query_memory_limit_bytes", "The limit of fenceline_query_memory_bytes")
      .Add({}, static_cast<double>(get_memory_budget()));
  if (const std::optional<Duration> lag = replication_.get_backup_lag()) {
    add_family("fenceline_backup_lag_seconds",
               "Time since the backup had every acknowledged commit")
        .Add({}, std::chrono::duration<double>(*lag).count());
  }
  auto& lags = add_family("fenceline_follower_lag_commits", "Commits that a follower is behind");
  const Lsn lsn = catalog_.get_snapshot()->get_lsn();
  for (const ReplicaStatus& follower : replication_.get_replicas()) {
    lags.Add({{"follower", follower.name}}, static_cast<double>(follower.compute_lag(lsn)));
  }
  return prometheus::TextSerializer().Serialize(registry.Collect());
}

}  // namespace fenceline
