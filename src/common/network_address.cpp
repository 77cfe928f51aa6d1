#include "common/network_address.h"

#include <absl/strings/numbers.h>

#include <limits>

namespace fenceline {

Result<NetworkAddress> parse_network_address(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  std::uint32_t port = 0;
  if (colon == std::string_view::npos || colon == 0 ||
      !absl::SimpleAtoi(text.substr(colon + 1), &port) ||
      port > std::numeric_limits<std::uint16_t>::max()) {
    return make_error(ErrorCode::kInvalidParameterValue, "address \"{}\" is not HOST:PORT", text);
  }
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return NetworkAddress{std::string(host), static_cast<std::uint16_t>(port)};
}

std::string format_as(const NetworkAddress& address) {
  return address.host.contains(':') ? fmt::format("[{}]:{}", address.host, address.port)
                                    : fmt::format("{}:{}", address.host, address.port);
}

}  // namespace fenceline
