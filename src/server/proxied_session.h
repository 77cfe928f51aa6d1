#pragma once

#include <atomic>
#include <functional>
#include <string>
#include <vector>

#include "server/client_socket.h"
#include "server/statement_descriptions.h"
#include "sql/session/session_transfer.h"

namespace fenceline {

/// Returns the SQL addresses of the cluster's servers. Thread-safe.
using DirectorySource = std::function<std::vector<std::string>()>;

/// The server's side of a connection from `fenceline proxy`. See pgwire/proxy_protocol.h.
class ProxiedSession {
 public:
  /// The references outlive it. `client_key` is that of the user's SCRAM exchange.
  ProxiedSession(Session& session, const SessionServices& services, bool is_read_port,
                 const DirectorySource& list_servers, const std::string& cluster_secret,
                 std::string client_key);

  /// Reads and applies the state that follows a login with a token.
  Task<Status> restore_state(ClientSocket& socket, StatementDescriptions& descriptions);

  /// Follows each message that is read from the proxy.
  void count_message(char type);
  /// Whether the unnamed portal has been bound, and has not run to its end.
  void set_has_open_portal(bool has_open_portal) { has_open_portal_ = has_open_portal; }
  /// Precedes ReadyForQuery.
  void append_report(std::string& output, StatementDescriptions& descriptions);
  /// Precedes `error` if its request has committed nothing.
  void append_refusal(std::string& output, const Error& error, bool is_draining) const;

  /// As last reported. Thread-safe.
  bool can_move() const { return can_move_; }

 private:
  Session& session_;
  const SessionServices& services_;
  const bool is_read_port_;
  const DirectorySource& list_servers_;
  const std::string& cluster_secret_;
  const std::string client_key_;
  SessionExporter exporter_{session_};
  std::uint64_t message_count_ = 0;
  bool has_open_portal_ = false;
  std::atomic<bool> can_move_ = false;
  TimePoint token_renewal_time_;
  TimePoint directory_check_time_;
  std::size_t directory_hash_ = 0;
};

}  // namespace fenceline
