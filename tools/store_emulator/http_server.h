#pragma once

#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>
#include <functional>

#include "common/network_address.h"
#include "common/runtime.h"

namespace fenceline::emulator {

namespace http = boost::beast::http;

using HttpRequest = http::request<http::string_body>;
using HttpResponse = http::response<http::string_body>;

enum class Delivery : std::uint8_t {
  kComplete,
  /// Sends the header and half of the body, then closes the connection.
  kTruncated,
  /// Closes the connection without a response.
  kDisconnect,
};

struct HttpReply {
  HttpResponse response;
  Delivery delivery = Delivery::kComplete;
};

/// Runs to completion even if the client disconnects. It may move from the request's body.
using HttpHandler = std::function<Task<HttpReply>(HttpRequest&)>;

HttpResponse make_response(http::status status, std::string body = {},
                           std::string_view content_type = {});

/// Serves HTTP/1.1 on the I/O loops of `runtime` until it stops. Returns the bound address.
/// With `is_private`, a connection of any user but this process's and root gets 403.
/// Errors: kIoError.
[[nodiscard]] Result<NetworkAddress> start_http_server(Runtime& runtime,
                                                       const NetworkAddress& address,
                                                       bool is_private, HttpHandler handler);

}  // namespace fenceline::emulator
