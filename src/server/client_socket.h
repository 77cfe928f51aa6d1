#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "common/tcp_listener.h"

namespace boost::asio::ssl {
class context;
}

namespace fenceline {

/// A server's certificate and key. Thread-safe.
class TlsIdentity {
 public:
  [[nodiscard]] static Result<std::unique_ptr<TlsIdentity>> load(
      const std::string& certificate_file, const std::string& key_file);
  ~TlsIdentity();

  asio::ssl::context& get_context() const { return *context_; }
  /// The tls-server-end-point channel binding (RFC 5929), or empty if the certificate has none.
  const std::string& get_channel_binding() const { return channel_binding_; }

 private:
  std::unique_ptr<asio::ssl::context> context_;
  std::string channel_binding_;
};

/// A buffered connection to a client, with or without TLS. Used from its own executor.
/// Every failure is kConnectionFailure.
class ClientSocket {
 public:
  explicit ClientSocket(TcpSocket socket);
  ~ClientSocket();

  Task<Status> start_tls(const TlsIdentity& identity);
  bool has_tls() const { return tls_ != nullptr; }

  /// The received bytes that are not yet consumed. Valid until `receive`.
  std::string_view get_input() const {
    return std::string_view(input_).substr(input_start_, input_end_ - input_start_);
  }
  void consume_input(std::size_t size) { input_start_ += size; }
  /// Waits for more input.
  Task<Status> receive();

  std::string& get_output() { return output_; }
  /// Sends all output. A client that does not read suspends its own statement.
  Task<Status> flush();

  /// Closes the socket at `deadline`, which makes `receive` and `flush` fail.
  void set_deadline(Deadline deadline);

 private:
  struct Tls;
  struct Timer;

  TcpSocket socket_;
  std::unique_ptr<Tls> tls_;
  std::shared_ptr<Timer> timer_;
  std::string input_;
  std::size_t input_start_ = 0;
  std::size_t input_end_ = 0;
  std::string output_;
};

}  // namespace fenceline
