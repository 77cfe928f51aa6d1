#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/event.h"
#include "common/memory_budget.h"
#include "common/tcp_listener.h"
#include "server/tls_identity.h"

namespace fenceline {

class HandshakePool;
class TlsStream;

/// A buffered connection to a client, with or without TLS. Used from its own executor.
/// Its buffers count towards the memory budget. Errors: kConnectionFailure; kOutOfMemory.
class ClientSocket {
 public:
  struct Timer;

  /// What the kernel knows about the client, without a read of the socket.
  struct PeerStatus {
    /// It has sent FIN or RST.
    bool is_closed = false;
    /// The time since its last packet if it leaves probes or retransmissions unanswered, else zero.
    Duration unresponsive_duration{};
    std::size_t unread_size = 0;
  };

  explicit ClientSocket(TcpSocket socket);
  /// After `schedule_flush` or `send_in_background`, a call of `flush` must precede it.
  ~ClientSocket();

  void set_memory_account(const std::shared_ptr<MemoryAccount>& account) {
    input_memory_.set_account(account);
    output_memory_.set_account(account);
  }

  /// `source` is that of `HandshakeQueue`.
  Task<Status> start_tls(const TlsIdentity& identity, HandshakePool& pool, std::string source = "");
  bool has_tls() const { return tls_ != nullptr; }
  /// That of the certificate which this connection received. Empty without TLS.
  std::string get_channel_binding() const;

  /// The received bytes that are not yet consumed. Valid until `receive`.
  std::string_view get_input() const {
    return std::string_view(input_).substr(input_start_, input_end_ - input_start_);
  }
  void consume_input(std::size_t size) { input_start_ += size; }
  /// Makes room for `size` unconsumed bytes, which invalidates the input. Errors: kOutOfMemory.
  [[nodiscard]] Status reserve_input(std::size_t size);
  /// Waits for more input. Errors: kTimeout at `deadline`, after which the socket stays usable.
  Task<Status> receive(Deadline deadline = kNoDeadline);
  /// Receives and consumes `size` bytes without keeping them.
  Task<Status> discard_input(std::size_t size);

  /// Call this before a wait for the next request. Invalidates the input.
  void release_idle_buffers();

  std::string& get_output() { return output_; }
  /// Counts the output, or else truncates it to `fallback_size`. Errors: kOutOfMemory.
  [[nodiscard]] Status reserve_output(std::size_t fallback_size);
  /// Sends all output. A client that does not read suspends its own statement.
  Task<Status> flush();
  /// Sends all output and then `messages`, whose memory the caller has reserved. Calls
  /// `on_progress` whenever the client has received a part.
  Task<Status> send_messages(std::string_view messages, const std::function<void()>& on_progress);
  /// Sends the current output within a millisecond, unless `flush` does so first. The caller may
  /// append to the output meanwhile, and its offsets in the output stay valid.
  void schedule_flush();
  /// Sends `message` ahead of the unsent output. Discards it if a write is in progress.
  void send_in_background(std::string message);

  /// Closes the socket at `deadline`, which makes `receive` and `flush` fail.
  void set_deadline(Deadline deadline);
  void close();
  /// Makes `receive` fail instead of waiting, and `check_connected` fail. Output is still sent.
  void shut_down_input();
  Executor get_executor() { return socket_.get_executor(); }
  asio::ip::tcp::endpoint get_remote_endpoint() const;
  /// Sends TLS's close_notify, without which libpq reports a cancel request as failed.
  Task<> shut_down_tls();
  bool is_open() const { return socket_.is_open(); }
  PeerStatus get_peer_status();
  /// Errors: kConnectionFailure if the client has sent FIN or RST.
  [[nodiscard]] Status check_connected();

  /// Calls `callback` at `deadline` on the socket's executor, unless the result is destroyed first.
  [[nodiscard]] std::shared_ptr<Timer> start_timer(Deadline deadline,
                                                   std::function<void()> callback);

 private:
  Status resize_input(std::size_t capacity);
  Task<Status> write_bytes(std::string_view bytes);
  /// Writes `bytes`, and then the output that is scheduled.
  Task<> write_in_background(std::string bytes);

  TcpSocket socket_;
  std::unique_ptr<TlsStream> tls_;
  /// Set while another thread uses `socket_` for the handshake.
  std::optional<int> handshake_descriptor_;
  std::shared_ptr<Timer> timer_;
  std::string input_;
  std::size_t input_start_ = 0;
  std::size_t input_end_ = 0;
  /// The size that `reserve_input` requires during the next `receive`.
  std::size_t required_input_size_ = 0;
  MemoryReservation input_memory_{"a message"};
  std::string output_;
  /// The prefix of `output_` that `schedule_flush` covers, and the prefix of that which is sent.
  std::size_t scheduled_size_ = 0;
  std::size_t sent_size_ = 0;
  std::shared_ptr<Timer> flush_timer_;
  /// Null unless `write_in_background` is in progress. Set when it ends.
  std::shared_ptr<Event> background_write_;
  bool is_flushing_ = false;
  MemoryReservation output_memory_{"result rows"};
};

}  // namespace fenceline
