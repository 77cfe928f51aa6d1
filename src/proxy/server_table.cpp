#include "proxy/server_table.h"

#include <algorithm>
#include <utility>

namespace fenceline::proxy {
namespace {

using proto::ServerStatus;

/// A server is slow if its probes take this much longer than a multiple of the lowest latency.
constexpr Duration kSlownessMargin = std::chrono::milliseconds(10);
constexpr int kLatencyFactor = 3;
/// Limits the effect of one pause on the latency.
constexpr Duration kMaxLatencySample = std::chrono::milliseconds(250);

}  // namespace

void ServerState::record_status(const ServerStatus& status, TimePoint now) {
  const Duration latency =
      std::min(now - std::exchange(probe_time, {}).value_or(now), kMaxLatencySample);
  smoothed_latency += (latency - smoothed_latency) / 8;
  role = ServerStatus::Role_IsValid(status.role()) ? status.role() : ServerStatus::UNAVAILABLE;
  zone = status.zone();
  failure_time.reset();
}

void ServerState::record_failure(std::string message, TimePoint now) {
  role.reset();
  probe_time.reset();
  if (!failure_time) failure_time = now;
  failure_message = std::move(message);
}

bool ServerState::is_silent(TimePoint now) const {
  return failure_time ||
         (probe_time &&
          now - *probe_time >= std::max(kMinSilence, kLatencyFactor * smoothed_latency));
}

bool ServerState::is_usable(Port port, TimePoint now) const {
  const bool is_follower = role == ServerStatus::REPLICA || role == ServerStatus::STANDBY;
  return (role == ServerStatus::PRIMARY || (port == Port::kRead && is_follower)) && !is_silent(now);
}

ServerTable::ServerTable(std::span<const NetworkAddress> seeds, std::string zone)
    : zone_(std::move(zone)) {
  for (const NetworkAddress& address : seeds) {
    if (std::ranges::contains(servers_, address, &ServerState::address)) continue;
    servers_.push_back(std::make_shared<ServerState>(
        ServerState{.address = address, .is_seed = true, .allows_loopback = true}));
  }
}

std::vector<ServerPointer> ServerTable::apply_directory(const proto::ServerDirectory& directory,
                                                        bool is_from_loopback) {
  std::vector<ServerPointer> added_servers;
  for (const ServerPointer& server : servers_) server->is_listed = false;
  for (const std::string& text : directory.sql_addresses()) {
    const Result<NetworkAddress> address = parse_network_address(text);
    if (!address) continue;
    auto server = std::ranges::find(servers_, *address, &ServerState::address);
    if (server == servers_.end()) {
      if (servers_.size() >= kMaxServerCount) continue;
      server = servers_.insert(server, std::make_shared<ServerState>(ServerState{*address}));
      added_servers.push_back(*server);
    }
    (*server)->is_listed = true;
    (*server)->allows_loopback |= is_from_loopback;
  }
  return added_servers;
}

bool ServerTable::remove_if_departed(const ServerPointer& server, TimePoint now) {
  const bool has_departed = !server->is_seed && !server->is_listed && server->failure_time &&
                            now - *server->failure_time >= kRemovalDelay;
  if (has_departed) std::erase(servers_, server);
  return has_departed;
}

Duration ServerTable::find_lowest_latency(TimePoint now) const {
  Duration latency = kMaxLatencySample;
  for (const ServerPointer& server : servers_) {
    if (server->is_usable(Port::kRead, now)) latency = std::min(latency, server->smoothed_latency);
  }
  return latency;
}

int ServerTable::compute_rank(const ServerState& server, Duration lowest_latency) const {
  const bool is_slow = server.smoothed_latency > kSlownessMargin + kLatencyFactor * lowest_latency;
  const int role_rank = server.role == ServerStatus::REPLICA   ? 0
                        : server.role == ServerStatus::STANDBY ? 1
                                                               : 2;
  return 4 * role_rank + (is_slow ? 2 : 0) + (!zone_.empty() && server.zone != zone_ ? 1 : 0);
}

ServerPointer ServerTable::choose_server(Port port, std::span<const ServerPointer> excluded,
                                         TimePoint now) const {
  const Duration lowest_latency = find_lowest_latency(now);
  ServerPointer best;
  std::pair<int, std::size_t> best_cost;
  for (const ServerPointer& server : servers_) {
    if (!server->is_usable(port, now) || std::ranges::contains(excluded, server)) continue;
    const std::pair cost(compute_rank(*server, lowest_latency), server->connection_count);
    if (best && cost >= best_cost) continue;
    best = server;
    best_cost = cost;
  }
  return best;
}

ServerPointer ServerTable::find_better_server(const ServerState& current, TimePoint now) const {
  ServerPointer best = choose_server(Port::kRead, {}, now);
  if (!best) return nullptr;
  const Duration lowest_latency = find_lowest_latency(now);
  const bool is_better =
      compute_rank(*best, lowest_latency) < compute_rank(current, lowest_latency) ||
      current.connection_count > best->connection_count + best->connection_count / 4 + 1;
  return is_better ? best : nullptr;
}

bool ServerTable::is_replaced(const ServerState& server, TimePoint now) const {
  // A server that has closed its listener can still send its last replies.
  const std::optional<TimePoint> start =
      server.failure_time ? server.failure_time : server.probe_time;
  return start && now - *start >= kReplacementSilence && choose_server(Port::kWrite, {}, now);
}

bool ServerTable::are_all_unreachable() const {
  return std::ranges::all_of(
      servers_, [](const ServerPointer& server) { return server->failure_time.has_value(); });
}

}  // namespace fenceline::proxy
