#include "proxy/connection.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <system_error>

namespace fenceline::proxy {
namespace {

using asio::ip::tcp;

constexpr std::size_t kReadSize = 64 << 10;
constexpr Duration kAbandonmentCheckInterval = std::chrono::milliseconds(50);

std::unexpected<Error> make_socket_error(int number) {
  return make_error(ErrorCode::kConnectionFailure, "{}", std::system_category().message(number));
}

std::unexpected<Error> make_closed_error() {
  return make_error(ErrorCode::kConnectionFailure, "the connection was closed");
}

/// The outcome of an operation that its task may have abandoned.
template <typename T>
struct Completion {
  bool is_done = false;
  boost::system::error_code error;
  T value;
};

template <typename T>
Task<Status> wait_for_completion(const Completion<T>& completion, Waiter& waiter,
                                 Deadline deadline) {
  while (!completion.is_done && !waiter.has_expired(deadline)) co_await waiter.wait(deadline);
  if (!completion.is_done) co_return make_error(ErrorCode::kTimeout, "the connection timed out");
  if (completion.error)
    co_return make_error(ErrorCode::kConnectionFailure, "{}", completion.error.message());
  co_return Status();
}

/// Ends an idle connection to a machine that has vanished within 20 s.
void set_socket_options(tcp::socket& socket) {
  constexpr std::array<std::array<int, 3>, 5> kOptions{{{IPPROTO_TCP, TCP_NODELAY, 1},
                                                        {SOL_SOCKET, SO_KEEPALIVE, 1},
                                                        {IPPROTO_TCP, TCP_KEEPIDLE, 10},
                                                        {IPPROTO_TCP, TCP_KEEPINTVL, 2},
                                                        {IPPROTO_TCP, TCP_KEEPCNT, 5}}};
  for (const auto& [level, name, value] : kOptions)
    setsockopt(socket.native_handle(), level, name, &value, sizeof(value));
}

}  // namespace

void Waiter::wake() {
  is_woken_ = true;
  timer_.cancel();
}

Task<> Waiter::wait(Deadline deadline) {
  if (!is_woken_) {
    boost::system::error_code error;
    timer_.expires_at(is_abandoned_ ? std::min(deadline, make_deadline(kAbandonmentCheckInterval))
                                    : deadline);
    co_await timer_.async_wait(asio::redirect_error(asio::use_awaitable, error));
  }
  is_woken_ = false;
}

Connection::Connection(StreamSocket socket, std::shared_ptr<Waiter> waiter)
    : socket_(std::move(socket)),
      readiness_(std::make_shared<Readiness>(std::move(waiter))),
      tls_(nullptr, SSL_free) {
  socket_.native_non_blocking(true);
}

void Connection::await_readiness(bool is_input) {
  const auto flag = is_input ? &Readiness::awaits_input : &Readiness::awaits_output;
  if (std::exchange((*readiness_).*flag, true)) return;
  socket_.async_wait(is_input ? StreamSocket::wait_read : StreamSocket::wait_write,
                     [readiness = readiness_, flag](const boost::system::error_code&) {
                       (*readiness).*flag = false;
                       readiness->waiter->wake();
                     });
}

Status Connection::handle_tls_failure(int result) {
  const int reason = SSL_get_error(tls_.get(), result);
  if (reason == SSL_ERROR_WANT_READ || reason == SSL_ERROR_WANT_WRITE) {
    await_readiness(reason == SSL_ERROR_WANT_READ);
    return {};
  }
  const char* text = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  if (text == nullptr) return make_closed_error();
  return make_error(ErrorCode::kConnectionFailure, "TLS failed: {}", text);
}

Result<bool> Connection::read_available(std::string& input) {
  if (readiness_->awaits_input) return false;
  std::array<char, kReadSize> buffer;  // NOLINT(*-member-init): a read fills it.
  if (tls_) {
    const int size = SSL_read(tls_.get(), buffer.data(), buffer.size());
    if (size <= 0) return handle_tls_failure(size).transform([] { return false; });
    input.append(buffer.data(), static_cast<std::size_t>(size));
    return true;
  }
  const ssize_t size = recv(socket_.native_handle(), buffer.data(), buffer.size(), 0);
  if (size == 0) return make_closed_error();
  if (size < 0 && errno != EAGAIN) return make_socket_error(errno);
  if (size > 0) input.append(buffer.data(), static_cast<std::size_t>(size));
  if (std::cmp_less(size, buffer.size())) await_readiness(true);
  return size > 0;
}

Result<bool> Connection::write_available(std::string& output) {
  if (output.empty() || readiness_->awaits_output) return false;
  std::size_t written_size = 0;
  if (tls_) {
    // Each call writes one record.
    while (written_size < output.size()) {
      std::size_t size = 0;
      if (SSL_write_ex(tls_.get(), output.data() + written_size, output.size() - written_size,
                       &size) != 1) {
        RETURN_IF_ERROR(handle_tls_failure(0));
        break;
      }
      written_size += size;
    }
  } else {
    const ssize_t size = send(socket_.native_handle(), output.data(), output.size(), MSG_NOSIGNAL);
    if (size < 0 && errno != EAGAIN) return make_socket_error(errno);
    written_size = static_cast<std::size_t>(std::max<ssize_t>(size, 0));
    if (written_size < output.size()) await_readiness(false);
  }
  output.erase(0, written_size);
  return written_size > 0;
}

bool Connection::is_closed_by_peer() {
  pollfd request{socket_.native_handle(), POLLRDHUP, 0};
  return poll(&request, 1, 0) > 0;
}

Task<Status> Connection::wait_until_woken(Deadline deadline) {
  if (readiness_->waiter->has_expired(deadline))
    co_return make_error(ErrorCode::kTimeout, "the connection timed out");
  co_await readiness_->waiter->wait(deadline);
  co_return Status();
}

Task<Status> Connection::write_all(std::string& output, Deadline deadline) {
  while (true) {
    CO_RETURN_IF_ERROR(write_available(output));
    if (output.empty()) co_return Status();
    CO_RETURN_IF_ERROR(co_await wait_until_woken(deadline));
  }
}

Task<Status> Connection::read_more(std::string& input, Deadline deadline) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool has_read, read_available(input));
    if (has_read) co_return Status();
    CO_RETURN_IF_ERROR(co_await wait_until_woken(deadline));
  }
}

