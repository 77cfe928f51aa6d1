#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "server/client_socket.h"
#include "sql/session/session.h"

namespace fenceline {

/// Detects a lost client while its session runs a statement or has a transaction open. It then
/// closes the socket and cancels the statement, so that the session ends and releases its locks.
/// Used from the socket's executor.
class ClientMonitor {
 public:
  /// The arguments must outlive the monitor, which stops whenever it finds `is_idle` set.
  ClientMonitor(ClientSocket& socket, Session& session, const std::atomic<bool>& is_idle)
      : socket_(socket), session_(session), is_idle_(is_idle) {}

  /// Precedes each message. Has no effect if a check is already scheduled.
  void start_checks() {
    if (!timer_) schedule_check();
  }
  /// Called at the start of a COPY FROM, and whenever it has consumed input.
  void record_copy_progress() { stalled_check_count_ = 0; }
  void end_copy() { stalled_check_count_.reset(); }

 private:
  void schedule_check();
  void check_client();
  void send_probe();

  ClientSocket& socket_;
  Session& session_;
  const std::atomic<bool>& is_idle_;
  std::shared_ptr<ClientSocket::Timer> timer_;
  /// Whether the previous check found that the client had closed the connection.
  bool was_closed_ = false;
  /// During a COPY FROM: the checks that found unread input since its last progress.
  std::optional<int> stalled_check_count_;
};

}  // namespace fenceline
