#pragma once

#include <atomic>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <memory>
#include <mutex>

#include "common/tcp_listener.h"
#include "rpc/channel.h"
#include "rpc/tls_session.h"

namespace fenceline {

/// A channel over TCP and TLS. Each message is preceded by its 32-bit size. Run the tasks on
/// `get_executor`, and keep the channel alive until they end.
class TlsChannel final : public Channel, public std::enable_shared_from_this<TlsChannel> {
 public:
  TlsChannel(TcpSocket socket, const TlsContext& context, TlsSession::Role role)
      : socket_(std::move(socket)), executor_(socket_.get_executor()), session_(context, role) {}

  void send_message(std::string_view header, std::string_view payload) override;
  void send_shared_message(SharedBytes message) override;
  void close() override;
  Executor get_executor() const override { return executor_; }

  /// Connects and authenticates. The protocol version and `preamble` precede the messages. Closes
  /// the channel on failure.
  Task<> connect(NetworkAddress address, char preamble);
  /// Authenticates, and returns the client's preamble. Closes the channel on failure, and if the
  /// client has another protocol version.
  Task<std::optional<char>> accept();
  /// Call only between `accept` and `read_messages`, before another thread knows the channel.
  void move_to_executor(const Executor& executor);

  /// Starts to send the queued messages, and returns when the channel has closed.
  Task<> read_messages(const std::function<void(std::string_view)>& on_message);

 private:
  asio::steady_timer start_handshake_timer();
  /// Throws if the connection fails. Returns once `plaintext_size` bytes have been decrypted.
  Task<> run_handshake(std::size_t plaintext_size);
  bool decrypt_input(std::size_t ciphertext_size);
  void dispatch_messages(const std::function<void(std::string_view)>& on_message);
  static Task<> write_backlog(std::shared_ptr<TlsChannel> self);

  // The callers of the following functions hold `mutex_`.

  /// Returns false if the channel is closed, or closes because `size` exceeds the queue's limit.
  bool begin_message(std::size_t size);
  void move_tail_to_backlog();
  void flush_queue();
  void start_writer();
  /// Makes at most one system call. Returns whether bytes remain to be sent.
  bool write_chunk();

  static constexpr std::size_t kChunkSize = 64 << 10;

  TcpSocket socket_;
  Executor executor_;
  std::atomic<bool> is_closed_ = false;
  std::unique_ptr<char[]> read_buffer_ = std::make_unique_for_overwrite<char[]>(kChunkSize);
  /// Decrypted bytes that are not yet dispatched.
  std::string input_;

  /// Guards the members below, and keeps the socket open during a write by another thread.
  std::mutex mutex_;
  TlsSession session_;
  /// The plaintext to send is `backlog_` followed by `tail_`.
  std::deque<SharedBytes> backlog_;
  std::size_t backlog_size_ = 0;
  std::string tail_;
  /// `write_backlog` is running, or `read_messages` has not started.
  bool has_writer_ = true;
  bool is_dispatching_ = false;
};

}  // namespace fenceline
