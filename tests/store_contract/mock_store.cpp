#include "mock_store.h"

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/read.hpp>

#include "common/tcp_listener.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

namespace http = boost::beast::http;
using asio::ip::tcp;

constexpr std::size_t kChunkSize = 64 << 10;

}  // namespace

Task<> MockExchange::read_body(Duration delay) {
  for (std::size_t size = 0; !parser.is_done();) {
    size += co_await http::async_read_some(socket, buffer, parser);
    for (; size >= kChunkSize; size -= kChunkSize) co_await sleep_for(delay);
  }
}

Task<> MockExchange::send_response(int status, std::string body) {
  co_await read_body();
  co_await send_bytes(
      fmt::format("HTTP/1.1 {} Mock\r\nETag: \"mock\"\r\nContent-Length: {}\r\n\r\n{}", status,
                  body.size(), body));
}

Task<> MockExchange::send_error(int status, std::string_view code, std::string_view message) {
  return send_response(
      status, fmt::format("<Error><Code>{}</Code><Message>{}</Message></Error>", code, message));
}

Task<> MockExchange::send_bytes(std::string bytes) {
  co_await asio::async_write(socket, asio::buffer(bytes));
}

Task<> MockExchange::wait_for_close() {
  std::string discarded;
  co_await asio::async_read(socket, asio::dynamic_buffer(discarded));
}

MockStore::MockStore(int address_count, Handler handler) : handler_(std::move(handler)) {
  const auto get_executor = [this] { return loop_.get_executor(); };
  for (int number = 1; number <= address_count; ++number) {
    const NetworkAddress address{addresses_.emplace_back(fmt::format("127.0.0.{}", number)), port_};
    port_ = expect_ok(start_tcp_listener(get_executor(), address, get_executor,
                                         std::bind_front(&MockStore::serve_connection, this)))
                .port();
  }
}

S3Options MockStore::make_options() const {
  return {.store_url = "s3://bucket/db",
          .endpoint = fmt::format("http://store.localhost:{}", port_),
          .resolver = [addresses = addresses_](const std::string&) { return addresses; }};
}

std::unique_ptr<ObjectStore> MockStore::create_client(const S3Options& options) {
  return expect_ok(create_s3_store(
      options, {.access_key = "mock", .secret_key = "mock", .region = "us-east-1"}, nullptr));
}

std::vector<RecordedRequest> MockStore::get_requests() const {
  const std::scoped_lock lock(mutex_);
  return requests_;
}

Task<> MockStore::serve_connection(tcp::socket socket) {
  const RecordedRequest record{socket.local_endpoint().address().to_string(), connection_count_++};
  // Otherwise the kernel would acknowledge megabytes that `read_body` has not read.
  socket.set_option(tcp::socket::receive_buffer_size(kChunkSize));
  boost::beast::flat_buffer buffer;
  buffer.reserve(kChunkSize);
  try {
    while (true) {
      MockExchange exchange{.socket = socket, .buffer = buffer, .address = record.address};
      exchange.parser.body_limit(64 << 20);
      co_await http::async_read_header(socket, buffer, exchange.parser);
      {
        const std::scoped_lock lock(mutex_);
        exchange.request_index = requests_.size();
        requests_.push_back(record);
      }
      co_await handler_(exchange);
    }
  } catch (const boost::system::system_error&) {
    // The client has closed the connection.
    co_return;
  }
}

}  // namespace fenceline
