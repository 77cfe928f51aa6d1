#pragma once

#include <string_view>

namespace fenceline {

/// Whether the HTTP header `Host: host_header` is absent, or names `localhost`, a loopback address
/// or `listen_host`. A loopback listener refuses other requests: they come from a web page whose
/// name was rebound to the loopback address. Resolves no name.
bool is_local_http_host(std::string_view host_header, std::string_view listen_host);

}  // namespace fenceline
