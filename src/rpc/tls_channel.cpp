#include "rpc/tls_channel.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/write.hpp>

#include "common/assertion.h"
#include "common/byte_order.h"
#include "rpc/persistent_read.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// A client's first byte. Raise it in each release that changes a message. Releases 1 and 2 send a
/// `PeerService` in its place, so it must stay below 'A'.
constexpr char kProtocolVersion = 5;
constexpr Duration kWarningInterval = 10s;
constexpr std::size_t kMaxQueuedSize = std::size_t{128} << 20;
constexpr Duration kHandshakeTimeout = 3s;
/// Ends a connection whose data stays unacknowledged. Otherwise, after a network partition, it
/// would stay silent until the next retransmission, which may be two minutes away.
constexpr unsigned int kDeliveryTimeoutMs = 10'000;
/// Let that timeout end an idle connection too, but only after several probes are lost.
constexpr int kKeepAliveIdleSeconds = 5;
constexpr int kKeepAliveIntervalSeconds = 1;

void configure_socket(TcpSocket& socket) {
  socket.set_option(asio::ip::tcp::no_delay(true));
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &kDeliveryTimeoutMs,
             sizeof(kDeliveryTimeoutMs));
  socket.set_option(asio::socket_base::keep_alive(true));
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_KEEPIDLE, &kKeepAliveIdleSeconds,
             sizeof(kKeepAliveIdleSeconds));
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_KEEPINTVL, &kKeepAliveIntervalSeconds,
             sizeof(kKeepAliveIntervalSeconds));
}

/// A refused peer reconnects several times a second, so the warnings are rate-limited.
void log_version_mismatch(const TcpSocket& socket) {
  static std::atomic<TimePoint> next_warning_time;
  if (Clock::now() < next_warning_time.load()) return;
  next_warning_time = make_deadline(kWarningInterval);
  spdlog::warn(
      "refusing the peer at host={}, which does not use protocol_version={}; all servers of a "
      "database must run the same release",
      socket.remote_endpoint().address().to_string(), int{kProtocolVersion});
}

}  // namespace

void TlsChannel::send_message(std::string_view header, std::string_view payload) {
  const std::scoped_lock lock(mutex_);
  if (!begin_message(header.size() + payload.size())) return;
  tail_.append(header).append(payload);
  if (tail_.size() > kChunkSize) move_tail_to_backlog();
  if (!is_dispatching_) flush_queue();
}

void TlsChannel::send_shared_message(SharedBytes message) {
  const std::scoped_lock lock(mutex_);
  if (!begin_message(message.size())) return;
  move_tail_to_backlog();
  backlog_size_ += message.size();
  backlog_.push_back(std::move(message));
  if (!has_writer_) start_writer();
}

void TlsChannel::close() {
  if (is_closed_.exchange(true)) return;
  asio::post(executor_, [self = shared_from_this()] {
    const std::scoped_lock lock(self->mutex_);
    boost::system::error_code ignored;
    self->socket_.close(ignored);
    self->backlog_.clear();
  });
}

bool TlsChannel::begin_message(std::size_t size) {
  if (backlog_size_ + tail_.size() + size > kMaxQueuedSize) close();
  if (is_closed_) return false;
  append_big_endian(tail_, static_cast<std::uint32_t>(size));
  return true;
}

void TlsChannel::move_tail_to_backlog() {
  backlog_size_ += tail_.size();
  backlog_.emplace_back(std::exchange(tail_, {}));
}

void TlsChannel::flush_queue() {
  if (!has_writer_ && write_chunk()) start_writer();
}

void TlsChannel::start_writer() {
  FENCELINE_ASSERT(!has_writer_);
  has_writer_ = true;
  // Posted, because the task would otherwise start on this thread, which holds `mutex_`.
  asio::post(executor_,
             [self = shared_from_this()] { spawn_task(self->executor_, write_backlog(self)); });
}

