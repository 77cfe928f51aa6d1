#include "server/client_monitor.h"

#include "common/metrics.h"
#include "pgwire/backend_messages.h"

namespace fenceline {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(500);
/// Above several rounds of the socket's keepalive probes and retransmissions.
constexpr Duration kAcknowledgmentTimeout = std::chrono::seconds(8);
/// With this much unread input, the receive window may be closed.
constexpr std::size_t kMinBacklogSize = 32 << 10;

}  // namespace

void ClientMonitor::schedule_check() {
  timer_ = socket_.start_timer(make_deadline(kCheckInterval), [this] { check_client(); });
}

void ClientMonitor::check_client() {
  static auto& lost_count = get_counter(
      "fenceline_lost_clients_total", "Clients that were lost during a statement or a transaction");
  timer_ = nullptr;
  if (is_idle_) return;
  const ClientSocket::PeerStatus peer = socket_.get_peer_status();
  // The requests that a client sends directly before it closes have one interval to complete.
  if (std::exchange(was_closed_, peer.is_closed) ||
      peer.unresponsive_duration >= kAcknowledgmentTimeout) {
    lost_count.Increment();
    socket_.close();
    session_.cancel();
    return;
  }
  if (peer.unread_size >= kMinBacklogSize) {
    // A closed window holds back the client's FIN, but a closed socket answers data with RST.
    // The protocol allows ParameterStatus at any time, and this value is constant.
    std::string probe;
    pgwire::append_parameter_status(probe, "server_encoding", "UTF8");
    socket_.send_in_background(std::move(probe));
  }
  schedule_check();
}

}  // namespace fenceline
