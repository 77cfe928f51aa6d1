#pragma once

#include <openssl/types.h>

#include <memory>
#include <span>
#include <string_view>

#include "common/tcp_listener.h"
#include "server/handshake_pool.h"
#include "server/tls_identity.h"

namespace fenceline {

/// The server's side of TLS on a non-blocking socket. OpenSSL uses the descriptor directly, and has
/// a buffer only while a record is incomplete or unread. Used from the socket's executor, for one
/// read and one write at a time. Errors: kConnectionFailure.
class TlsStream {
 public:
  /// `socket` must outlive the stream. It may be closed at any time, except during the handshake.
  TlsStream(TcpSocket& socket, TlsCertificate certificate);

  const TlsCertificate& get_certificate() const { return certificate_; }

  Task<Status> perform_handshake(HandshakePool& pool, std::string source);
  /// Returns at least one byte. Errors: kTimeout at `deadline`, after which the stream stays
  /// usable.
  Task<Result<std::size_t>> read_bytes(std::span<char> buffer, Deadline deadline);
  Task<Status> write_bytes(std::string_view bytes);
  /// Does not await the client's close_notify.
  Task<> send_close_notify();

 private:
  HandshakePhase get_handshake_phase() const;
  /// Returns the SSL_ERROR_ code of `operation`, which OpenSSL reports only on the same thread.
  template <typename Operation>
  int run_operation(Operation operation);
  /// Returns once the operation that gave `code` can continue, or else its error.
  Task<Status> wait_for_socket(int code, Deadline deadline = kNoDeadline);

  TcpSocket& socket_;
  const TlsCertificate certificate_;
  const std::unique_ptr<SSL, void (*)(SSL*)> connection_;
};

}  // namespace fenceline
