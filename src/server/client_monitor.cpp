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
/// A COPY that consumes no input is probed every second.
constexpr int kStalledCheckCount = 2;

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
  // A stalled COPY has had that interval before its probe.
  const bool is_stalled = stalled_check_count_ >= kStalledCheckCount;
  if (std::exchange(was_closed_, peer.is_closed) || (peer.is_closed && is_stalled) ||
      peer.unresponsive_duration >= kAcknowledgmentTimeout) {
    lost_count.Increment();
    socket_.close();
    session_.cancel();
    return;
  }
  if (peer.unread_size >= kMinBacklogSize) send_probe();
  schedule_check();
}

/// A closed window holds back the client's FIN, but a closed socket answers data with RST.
void ClientMonitor::send_probe() {
  std::string probe;
  if (!stalled_check_count_) {
    // The protocol allows ParameterStatus at any time, and this value is constant.
    pgwire::append_parameter_status(probe, "server_encoding", "UTF8");
  } else {
    // During a COPY, lib/pq accepts only a notice, which clients show. A COPY that makes progress
    // needs no probe, since it opens the window.
    if (++*stalled_check_count_ % kStalledCheckCount != 0) return;
    pgwire::append_notice(probe, "DEBUG", "00000", "COPY is waiting, and reads no input");
  }
  socket_.send_in_background(std::move(probe));
}

}  // namespace fenceline
