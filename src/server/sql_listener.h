#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "pgwire/frontend_messages.h"
#include "server/client_socket.h"
#include "server/handshake_pool.h"
#include "server/server_options.h"
#include "sql/session/session_services.h"

namespace fenceline {

class ProxiedSession;
class QueryHandler;
class Session;

/// Accepts PostgreSQL clients, and keeps each on one I/O thread. Thread-safe.
class SqlListener {
 public:
  /// `tls` may be null.
  SqlListener(const ServerOptions& options, const TlsIdentity* tls, Runtime& runtime)
      : options_(options), tls_(tls), runtime_(runtime) {}

  /// Clients get 57P03 until `open_sessions`.
  [[nodiscard]] Status listen();
  /// `list_servers` returns the SQL addresses of the cluster, and is thread-safe.
  /// See `QueryHandler` for `may_have_successor`.
  void open_sessions(const SessionServices& services, std::string cluster_secret,
                     std::function<bool()> may_have_successor,
                     std::function<std::vector<std::string>()> list_servers);

  /// Refuses new clients and transactions, and returns once no statement or transaction is in
  /// progress, or at `deadline`.
  Task<> drain(Deadline deadline);

  bool is_ready() const { return services_ != nullptr; }

 private:
  /// Cancel requests and refused logins need a handshake too.
  static constexpr std::size_t kMinHandshakeQueueSize = 1024;

  struct Registration {
    std::int32_t secret = 0;
    Session* session = nullptr;
    const QueryHandler* handler = nullptr;
    /// Null for a direct connection.
    const ProxiedSession* proxied = nullptr;
  };

  Task<> serve_connection(TcpSocket connection);
  Task<Status> serve_client(ClientSocket& socket);
  Task<Status> run_session(ClientSocket& socket, const SessionServices& services,
                           const pgwire::StartupMessage& startup);
  /// The caller holds `mutex_`. Errors: kTooManyConnections.
  Status check_session_limit() const;
  void cancel_statement(const pgwire::CancelKey& key);
  bool are_all_sessions_idle();
  bool has_movable_session();
  void append_server_status(std::string& output) const;

  const ServerOptions& options_;
  const TlsIdentity* tls_;
  Runtime& runtime_;
  HandshakePool handshake_pool_{tls_ != nullptr ? options_.io_thread_count : 0,
                                std::max(options_.max_connection_count, kMinHandshakeQueueSize)};
  std::string cluster_secret_;
  std::function<bool()> may_have_successor_;
  std::function<std::vector<std::string>()> list_servers_;
  std::atomic<const SessionServices*> services_ = nullptr;
  std::atomic<bool> is_draining_ = false;
  std::atomic<std::uint32_t> last_process_id_ = 0;
  std::mutex mutex_;
  absl::flat_hash_map<std::int32_t, Registration> sessions_;
};

}  // namespace fenceline
