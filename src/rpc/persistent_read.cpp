#include "rpc/persistent_read.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <boost/asio/any_completion_handler.hpp>
#include <boost/asio/post.hpp>
#include <cstring>

namespace fenceline {
namespace {

/// TCP_INQ of Linux 4.18, which the headers of the toolchain may lack.
constexpr int kReportQueuedInput = 36;

struct SocketAccess : TcpSocket {
  static auto& get_state(TcpSocket& socket) {
    return (socket.*&SocketAccess::impl_).get_implementation();
  }
};

/// Invariant: whenever the socket has something to read, an edge of epoll or a posted read follows.
///
/// One edge can stand for data and for the end of the stream, which a read that returns the data
/// does not reveal. TCP_INQ counts a FIN as queued input, and a separate wait notices a reset.
class PersistentReader : public std::enable_shared_from_this<PersistentReader> {
 public:
  PersistentReader(TcpSocket& socket, std::span<char> buffer,
                   absl::FunctionRef<bool(std::size_t)> on_input,
                   asio::any_completion_handler<void()> on_end)
      : socket_(socket),
        reactor_(asio::use_service<asio::detail::reactor>(
            asio::query(socket.get_executor(), asio::execution::context))),
        buffer_(buffer),
        on_input_(on_input),
        on_end_(std::move(on_end)) {}

  void start_waits() {
    const int is_enabled = 1;
    setsockopt(socket_.native_handle(), IPPROTO_TCP, kReportQueuedInput, &is_enabled,
               sizeof(is_enabled));
    // Asio calls `epoll_ctl` for a wait that finds its queue empty, so two take turns. The first
    // call also yields an edge for the input that has already arrived.
    for (int count = 0; count < 2; ++count)
      queue_wait(std::make_unique<EdgeWait>(shared_from_this()));
    socket_.async_wait(TcpSocket::wait_error,
                       [self = shared_from_this()](const boost::system::error_code& error) {
                         self->trusts_queued_size_ = false;
                         self->handle_event(error);
                       });
  }

 private:
  /// An operation of Asio's reactor, which each edge completes once.
  struct EdgeWait : asio::detail::reactor_op {
    explicit EdgeWait(std::shared_ptr<PersistentReader> reader)
        : reactor_op(
              {}, [](reactor_op*) { return done_and_exhausted; }, complete_wait),
          reader(std::move(reader)) {}

    /// `scheduler` is null if a stopped loop destroys the operation.
    static void complete_wait(void* scheduler, asio::detail::operation* operation,
                              const boost::system::error_code&, std::size_t) {
      std::unique_ptr<EdgeWait> wait(static_cast<EdgeWait*>(operation));
      if (scheduler == nullptr) return;
      PersistentReader& reader = *wait->reader;
      reader.handle_event(wait->ec_);
      if (reader.on_end_) reader.queue_wait(std::move(wait));
    }

    std::shared_ptr<PersistentReader> reader;
  };

  void queue_wait(std::unique_ptr<EdgeWait> wait) {
    auto& state = SocketAccess::get_state(socket_);
    reactor_.start_op(asio::detail::reactor::read_op, state.socket_, state.reactor_data_,
                      wait.release(), /*is_continuation=*/false, /*allow_speculative=*/false);
  }

  void handle_event(const boost::system::error_code& error) {
    if (on_end_ && (error || !read_input())) std::exchange(on_end_, nullptr)();
  }

  /// Makes one system call, so that a busy peer delays no other. Returns false at the end.
  bool read_input() {
    iovec vector{buffer_.data(), buffer_.size()};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
    msghdr message{.msg_iov = &vector,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    const ssize_t size = recvmsg(socket_.native_handle(), &message, MSG_DONTWAIT);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    int queued_size = 1;
    if (const cmsghdr* header = CMSG_FIRSTHDR(&message);
        trusts_queued_size_ && header != nullptr && header->cmsg_type == kReportQueuedInput) {
      std::memcpy(&queued_size, CMSG_DATA(header), sizeof(queued_size));
    }
    if (queued_size > 0 && !std::exchange(has_posted_read_, true)) {
      asio::post(socket_.get_executor(), [self = shared_from_this()] {
        self->has_posted_read_ = false;
        self->handle_event({});
      });
    }
    return on_input_(static_cast<std::size_t>(size));
  }

  TcpSocket& socket_;
  asio::detail::reactor& reactor_;
  const std::span<char> buffer_;
  const absl::FunctionRef<bool(std::size_t)> on_input_;
  /// Null after its call, when `socket_`, `buffer_` and `on_input_` may dangle.
  asio::any_completion_handler<void()> on_end_;
  bool trusts_queued_size_ = true;
  bool has_posted_read_ = false;
};

}  // namespace

Task<> read_persistently(TcpSocket& socket, std::span<char> buffer,
                         absl::FunctionRef<bool(std::size_t)> on_input) {
  const auto start_reader = [&](auto handler) {
    std::make_shared<PersistentReader>(socket, buffer, on_input, std::move(handler))->start_waits();
  };
  co_await asio::async_initiate<const asio::use_awaitable_t<>, void()>(start_reader,
                                                                       asio::use_awaitable);
}

}  // namespace fenceline
