#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <functional>
#include <mutex>

#include "common/runtime.h"
#include "object_store/s3_store.h"

namespace fenceline {

/// A request of which only the header has been read, and its connection.
struct MockExchange {
  std::string_view get_header(std::string_view name) const { return parser.get()[name]; }

  /// Waits `delay` after each 64 KiB.
  Task<> read_body(Duration delay = {});
  /// Reads the rest of the request first.
  Task<> send_response(int status, std::string body = {});
  Task<> send_error(int status, std::string_view code, std::string_view message = "mock");
  Task<> send_bytes(std::string bytes);
  /// Sends nothing more until the client closes the connection.
  Task<> wait_for_close();

  asio::ip::tcp::socket& socket;
  boost::beast::flat_buffer& buffer;
  boost::beast::http::request_parser<boost::beast::http::string_body> parser;
  /// Counts the requests to all addresses, from 0.
  std::size_t request_index = 0;
  std::string address;
};

struct RecordedRequest {
  std::string address;
  /// Unique among all addresses.
  std::size_t connection_index = 0;
};

/// An HTTP server on one port of the addresses 127.0.0.1 to 127.0.0.`address_count`.
class MockStore {
 public:
  using Handler = std::function<Task<>(MockExchange&)>;

  MockStore(int address_count, Handler handler);

  /// The endpoint has a name that only the resolver of these options knows.
  S3Options make_options() const;
  static std::unique_ptr<ObjectStore> create_client(const S3Options& options);

  std::vector<RecordedRequest> get_requests() const;

 private:
  Task<> serve_connection(asio::ip::tcp::socket socket);

  const Handler handler_;
  std::vector<std::string> addresses_;
  std::uint16_t port_ = 0;
  std::size_t connection_count_ = 0;
  mutable std::mutex mutex_;
  std::vector<RecordedRequest> requests_;
  EventLoop loop_{"mock"};
};

}  // namespace fenceline
