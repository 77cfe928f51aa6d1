#pragma once

#include <optional>
#include <string>

namespace fenceline {

/// Sends a GET to a local process, and blocks for at most a second. Returns the body of a
/// successful response.
std::optional<std::string> send_http_request(const std::string& url);

}  // namespace fenceline
