#include "store_emulator/http_server.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
#include <functional>

#include "common/tcp_listener.h"
#include "store_emulator/socket_owner.h"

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

bool can_find_socket_owners(const Executor& executor) {
  const tcp::acceptor acceptor(executor, {asio::ip::address_v4::loopback(), 0});
  return find_socket_owner(acceptor.local_endpoint()).has_value();
}

bool is_other_user(const tcp::socket& socket) {
  const std::optional<uid_t> user =
      find_socket_owner(socket.remote_endpoint(), socket.local_endpoint());
  return user != geteuid() && user != 0U;
}

Task<HttpReply> refuse_other_user(HttpRequest& /*request*/) {
  co_return HttpReply{make_response(
      http::status::forbidden,
      "<Error><Code>AccessDenied</Code><Message>the emulator serves other users only if "
      "FENCELINE_EMULATOR_CANDIDATE_SECRET, FENCELINE_EMULATOR_REPLICA_SECRET and "
      "FENCELINE_EMULATOR_ADMIN_SECRET are set</Message></Error>",
      "application/xml")};
}

Task<> serve_connection(tcp::socket socket, bool is_private, HttpHandler handler) {
  boost::beast::flat_buffer buffer;
  buffer.reserve(kHeaderBufferSize);
  try {
    if (is_private && is_other_user(socket)) handler = refuse_other_user;
    while (true) {
      HttpRequest request = co_await read_request(socket, buffer);
      HttpReply reply = co_await handler(request);
      if (reply.delivery == Delivery::kDisconnect) break;
      std::string& body = reply.response.body();
      if (request.method() == http::verb::head) body.clear();
      if (reply.delivery == Delivery::kTruncated) body.resize(body.size() / 2);
      reply.response.set(http::field::date, absl::FormatTime("%a, %d %b %Y %H:%M:%S GMT",
                                                             absl::Now(), absl::UTCTimeZone()));
      reply.response.keep_alive(request.keep_alive());
      co_await http::async_write(socket, reply.response);
      if (reply.delivery == Delivery::kTruncated || !request.keep_alive()) break;
    }
  } catch (const boost::system::system_error& error) {
    spdlog::debug("connection closed: {}", error.what());
  }
}

}  // namespace

HttpResponse make_response(http::status status, std::string body, std::string_view content_type) {
  HttpResponse response(status, 11, std::move(body));
  if (!content_type.empty()) response.set(http::field::content_type, content_type);
  if (status != http::status::no_content) response.content_length(response.body().size());
  return response;
}

Result<NetworkAddress> start_http_server(Runtime& runtime, const NetworkAddress& address,
                                         bool is_private, HttpHandler handler) {
  const auto choose_executor = [&runtime] { return runtime.get_io_executor(); };
  if (is_private && !can_find_socket_owners(choose_executor())) {
    fmt::println(stderr,
                 "the kernel lacks sock_diag, so every local user can use the public secrets");
    is_private = false;
  }
  ASSIGN_OR_RETURN(
      const tcp::endpoint endpoint,
      start_tcp_listener(choose_executor(), address, choose_executor,
                         std::bind_back(serve_connection, is_private, std::move(handler))));
  return NetworkAddress{address.host, endpoint.port()};
}

}  // namespace fenceline::emulator
