#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "common/memory_budget.h"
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
/// Its buffers count towards the memory budget. Errors: kConnectionFailure; kOutOfMemory.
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
  /// Makes room for `size` unconsumed bytes, which invalidates the input. Errors: kOutOfMemory.
  [[nodiscard]] Status reserve_input(std::size_t size);
  /// Waits for more input.
  Task<Status> receive();
  /// Receives and consumes `size` bytes without keeping them.
  Task<Status> discard_input(std::size_t size);

  std::string& get_output() { return output_; }
  /// Counts the output, or else truncates it to `fallback_size`. Errors: kOutOfMemory.
  [[nodiscard]] Status reserve_output(std::size_t fallback_size);
  /// Sends all output. A client that does not read suspends its own statement.
  Task<Status> flush();
  /// The number of times that `flush` has sent output.
  std::uint64_t get_flush_count() const { return flush_count_; }

  /// Closes the socket at `deadline`, which makes `receive` and `flush` fail.
  void set_deadline(Deadline deadline);

 private:
  struct Tls;
  struct Timer;

  Status resize_input(std::size_t capacity);

  TcpSocket socket_;
  std::unique_ptr<Tls> tls_;
  std::shared_ptr<Timer> timer_;
  std::string input_;
  std::size_t input_start_ = 0;
  std::size_t input_end_ = 0;
  /// The size that `reserve_input` requires during the next `receive`.
  std::size_t required_input_size_ = 0;
  MemoryReservation input_memory_{"a message"};
  std::string output_;
  std::uint64_t flush_count_ = 0;
  MemoryReservation output_memory_{"result rows"};
};

}  // namespace fenceline
