#include "store_emulator/http_server.h"

#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>

namespace fenceline::emulator {
namespace {

using asio::ip::tcp;

constexpr std::uint64_t kMaximumBodySize = 1 << 30;
/// Beast reads no more than the free capacity of the buffer, or 512 bytes, at a time.
constexpr std::size_t kHeaderBufferSize = 4 << 10;
constexpr std::size_t kBodyBufferSize = 64 << 10;

Task<HttpRequest> read_request(tcp::socket& socket, boost::beast::flat_buffer& buffer) {
  http::request_parser<http::string_body> parser;
  parser.body_limit(kMaximumBodySize);
  co_await http::async_read_header(socket, buffer, parser);
  if (parser.is_done()) co_return parser.release();
  if (boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
    const HttpResponse interim_response(http::status::continue_, 11);
    co_await http::async_write(socket, interim_response);
  }
  buffer.reserve(kBodyBufferSize);
  co_await http::async_read(socket, buffer, parser);
  co_return parser.release();
}

Task<> serve_connection(tcp::socket socket, HttpHandler handler) {
  boost::beast::flat_buffer buffer;
  buffer.reserve(kHeaderBufferSize);
  try {
    socket.set_option(tcp::no_delay(true));
    while (true) {
      HttpRequest request = co_await read_request(socket, buffer);
      HttpReply reply = co_await handler(request);
      if (reply.delivery == Delivery::kDisconnect) break;
      std::string& body = reply.response.body();
      if (request.method() == http::verb::head) body.clear();
      if (reply.delivery == Delivery::kTruncated) body.resize(body.size() / 2);
      reply.response.keep_alive(request.keep_alive());
      co_await http::async_write(socket, reply.response);
      if (reply.delivery == Delivery::kTruncated || !request.keep_alive()) break;
    }
  } catch (const boost::system::system_error& error) {
    spdlog::debug("connection closed: {}", error.what());
  }
}

Task<> accept_connections(Runtime& runtime, tcp::acceptor acceptor, HttpHandler handler) {
  while (true) {
    const Executor executor = runtime.get_io_executor();
    tcp::socket socket(executor);
    try {
      co_await acceptor.async_accept(socket);
      spawn_task(executor, serve_connection(std::move(socket), handler));
      continue;
    } catch (const boost::system::system_error& error) {
      spdlog::warn("cannot accept a connection: {}", error.what());
    }
    co_await sleep_for(std::chrono::milliseconds(100));
  }
}

}  // namespace

HttpResponse make_response(http::status status, std::string body, std::string_view content_type) {
  HttpResponse response(status, 11, std::move(body));
  if (!content_type.empty()) response.set(http::field::content_type, content_type);
  if (status != http::status::no_content) response.content_length(response.body().size());
  return response;
}

NetworkAddress start_http_server(Runtime& runtime, const NetworkAddress& address,
                                 HttpHandler handler) {
  const Executor executor = runtime.get_io_executor();
  const auto endpoints =
      tcp::resolver(executor).resolve(address.host, std::to_string(address.port));
  tcp::acceptor acceptor(executor, endpoints.begin()->endpoint());
  NetworkAddress bound_address{address.host, acceptor.local_endpoint().port()};
  spawn_task(executor, accept_connections(runtime, std::move(acceptor), std::move(handler)));
  return bound_address;
}

}  // namespace fenceline::emulator
