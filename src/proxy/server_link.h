#pragma once

#include <memory>
#include <string>
#include <vector>

#include "proxy/connection.h"
#include "proxy/server_table.h"

namespace fenceline::proxy {

/// One client's connection to one server, which `ServerState::connection_count` includes.
/// Errors: kConnectionFailure; kTimeout; kProtocolViolation; see also `read_reply`.
class ServerLink {
 public:
  explicit ServerLink(ServerPointer server) : server_(std::move(server)) {
    ++server_->connection_count;
  }
  ServerLink(const ServerLink&) = delete;
  ~ServerLink() { --server_->connection_count; }

  /// Connects, with verified TLS unless the server is on loopback, and sends `messages`.
  Task<Status> open_connection(SSL_CTX& tls, std::shared_ptr<Waiter> waiter, std::string messages,
                               Deadline deadline);
  /// Returns the next message of the login. An ErrorResponse sets `error_response`, and gives
  /// kCannotConnectNow if another server may accept the login, and else kInvalidAuthorization.
  Task<Result<Connection::Message>> read_reply(Deadline deadline);
  /// Reads the messages up to the first ReadyForQuery, and sets the public members.
  Task<Status> finish_login(Deadline deadline);

  const ServerPointer& get_server() const { return server_; }
  Connection& get_connection() const { return *tcp_.connection; }
  bool is_loopback() const { return tcp_.is_loopback; }

  /// What has been read but not consumed.
  std::string input;
  /// The body of the ErrorResponse, or empty.
  std::string error_response;
  /// The body of each ParameterStatus.
  std::vector<std::string> parameters;
  pgwire::CancelKey cancel_key;
  proto::SessionReport report;

 private:
  ServerPointer server_;
  TcpConnection tcp_;
};

/// Returns the client's start-up message with the proxy's parameters. `token` may be empty.
std::string encode_startup_message(const pgwire::StartupMessage& startup, Port port,
                                   std::string_view token);

}  // namespace fenceline::proxy
