#pragma once

#include <string>

namespace fenceline {

struct HttpReply {
  /// 0 if there was no complete response.
  long status = 0;
  std::string body;
};

/// Sends a GET to a local process, and blocks for at most a second.
HttpReply send_http_request(const std::string& url);

}  // namespace fenceline
