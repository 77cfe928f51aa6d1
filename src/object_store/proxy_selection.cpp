#include "object_store/proxy_selection.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <boost/asio/ip/address.hpp>
#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/network_v6.hpp>
#include <boost/url/parse.hpp>

#include "object_store/aws_profile.h"

namespace fenceline {
namespace {

namespace ip = boost::asio::ip;

template <typename Network, typename Address>
bool contains_address(const Network& network, const Address& address) {
  return Network(address, network.prefix_length()).canonical() == network.canonical();
}

/// libcurl has such a test, but reveals its result only after a request.
bool matches_host(std::string_view pattern, const std::string& host) {
  if (pattern == "*") return true;
  boost::system::error_code error;
  const ip::address address = ip::make_address(host, error);
  if (error) {
    const std::string_view domain = absl::StripPrefix(absl::StripPrefix(pattern, "*"), ".");
    return absl::EndsWithIgnoreCase(fmt::format(".{}", absl::StripSuffix(host, ".")),
                                    fmt::format(".{}", absl::StripSuffix(domain, ".")));
  }
  if (!pattern.contains('/')) return ip::make_address(pattern, error) == address && !error;
  const bool is_contained =
      address.is_v4() ? contains_address(ip::make_network_v4(pattern, error), address.to_v4())
                      : contains_address(ip::make_network_v6(pattern, error), address.to_v6());
  return is_contained && !error;
}

}  // namespace

ProxySettings read_proxy_variables() {
  const std::string all_proxy = read_variable("all_proxy", read_variable("ALL_PROXY"));
  return {read_variable("https_proxy", read_variable("HTTPS_PROXY", all_proxy)),
          read_variable("http_proxy", read_variable("HTTP_PROXY", all_proxy)),
          read_variable("no_proxy", read_variable("NO_PROXY"))};
}

bool is_loopback_host(const std::string& host) {
  boost::system::error_code error;
  const ip::address address = ip::make_address(host, error);
  return error ? absl::EqualsIgnoreCase(host, "localhost") : address.is_loopback();
}

Result<std::optional<Proxy>> select_proxy(const ProxySettings& settings, bool is_https,
                                          const std::string& host) {
  static constexpr auto kSchemes =
      std::to_array<std::string_view>({"http", "https", "socks4", "socks4a", "socks5", "socks5h"});
  std::string text = is_https ? settings.https_proxy : settings.http_proxy;
  if (text.empty() || is_loopback_host(host)) return std::nullopt;
  for (const std::string_view pattern :
       absl::StrSplit(settings.no_proxy, absl::ByAnyChar(", \t"), absl::SkipEmpty())) {
    if (matches_host(pattern, host)) return std::nullopt;
  }
  if (!text.contains("://")) text.insert(0, "http://");
  const auto url = boost::urls::parse_uri(text);
  if (!url || url->host().empty() ||
      !std::ranges::contains(kSchemes, std::string_view(url->scheme()))) {
    return make_error(
        ErrorCode::kInvalidParameterValue,
        "{} or ALL_PROXY is not [SCHEME://][USER:PASSWORD@]HOST[:PORT] with a scheme of "
        "HTTP or SOCKS; correct it, or add {:?} to NO_PROXY",
        is_https ? "HTTPS_PROXY" : "HTTP_PROXY", host);
  }
  return Proxy{text, url->host()};
}

}  // namespace fenceline
