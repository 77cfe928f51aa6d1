#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"

namespace fenceline {

struct NetworkAddress {
  /// A host name or an IP address.
  std::string host;
  std::uint16_t port = 0;

  friend auto operator<=>(const NetworkAddress&, const NetworkAddress&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const NetworkAddress& address) {
    return Hash::combine(std::move(hash), address.host, address.port);
  }
};

/// Parses HOST:PORT or [IPV6]:PORT. Errors: kInvalidParameterValue.
[[nodiscard]] Result<NetworkAddress> parse_network_address(std::string_view text);

/// The inverse of `parse_network_address`; also makes the type printable with fmt.
std::string format_as(const NetworkAddress& address);

}  // namespace fenceline
