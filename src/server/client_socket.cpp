#include "server/client_socket.h"

#include <netinet/tcp.h>

#include <boost/asio/cancel_at.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>

#include "server/socket_status.h"
#include "server/tls_stream.h"

namespace fenceline {
namespace {

using boost::system::error_code;

constexpr std::size_t kInitialBufferSize = 4 << 10;
/// An idle connection keeps no larger buffer.
constexpr std::size_t kMaxIdleBufferSize = 8 << 10;
/// Bounds the time of one system call.
constexpr std::size_t kMaxTransferSize = 256 << 10;
/// A larger buffer is kept only for the message that needs it.
constexpr std::size_t kMaxRetainedSize = 256 << 10;
/// The replies of a pipeline share one write if its requests complete within this time.
constexpr Duration kMaxReplyDelay = std::chrono::milliseconds(1);
/// TCP_RTO_MAX_MS, which Linux refuses before version 6.15. It limits the interval of window
/// probes.
constexpr int kMaxRetransmissionTimeoutOption = 44;
/// The kernel itself ends an idle connection after two minutes without an answer to its probes.
constexpr std::array<std::pair<int, int>, 4> kProbeOptions{
    {{TCP_KEEPIDLE, 4},
     {TCP_KEEPINTVL, 1},
     {TCP_KEEPCNT, 120},
     {kMaxRetransmissionTimeoutOption, 3000}}};

auto capture_error(error_code& error) { return asio::redirect_error(asio::use_awaitable, error); }

}  // namespace

struct ClientSocket::Timer {
  asio::steady_timer timer;
};

ClientSocket::ClientSocket(TcpSocket socket) : socket_(std::move(socket)) {
  error_code ignored;
  socket_.non_blocking(true, ignored);
  for (const auto& [option, value] : kProbeOptions)
    setsockopt(socket_.native_handle(), IPPROTO_TCP, option, &value, sizeof(value));
}

ClientSocket::~ClientSocket() = default;

Task<Status> ClientSocket::start_tls(const TlsIdentity& identity, HandshakePool& pool,
                                     std::string source) {
  tls_ = std::make_unique<TlsStream>(socket_, identity.get_certificate());
  handshake_descriptor_ = socket_.native_handle();
  const Status status = co_await tls_->perform_handshake(pool, std::move(source));
  handshake_descriptor_.reset();
  co_return status;
}

std::string ClientSocket::get_channel_binding() const {
  return has_tls() ? tls_->get_certificate().channel_binding : "";
}

Status ClientSocket::resize_input(std::size_t capacity) {
  RETURN_IF_ERROR(input_memory_.resize(capacity));
  // Filling the buffer would fault in all its pages at once.
  std::string input;
  input.resize_and_overwrite(capacity, [&](char*, std::size_t) { return capacity; });
  input_end_ = get_input().copy(input.data(), capacity);
  input_start_ = 0;
  input_.swap(input);
  return {};
}

void ClientSocket::release_idle_buffers() {
  if (output_.capacity() > kMaxIdleBufferSize && output_.empty()) {
    output_.shrink_to_fit();
    output_memory_.shrink(0);
  }
  if (input_.size() > kMaxIdleBufferSize && get_input().empty())
    std::ignore = resize_input(kInitialBufferSize);
}

Status ClientSocket::reserve_input(std::size_t size) {
  required_input_size_ = size;
  if (size <= input_.size()) return {};
  Status status = resize_input(size);
  if (!status) required_input_size_ = 0;
  return status;
}

Task<Status> ClientSocket::discard_input(std::size_t size) {
  while (size > get_input().size()) {
    size -= get_input().size();
    input_start_ = input_end_;
    CO_RETURN_IF_ERROR(co_await receive());
  }
  consume_input(size);
  co_return Status();
}

Task<Status> ClientSocket::receive(Deadline deadline) {
  const bool was_full = input_end_ == input_.size();
  const std::size_t size = input_end_ - input_start_;
  if (input_start_ > 0) std::memmove(input_.data(), input_.data() + input_start_, size);
  input_start_ = 0;
  input_end_ = size;
  const std::size_t required_size = std::max(size + 1, std::exchange(required_input_size_, 0));
  if (size == input_.size() || (was_full && input_.size() < kMaxRetainedSize)) {
    const Status status = resize_input(std::max(kInitialBufferSize, 2 * input_.size()));
    if (!status && size == input_.size()) co_return status;
  } else if (input_.size() > kMaxRetainedSize && input_.size() / 2 > required_size) {
    CO_RETURN_IF_ERROR(resize_input(std::max(kInitialBufferSize, required_size)));
  }
  const std::span buffer(input_.data() + input_end_,
                         std::min(input_.size() - input_end_, kMaxTransferSize));
  if (tls_) {
    CO_ASSIGN_OR_RETURN(const std::size_t read_size, co_await tls_->read_bytes(buffer, deadline));
    input_end_ += read_size;
    co_return Status();
  }
  error_code error;
  if (deadline == kNoDeadline) {
    input_end_ += co_await socket_.async_read_some(asio::buffer(buffer), capture_error(error));
  } else {
    input_end_ += co_await socket_.async_read_some(asio::buffer(buffer),
                                                   asio::cancel_at(deadline, capture_error(error)));
  }
  co_return make_socket_status(error, socket_);
}

Status ClientSocket::reserve_output(std::size_t fallback_size) {
  Status status = output_memory_.resize(output_.capacity());
  if (!status) {
    output_.resize(fallback_size);
    output_.shrink_to_fit();
  }
  return status;
}

Task<Status> ClientSocket::write_bytes(std::string_view bytes) {
  if (tls_) co_return co_await tls_->write_bytes(bytes);
  error_code error;
  co_await asio::async_write(socket_, asio::buffer(bytes), capture_error(error));
  co_return make_socket_status(error, socket_);
}

Task<Status> ClientSocket::flush() {
  while (const std::shared_ptr<Event> write = background_write_) co_await write->wait();
  std::size_t offset = std::exchange(sent_size_, 0);
  scheduled_size_ = 0;
  if (output_.empty()) co_return Status();
  if (output_.size() > kMaxRetainedSize && !reserve_output(0)) {
    co_return make_socket_status(asio::error::no_memory, socket_);
  }
  if (!tls_ && offset < output_.size()) {
    // `write_bytes` reports an error.
    error_code ignored;
    offset +=
        socket_.write_some(asio::buffer(asio::buffer(output_) + offset, kMaxTransferSize), ignored);
  }
  Status status;
  if (offset < output_.size()) {
    is_flushing_ = true;
    status = co_await write_bytes(std::string_view(output_).substr(offset));
    is_flushing_ = false;
  }
  output_.clear();
  if (output_.capacity() > kMaxRetainedSize) output_.shrink_to_fit();
  output_memory_.shrink(output_.capacity());
  co_return status;
}

Task<Status> ClientSocket::send_messages(std::string_view messages,
                                         const std::function<void()>& on_progress) {
  Status status = co_await flush();
  is_flushing_ = true;
  for (std::size_t offset = 0; status && offset < messages.size(); offset += kMaxTransferSize) {
    status = co_await write_bytes(messages.substr(offset, kMaxTransferSize));
    on_progress();
  }
  is_flushing_ = false;
  co_return status;
}

void ClientSocket::schedule_flush() {
  scheduled_size_ = output_.size();
  if (flush_timer_) return;
  flush_timer_ = start_timer(make_deadline(kMaxReplyDelay), [this] {
    flush_timer_ = nullptr;
    if (sent_size_ < scheduled_size_) send_in_background("");
  });
}

void ClientSocket::send_in_background(std::string message) {
  if (is_flushing_ || background_write_) return;
  background_write_ = std::make_shared<Event>();
  spawn_task(socket_.get_executor(), write_in_background(std::move(message)));
}

Task<> ClientSocket::write_in_background(std::string bytes) {
  while (true) {
    // The output is shorter than `scheduled_size_` only after an error has discarded it.
    if (sent_size_ < output_.size())
      bytes.append(output_, sent_size_, scheduled_size_ - sent_size_);
    sent_size_ = scheduled_size_;
    if (bytes.empty()) break;
    // The next `flush` or `receive` fails too.
    std::ignore = co_await write_bytes(bytes);
    bytes.clear();
    // The timer sends the output that was scheduled during the write.
    if (flush_timer_) break;
  }
  std::exchange(background_write_, nullptr)->set();
}

void ClientSocket::set_deadline(Deadline deadline) {
  timer_ = deadline == kNoDeadline ? nullptr : start_timer(deadline, [this] { close(); });
}

void ClientSocket::close() {
  if (handshake_descriptor_) {
    shutdown(*handshake_descriptor_, SHUT_RDWR);
    return;
  }
  error_code ignored;
  socket_.close(ignored);
}

void ClientSocket::shut_down_input() {
  error_code ignored;
  socket_.shutdown(TcpSocket::shutdown_receive, ignored);
}

asio::ip::tcp::endpoint ClientSocket::get_remote_endpoint() const {
  error_code ignored;
  return socket_.remote_endpoint(ignored);
}

Task<> ClientSocket::shut_down_tls() {
  if (tls_) co_await tls_->send_close_notify();
}

Status ClientSocket::check_connected() {
  return is_open() && !has_peer_closed(socket_.native_handle())
             ? Status()
             : make_socket_status(asio::error::eof, socket_);
}

ClientSocket::PeerStatus ClientSocket::get_peer_status() {
  error_code ignored;
  PeerStatus status{.unread_size = socket_.available(ignored)};
  status.is_closed = !check_connected();
  // TCP_USER_TIMEOUT would also end the connection of a live client that pauses its reads.
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  // The answer to the latest probe may still be in transit.
  if (info.tcpi_probes > 1 || info.tcpi_retransmits > 1) {
    status.unresponsive_duration =
        std::chrono::milliseconds(std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv));
  }
  return status;
}

std::shared_ptr<ClientSocket::Timer> ClientSocket::start_timer(Deadline deadline,
                                                               std::function<void()> callback) {
  auto timer = std::make_shared<Timer>(asio::steady_timer(socket_.get_executor(), deadline));
  timer->timer.async_wait(
      [owner = std::weak_ptr(timer), callback = std::move(callback)](error_code) {
        if (!owner.expired()) callback();
      });
  return timer;
}

}  // namespace fenceline
