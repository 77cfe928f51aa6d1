#include "common/tcp_listener.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <limits>

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

tcp::endpoint resolve_address(const Executor& executor, const NetworkAddress& address) {
  return *tcp::resolver(executor).resolve(address.host, std::to_string(address.port)).begin();
}

Task<> accept_connections(tcp::acceptor acceptor, std::function<Executor()> choose_executor,
                          std::function<Task<>(TcpSocket)> serve) {
  const tcp protocol = acceptor.local_endpoint().protocol();
  while (true) {
    boost::system::error_code error;
    // Asio's own call lacks SOCK_CLOEXEC, so a `credential_process` could inherit the socket.
    const int descriptor = accept4(acceptor.native_handle(), nullptr, nullptr, SOCK_CLOEXEC);
    if (descriptor < 0) error.assign(errno, boost::system::system_category());
    if (error == asio::error::would_block) {
      co_await acceptor.async_wait(tcp::acceptor::wait_read,
                                   asio::redirect_error(asio::use_awaitable, error));
      if (!error) continue;
    }
    if (error == asio::error::connection_aborted) continue;
    const Executor executor = choose_executor();
    TcpSocket socket(executor);
    if (!error && socket.assign(protocol, descriptor, error)) close(descriptor);
    if (error) {
      spdlog::warn("cannot accept a connection: {}", error.message());
      co_await sleep_for(100ms);
      continue;
    }
    socket.set_option(tcp::no_delay(true), error);
    socket.set_option(tcp::socket::keep_alive(true), error);
    spawn_task(executor, serve(std::move(socket)));
    co_await asio::post(asio::use_awaitable);
  }
}

}  // namespace

Result<tcp::endpoint> start_tcp_listener(const Executor& executor, const NetworkAddress& address,
                                         std::function<Executor()> choose_executor,
                                         std::function<Task<>(TcpSocket)> serve) {
  try {
    tcp::acceptor acceptor(executor, resolve_address(executor, address));
    // Asio's backlog is the SOMAXCONN of the toolchain's headers, which is 128. The kernel reduces
    // this one to net.core.somaxconn.
    acceptor.listen(std::numeric_limits<int>::max());
    acceptor.non_blocking(true);
    const tcp::endpoint endpoint = acceptor.local_endpoint();
    spawn_task(executor, accept_connections(std::move(acceptor), std::move(choose_executor),
                                            std::move(serve)));
    return endpoint;
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kIoError, "cannot listen on {}: {}", address,
                      error.code().message());
  }
}

bool is_loopback_address(const NetworkAddress& address) {
  try {
    // asio::system_executor would start two threads for each core, with no signal blocked.
    asio::io_context context;
    return resolve_address(context.get_executor(), address).address().is_loopback();
  } catch (const boost::system::system_error&) {
    return false;
  }
}

}  // namespace fenceline
