#include "server/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <boost/asio/cancel_at.hpp>
#include <boost/asio/redirect_error.hpp>

#include "server/socket_status.h"

namespace fenceline {

TlsStream::TlsStream(TcpSocket& socket, TlsCertificate certificate)
    : socket_(socket),
      certificate_(std::move(certificate)),
      connection_(SSL_new(certificate_.context.get()), SSL_free) {
  SSL* connection = connection_.get();
  if (connection == nullptr || SSL_set_fd(connection, socket_.native_handle()) != 1)
    throw std::bad_alloc();
  SSL_set_mode(connection, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_ENABLE_PARTIAL_WRITE);
  // One system call for a record, instead of one for its header and one for its body.
  SSL_set_read_ahead(connection, 1);
  // The protocols above have their own framing, which detects a truncation.
  SSL_set_options(connection, SSL_OP_IGNORE_UNEXPECTED_EOF | SSL_OP_NO_RENEGOTIATION);
}

template <typename Operation>
int TlsStream::run_operation(Operation operation) {
  // The descriptor of a closed socket may already belong to another client.
  if (!socket_.is_open()) return SSL_ERROR_SYSCALL;
  if (ERR_peek_error() != 0) ERR_clear_error();
  return SSL_get_error(connection_.get(), operation(connection_.get()));
}

Task<Status> TlsStream::wait_for_socket(int code, Deadline deadline) {
  boost::system::error_code error = asio::error::connection_aborted;
  if (code == SSL_ERROR_WANT_READ || code == SSL_ERROR_WANT_WRITE) {
    const auto type = code == SSL_ERROR_WANT_READ ? TcpSocket::wait_read : TcpSocket::wait_write;
    auto token = asio::redirect_error(asio::use_awaitable, error);
    if (deadline == kNoDeadline) {
      co_await socket_.async_wait(type, token);
    } else {
      co_await socket_.async_wait(type, asio::cancel_at(deadline, token));
    }
  }
  co_return make_socket_status(error, socket_);
}

HandshakePhase TlsStream::get_handshake_phase() const {
  const SSL* connection = connection_.get();
  // The server's first message of TLS 1.3 can be a HelloRetryRequest, which has no signature.
  char unused = 0;
  const bool has_signed = SSL_version(connection) < TLS1_3_VERSION
                              ? BIO_number_written(SSL_get_wbio(connection)) > 0
                              : SSL_get_finished(connection, &unused, 0) > 0;
  return has_signed ? HandshakePhase::kAfterSignature : HandshakePhase::kBeforeSignature;
}

Task<Status> TlsStream::perform_handshake(HandshakePool& pool, std::string source) {
  int code = SSL_ERROR_WANT_READ;
  const auto compute = [&] { code = run_operation(SSL_accept); };
  while (code != SSL_ERROR_NONE) {
    CO_RETURN_IF_ERROR(co_await wait_for_socket(code));
    const HandshakePhase phase = get_handshake_phase();
    // A client may close directly behind its last handshake message and a cancel request.
    const auto is_connected = [phase, descriptor = socket_.native_handle()] {
      return phase == HandshakePhase::kAfterSignature || !has_peer_closed(descriptor);
    };
    CO_RETURN_IF_ERROR(co_await pool.run_step(phase, is_connected, compute, source));
  }
  co_return Status();
}

Task<Result<std::size_t>> TlsStream::read_bytes(std::span<char> buffer, Deadline deadline) {
  std::size_t size = 0;
  const auto read = [&](SSL* connection) {
    return SSL_read_ex(connection, buffer.data(), buffer.size(), &size);
  };
  int code = SSL_has_pending(connection_.get()) == 1 ? run_operation(read) : SSL_ERROR_WANT_READ;
  while (code != SSL_ERROR_NONE) {
    const Status status = co_await wait_for_socket(code, deadline);
    // Input that has arrived precedes a timeout.
    if (status || status.error().code == ErrorCode::kTimeout) code = run_operation(read);
    if (!status && code != SSL_ERROR_NONE) co_return std::unexpected(status.error());
  }
  co_return size;
}

Task<Status> TlsStream::write_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    std::size_t size = 0;
    const int code = run_operation([&](SSL* connection) {
      return SSL_write_ex(connection, bytes.data(), bytes.size(), &size);
    });
    if (code != SSL_ERROR_NONE) {
      CO_RETURN_IF_ERROR(co_await wait_for_socket(code));
      continue;
    }
    bytes.remove_prefix(size);
    if (!bytes.empty()) co_await yield_executor();
  }
  co_return Status();
}

Task<> TlsStream::send_close_notify() {
  // Also after a fatal error.
  if (SSL_in_init(connection_.get()) == 1) co_return;
  SSL_set_shutdown(connection_.get(), SSL_RECEIVED_SHUTDOWN);
  while (run_operation(SSL_shutdown) == SSL_ERROR_WANT_WRITE) {
    const Status status = co_await wait_for_socket(SSL_ERROR_WANT_WRITE);
    if (!status) break;
  }
}

}  // namespace fenceline
