#pragma once

#include <string>

#include "pgwire/frontend_messages.h"
#include "server/client_socket.h"

namespace fenceline {

/// Negotiates TLS, and returns the StartupMessage or the CancelKey. `tls` may be null.
Task<Result<pgwire::InitialMessage>> read_startup_message(ClientSocket& socket,
                                                          const TlsIdentity* tls,
                                                          HandshakePool& pool);

/// Runs SCRAM-SHA-256. `verifier` is empty if `user` may not log in; the exchange then looks the
/// same and fails, so that it reveals no user names. Errors: kInvalidPassword.
Task<Status> authenticate_client(ClientSocket& socket, const std::string& user,
                                 const std::string& verifier, const std::string& cluster_secret);

}  // namespace fenceline
