#include "common/http_host.h"

#include <absl/strings/match.h>

#include <boost/asio/ip/address.hpp>

namespace fenceline {

bool is_local_http_host(std::string_view host_header, std::string_view listen_host) {
  const std::string_view host = host_header.starts_with('[')
                                    ? host_header.substr(1, host_header.find(']') - 1)
                                    : host_header.substr(0, host_header.find(':'));
  // Text that is not an IP address gives 0.0.0.0.
  boost::system::error_code ignored;
  return host_header.empty() || absl::EqualsIgnoreCase(host, "localhost") ||
         absl::EqualsIgnoreCase(host, listen_host) ||
         boost::asio::ip::make_address(host, ignored).is_loopback();
}

}  // namespace fenceline