bool TlsChannel::write_chunk() {
  if (is_closed_) return false;
  std::string& output = session_.get_output();
  bool has_failed = false;
  while (!has_failed && !backlog_.empty() && output.size() < kChunkSize) {
    SharedBytes& bytes = backlog_.front();
    const std::size_t size = std::min(bytes.size(), kChunkSize);
    has_failed = !session_.encrypt_bytes(bytes.get_view().substr(0, size));
    FENCELINE_ASSERT(size <= backlog_size_);
    backlog_size_ -= size;
    bytes = bytes.slice(size, bytes.size() - size);
    if (bytes.size() == 0) backlog_.pop_front();
  }
  if (!has_failed && !tail_.empty() && output.size() < kChunkSize) {
    // `tail_` follows `backlog_` in the order of the messages.
    FENCELINE_ASSERT(backlog_.empty() && backlog_size_ == 0);
    has_failed = !session_.encrypt_bytes(tail_);
    tail_.clear();
  }
  if (!has_failed && !output.empty()) {
    const ssize_t sent_size =
        ::send(socket_.native_handle(), output.data(), output.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    has_failed = sent_size < 0 && errno != EAGAIN && errno != EINTR;
    if (sent_size > 0) output.erase(0, static_cast<std::size_t>(sent_size));
  }
  if (has_failed) close();
  return !has_failed && !(output.empty() && backlog_.empty() && tail_.empty());
}

Task<> TlsChannel::write_backlog(std::shared_ptr<TlsChannel> self) {
  for (boost::system::error_code error; !error;) {
    {
      const std::scoped_lock lock(self->mutex_);
      FENCELINE_ASSERT(self->has_writer_);
      self->has_writer_ = self->write_chunk();
      if (!self->has_writer_) co_return;
    }
    co_await self->socket_.async_wait(TcpSocket::wait_write, asio::redirect_error(error));
  }
  self->close();
}

asio::steady_timer TlsChannel::start_handshake_timer() {
  asio::steady_timer timer(executor_, kHandshakeTimeout);
  // A canceled wait stays queued on this loop, so it must not own a channel that changes its loop.
  timer.async_wait([channel = weak_from_this()](boost::system::error_code error) {
    if (const auto self = error ? nullptr : channel.lock()) self->close();
  });
  return timer;
}

/// No other thread uses `session_` yet, because `has_writer_` is true.
Task<> TlsChannel::run_handshake(std::size_t plaintext_size) {
  configure_socket(socket_);
  while (!session_.is_established() || input_.size() < plaintext_size) {
    const std::string output = std::exchange(session_.get_output(), {});
    co_await asio::async_write(socket_, asio::buffer(output));
    const std::size_t size =
        co_await socket_.async_read_some(asio::buffer(read_buffer_.get(), kChunkSize));
    if (!decrypt_input(size)) throw boost::system::system_error(asio::error::access_denied);
  }
}

Task<> TlsChannel::connect(NetworkAddress address, char preamble) {
  try {
    const asio::steady_timer timer = start_handshake_timer();
    asio::ip::tcp::resolver resolver(executor_);
    const auto endpoints =
        co_await resolver.async_resolve(address.host, std::to_string(address.port));
    boost::system::error_code error = asio::error::host_not_found;
    for (const asio::ip::tcp::endpoint endpoint : endpoints) {
      // Connecting would reopen the socket.
      if (is_closed_) co_return;
      socket_.close();
      // Asio's own call lacks SOCK_CLOEXEC, so a `credential_process` could inherit the socket.
      socket_.assign(endpoint.protocol(),
                     socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0), error);
      if (!error)
        co_await socket_.async_connect(endpoint, asio::redirect_error(asio::use_awaitable, error));
      if (!error) break;
    }
    if (error) throw boost::system::system_error(error);
    co_await run_handshake(0);
    if (!session_.encrypt_bytes(std::string{kProtocolVersion, preamble})) close();
  } catch (const boost::system::system_error& error) {
    spdlog::debug("cannot connect to peer {}: {}", address, error.code().message());
    close();
  }
}

Task<std::optional<char>> TlsChannel::accept() {
  try {
    const asio::steady_timer timer = start_handshake_timer();
    co_await run_handshake(1);
    if (input_.front() == kProtocolVersion) {
      co_await run_handshake(2);
    } else {
      log_version_mismatch(socket_);
      close();
    }
  } catch (const boost::system::system_error& error) {
    spdlog::debug("cannot accept a peer: {}", error.code().message());
    close();
  }
  if (is_closed_) co_return std::nullopt;
  const char preamble = input_[1];
  input_.erase(0, 2);
  co_return preamble;
}

void TlsChannel::move_to_executor(const Executor& executor) {
  boost::system::error_code error;
  const asio::ip::tcp protocol = socket_.local_endpoint(error).protocol();
  const int descriptor = socket_.release(error);
  executor_ = executor;
  socket_ = TcpSocket(executor);
  // The first read then fails.
  if (socket_.assign(protocol, descriptor, error)) ::close(descriptor);
}

bool TlsChannel::decrypt_input(std::size_t ciphertext_size) {
  const std::scoped_lock lock(mutex_);
  return session_.decrypt_bytes({read_buffer_.get(), ciphertext_size}, input_);
}

Task<> TlsChannel::read_messages(const std::function<void(std::string_view)>& on_message) {
  {
    const std::scoped_lock lock(mutex_);
    FENCELINE_ASSERT(has_writer_);
    has_writer_ = false;
  }
  dispatch_messages(on_message);
  const auto handle_input = [&](std::size_t size) {
    if (!decrypt_input(size) || input_.size() > kMaxQueuedSize) return false;
    dispatch_messages(on_message);
    return !is_closed_;
  };
  if (!is_closed_)
    co_await read_persistently(socket_, std::span(read_buffer_.get(), kChunkSize), handle_input);
  close();
}

void TlsChannel::dispatch_messages(const std::function<void(std::string_view)>& on_message) {
  std::unique_lock lock(mutex_);
  FENCELINE_ASSERT(!is_dispatching_);
  is_dispatching_ = true;
  lock.unlock();
  std::string_view rest = input_;
  while (!is_closed_ && rest.size() >= sizeof(std::uint32_t)) {
    const std::size_t size = load_big_endian<std::uint32_t>(rest.data());
    if (rest.size() - sizeof(std::uint32_t) < size) break;
    on_message(rest.substr(sizeof(std::uint32_t), size));
    rest.remove_prefix(sizeof(std::uint32_t) + size);
  }
  const std::size_t dispatched_size = input_.size() - rest.size();
  input_.erase(0, dispatched_size);
  if (dispatched_size > 2 * kChunkSize) input_.shrink_to_fit();
  lock.lock();
  is_dispatching_ = false;
  flush_queue();
}

}  // namespace fenceline