Task<Result<Connection::Message>> Connection::read_message(std::string& input, bool has_type,
                                                           std::size_t max_size,
                                                           Deadline deadline) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto frame, pgwire::find_frame(input, has_type, max_size));
    if (frame) {
      Message message{frame->type, std::string(frame->body)};
      input.erase(0, frame->size);
      co_return message;
    }
    CO_RETURN_IF_ERROR(co_await read_more(input, deadline));
  }
}

Task<Status> Connection::start_tls(SSL_CTX& context, const std::string& host, Deadline deadline) {
  tls_.reset(SSL_new(&context));
  if (!tls_ || SSL_set_fd(tls_.get(), socket_.native_handle()) != 1 ||
      (!host.empty() && SSL_set1_host(tls_.get(), host.c_str()) != 1)) {
    ERR_clear_error();
    co_return make_error(ErrorCode::kConnectionFailure, "cannot start TLS");
  }
  SSL_set_verify(tls_.get(), host.empty() ? SSL_VERIFY_NONE : SSL_VERIFY_PEER, nullptr);
  SSL_set_mode(tls_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                               SSL_MODE_RELEASE_BUFFERS);
  while (true) {
    const int result = SSL_connect(tls_.get());
    if (result == 1) co_return Status();
    const Status status = handle_tls_failure(result);
    const auto verification = SSL_get_verify_result(tls_.get());
    if (!status && !host.empty() && verification != X509_V_OK) {
      co_return make_error(ErrorCode::kConnectionFailure,
                           "cannot verify its certificate: {}; see --tls-ca",
                           X509_verify_cert_error_string(verification));
    }
    CO_RETURN_IF_ERROR(status);
    CO_RETURN_IF_ERROR(co_await wait_until_woken(deadline));
  }
}

Task<Result<TcpConnection>> connect_tcp(NetworkAddress address, bool allows_loopback,
                                        std::shared_ptr<Waiter> waiter, Deadline deadline) {
  const Executor executor = co_await asio::this_coro::executor;
  const auto lookup = std::make_shared<Completion<std::vector<tcp::endpoint>>>();
  // All name lookups share one thread, for which an IP address does not wait.
  boost::system::error_code parse_error;
  tcp::resolver resolver(executor);
  if (const auto number = asio::ip::make_address(address.host, parse_error); !parse_error) {
    lookup->value.emplace_back(number, address.port);
  } else {
    resolver.async_resolve(address.host, std::to_string(address.port),
                           [lookup, waiter](const boost::system::error_code& error,
                                            const tcp::resolver::results_type& results) {
                             *lookup = {true, error, {results.begin(), results.end()}};
                             waiter->wake();
                           });
    CO_RETURN_IF_ERROR(co_await wait_for_completion(*lookup, *waiter, deadline));
  }
  Status status = make_error(ErrorCode::kConnectionFailure,
                             "a remote server lists it at a loopback address; see --sql-address");
  for (const tcp::endpoint& endpoint : lookup->value) {
    const bool is_loopback = endpoint.address().is_loopback();
    if (is_loopback && !allows_loopback) continue;
    tcp::socket socket(executor);
    const auto attempt = std::make_shared<Completion<bool>>();
    socket.async_connect(endpoint, [attempt, waiter](const boost::system::error_code& error) {
      *attempt = {true, error, true};
      waiter->wake();
    });
    status = co_await wait_for_completion(*attempt, *waiter, deadline);
    if (!status) continue;
    set_socket_options(socket);
    co_return TcpConnection{std::make_unique<Connection>(std::move(socket), waiter), is_loopback};
  }
  co_return std::unexpected(std::move(status).error());
}

}  // namespace fenceline::proxy
