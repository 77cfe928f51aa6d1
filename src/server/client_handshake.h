#pragma once

#include <string>

#include "pgwire/frontend_messages.h"
#include "server/client_socket.h"

namespace fenceline {

/// Flushes the output first. The frame is valid until the next read of `socket`.
Task<Result<pgwire::Frame>> read_handshake_frame(
    ClientSocket& socket, bool has_type, std::size_t max_size = pgwire::kMaxStartupMessageSize);

/// Negotiates TLS, and returns the first other message. `tls` may be null.
Task<Result<pgwire::InitialMessage>> read_startup_message(ClientSocket& socket,
                                                          const TlsIdentity* tls,
                                                          HandshakePool& pool);

/// Runs SCRAM-SHA-256. `verifier` is empty if `user` may not log in; the exchange then looks the
/// same and fails, so that it reveals no user names. Returns the client key.
/// Errors: kInvalidPassword.
Task<Result<std::string>> authenticate_client(ClientSocket& socket, const std::string& user,
                                              const std::string& verifier,
                                              const std::string& cluster_secret);

}  // namespace fenceline
