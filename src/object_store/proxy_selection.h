#pragma once

#include <optional>
#include <string>

#include "common/result.h"

namespace fenceline {

/// The values of the conventional variables.
struct ProxySettings {
  std::string https_proxy;
  std::string http_proxy;
  /// A list of "*", domains, IP addresses and CIDR ranges.
  std::string no_proxy;
};

struct Proxy {
  /// May contain a password.
  std::string url;
  std::string host;
};

/// A name in lower case precedes that in upper case, and `all_proxy` is the default of both
/// schemes.
ProxySettings read_proxy_variables();

/// Whether `host` is "localhost" or a loopback address. IPv6 has no brackets. Resolves no name.
bool is_loopback_host(const std::string& host);

/// Returns nothing for a direct connection, which a loopback `host` always has.
/// Errors: kInvalidParameterValue if the proxy that applies is malformed.
[[nodiscard]] Result<std::optional<Proxy>> select_proxy(const ProxySettings& settings,
                                                        bool is_https, const std::string& host);

}  // namespace fenceline
