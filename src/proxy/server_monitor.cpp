#include "proxy/server_monitor.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include "pgwire/proxy_protocol.h"

namespace fenceline::proxy {
namespace {

constexpr Duration kProbeInterval = std::chrono::milliseconds(200);
constexpr Duration kProbeTimeout = std::chrono::seconds(5);
/// A server closes a connection without a login after 30 s.
constexpr Duration kProbeConnectionLifetime = std::chrono::seconds(20);

}  // namespace

ServerMonitor::ServerMonitor(Executor executor, ServerTable& table, std::function<void()> on_change)
    : executor_(std::move(executor)), table_(table), on_change_(std::move(on_change)) {
  for (const ServerPointer& server : table_.get_servers()) start_probes(server);
}

void ServerMonitor::apply_directory(const proto::ServerDirectory& directory,
                                    bool is_from_loopback) {
  for (const ServerPointer& server : table_.apply_directory(directory, is_from_loopback))
    start_probes(server);
}

void ServerMonitor::request_probe(const ServerState& server) {
  const auto entry = probers_.find(&server);
  if (entry != probers_.end() && !std::exchange(entry->second->is_requested, true))
    entry->second->waiter->wake();
}

void ServerMonitor::start_probes(const ServerPointer& server) {
  const auto prober = std::make_shared<Prober>(std::make_shared<Waiter>(executor_));
  probers_[server.get()] = prober;
  spawn_task(executor_, follow_server(server, prober));
}

Task<> ServerMonitor::follow_server(ServerPointer server, std::shared_ptr<Prober> prober) {
  while (!table_.remove_if_departed(server, Clock::now())) {
    const Status status = co_await probe_on_connection(*server, *prober);
    if (status) continue;
    const bool is_change = !server->failure_time;
    server->record_failure(status.error().message, Clock::now());
    if (is_change) {
      spdlog::warn("cannot reach server {}: {}", server->address, server->failure_message);
      on_change_();
    }
    co_await sleep_for(kProbeInterval);
  }
  spdlog::info("server {} has left the cluster", server->address);
  probers_.erase(server.get());
}

Task<Status> ServerMonitor::probe_on_connection(ServerState& server, Prober& prober) {
  CO_ASSIGN_OR_RETURN(const TcpConnection tcp,
                      co_await connect_tcp(server.address, server.allows_loopback, prober.waiter,
                                           make_deadline(kProbeTimeout)));
  std::string input;
  for (const Deadline end = make_deadline(kProbeConnectionLifetime); Clock::now() < end;) {
    const TimePoint start = Clock::now();
    server.probe_time = start;
    std::string output;
    pgwire::append_initial_request(output, pgwire::kStatusRequestCode);
    CO_RETURN_IF_ERROR(co_await tcp.connection->write_all(output, start + kProbeTimeout));
    CO_ASSIGN_OR_RETURN(const Connection::Message reply,
                        co_await tcp.connection->read_message(
                            input, true, pgwire::kMaxStartupMessageSize, start + kProbeTimeout));
    proto::ServerStatus status;
    if (reply.type != pgwire::kServerStatusType || !status.ParseFromString(reply.body)) {
      co_return make_error(ErrorCode::kProtocolViolation,
                           "it is no SQL address of a Fenceline release that has the proxy");
    }
    const TimePoint now = Clock::now();
    const bool was_silent = server.is_silent(now);
    const auto previous_role = server.role;
    server.record_status(status, now);
    if (server.role != previous_role) {
      spdlog::info("server {} has role={}", server.address,
                   absl::AsciiStrToLower(proto::ServerStatus::Role_Name(status.role())));
    }
    if (was_silent || server.role != previous_role) on_change_();
    prober.is_requested = false;
    const auto get_next_time = [&] {
      return start + (prober.is_requested ? kMinProbeInterval : kProbeInterval);
    };
    while (Clock::now() < get_next_time()) {
      // This notices at once that the process has ended.
      CO_ASSIGN_OR_RETURN(const bool has_input, tcp.connection->read_available(input));
      if (has_input) co_return make_error(ErrorCode::kProtocolViolation, "it sent an extra reply");
      co_await prober.waiter->wait(get_next_time());
    }
  }
  co_return Status();
}

}  // namespace fenceline::proxy
