#include "proxy/listeners.h"

#include <spdlog/spdlog.h>

#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <filesystem>
#include <limits>

#include "common/http_host.h"
#include "common/metrics.h"
#include "common/tcp_listener.h"
#include "proxy/client_login.h"

namespace fenceline::proxy {
namespace {

namespace http = boost::beast::http;
using UnixProtocol = asio::local::stream_protocol;

constexpr Duration kHttpTimeout = std::chrono::seconds(10);

Status listen_on_loopback(const ProxyState& state, const NetworkAddress& address,
                          std::function<Task<>(TcpSocket)> serve) {
  if (!is_loopback_address(address)) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "cannot listen on {}: the proxy has no TLS for its clients, so it listens "
                      "only on loopback or a Unix socket; run one on each client's machine",
                      address);
  }
  RETURN_IF_ERROR(start_tcp_listener(
      state.executor, address, [&state] { return state.executor; }, std::move(serve)));
  return {};
}

Task<> accept_unix_clients(ProxyState& state, Port port, UnixProtocol::acceptor acceptor) {
  while (true) {
    boost::system::error_code error;
    UnixProtocol::socket socket(state.executor);
    co_await acceptor.async_accept(socket, asio::redirect_error(asio::use_awaitable, error));
    if (error) {
      spdlog::warn("cannot accept a connection: {}", error.message());
      co_await sleep_for(std::chrono::milliseconds(100));
    } else {
      spawn_task(state.executor, serve_client(state, port, std::move(socket)));
    }
  }
}

Status listen_on_unix_socket(ProxyState& state, Port port, const std::string& path) {
  try {
    const UnixProtocol::endpoint endpoint(path);
    // A process that was killed leaves its socket.
    boost::system::error_code error;
    UnixProtocol::socket probe(state.executor);
    if (std::filesystem::is_socket(path) &&
        probe.connect(endpoint, error) == asio::error::connection_refused) {
      std::filesystem::remove(path);
    }
    UnixProtocol::acceptor acceptor(state.executor, endpoint);
    acceptor.listen(std::numeric_limits<int>::max());
    // As on loopback, each user of the machine can try a password. The directory can restrict that.
    std::filesystem::permissions(path, std::filesystem::perms::all);
    spawn_task(state.executor, accept_unix_clients(state, port, std::move(acceptor)));
    return {};
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kIoError, "cannot listen on {}: {}", path, exception.what());
  }
}

std::string format_http_response(std::string_view status, std::string_view content_type,
                                 std::string_view body) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{}",
      status, content_type, body.size(), body);
}

std::string answer_http_request(const ProxyState& state,
                                const http::request<http::empty_body>& request) {
  if (!is_local_http_host(request[http::field::host], state.options.http_address.host)) {
    return format_http_response("403 Forbidden", "text/plain",
                                "the Host header must be localhost or a loopback address\n");
  }
  const auto count_usable_servers = [&, now = Clock::now()](Port port) {
    return std::ranges::count_if(state.servers.get_servers(), [&](const ServerPointer& server) {
      return server->is_usable(port, now);
    });
  };
  const auto server_count = count_usable_servers(Port::kRead);
  const bool has_primary = count_usable_servers(Port::kWrite) > 0;
  const std::string_view path = request.target().substr(0, request.target().find('?'));
  if (path == "/health") return format_http_response("200 OK", "text/plain", "ok\n");
  if (path == "/ready") {
    return format_http_response(
        server_count > 0 && !state.is_stopping ? "200 OK" : "503 Service Unavailable",
        "application/json",
        fmt::format(R"({{"server_count":{},"has_primary":{}}})", server_count, has_primary));
  }
  if (path != "/metrics") return format_http_response("404 Not Found", "text/plain", "not found\n");
  get_gauge("fenceline_proxy_servers", "Servers that answer queries")
      .Set(static_cast<double>(server_count));
  get_gauge("fenceline_proxy_has_primary", "Whether one of them is the primary")
      .Set(has_primary ? 1 : 0);
  return format_http_response("200 OK", "text/plain; version=0.0.4", format_metrics());
}

Task<> serve_http_client(const ProxyState& state, TcpSocket socket) {
  Connection connection(std::move(socket), std::make_shared<Waiter>(state.executor));
  const Deadline deadline = make_deadline(kHttpTimeout);
  http::request_parser<http::empty_body> parser;
  std::string input;
  while (!parser.is_header_done()) {
    const Status status = co_await connection.read_more(input, deadline);
    if (!status) co_return;
    boost::system::error_code error;
    input.erase(0, parser.put(asio::buffer(input), error));
    if (error && error != http::error::need_more) co_return;
  }
  std::string response = answer_http_request(state, parser.get());
  std::ignore = co_await connection.write_all(response, deadline);
}

}  // namespace

Status listen_for_clients(ProxyState& state, Port port, const std::string& address) {
  if (address.starts_with('/')) return listen_on_unix_socket(state, port, address);
  ASSIGN_OR_RETURN(const NetworkAddress parsed, parse_network_address(address));
  return listen_on_loopback(state, parsed, [&state, port](TcpSocket socket) {
    return serve_client(state, port, std::move(socket));
  });
}

Status listen_for_http(ProxyState& state) {
  return listen_on_loopback(state, state.options.http_address, [&state](TcpSocket socket) {
    return serve_http_client(state, std::move(socket));
  });
}

}  // namespace fenceline::proxy
