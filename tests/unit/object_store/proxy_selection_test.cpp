#include "object_store/proxy_selection.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <boost/asio/ip/address.hpp>

#include "support/property.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

bool is_direct(const std::string& host, const std::string& no_proxy) {
  return !expect_ok(select_proxy({"proxy.invalid:3128", "", no_proxy}, true, host));
}

TEST(ProxySelection, follows_the_scheme_of_the_endpoint) {
  const ProxySettings settings{"user:secret@first.invalid:1", "socks5h://second.invalid/"};
  EXPECT_EQ(expect_ok(select_proxy(settings, true, "store")).value_or(Proxy()).host,
            "first.invalid");
  EXPECT_EQ(expect_ok(select_proxy(settings, false, "store")).value_or(Proxy()).host,
            "second.invalid");
}

TEST(ProxySelection, bypasses_the_proxy_for_loopback) {
  for (const char* host : {"localhost", "127.8.9.10", "::1"})
    EXPECT_TRUE(is_direct(host, "")) << host;
  EXPECT_FALSE(is_direct("127.0.0.1.invalid", ""));
}

TEST(ProxySelection, matches_whole_labels_of_no_proxy) {
  for (const char* list : {"*", "s3.example", ".s3.example", "*.example", "a, B.S3.example,"})
    EXPECT_TRUE(is_direct("b.s3.example", list)) << list;
  for (const char* list : {",", ".", "3.example", "b.s3", "a.b.s3.example", "0.0.0.0/0"})
    EXPECT_FALSE(is_direct("b.s3.example", list)) << list;
}

TEST(ProxySelection, matches_addresses_and_ranges_of_no_proxy) {
  for (const char* list : {"192.0.2.9", "192.0.2.1/28", "192.0.2.9/32", "0.0.0.0/0"})
    EXPECT_TRUE(is_direct("192.0.2.9", list)) << list;
  for (const char* list : {"2.9", "192.0.2.0/29", "192.0.2.9/33", "192.0.2.9/", "a/0", "::/0"})
    EXPECT_FALSE(is_direct("192.0.2.9", list)) << list;
  EXPECT_TRUE(is_direct("2001:db8::1", "2001:db8::/32"));
  EXPECT_FALSE(is_direct("2001:db8::1", "2001:db9::/32,0.0.0.0/0,::/129"));
}

/// Returns a list of `pattern` and of patterns that match no host of these tests.
std::string draw_no_proxy_list(const std::string& pattern) {
  const auto draw_neighbor = [] {
    return *rc::gen::element<std::string>(",", " ", ",\t", ", other.invalid, ", ",/,", ",a/0,");
  };
  return draw_neighbor() + pattern + draw_neighbor();
}

TEST(ProxySelection, matches_a_domain_only_if_its_labels_end_the_host) {
  check_property([] {
    const auto draw_label = [] { return *rc::gen::element<std::string>("s3", "as3", "a-s3"); };
    const auto draw_spelling = [](const std::vector<std::string>& labels) {
      const auto name = fmt::format("{}{}", fmt::join(labels, "."), draw_boolean() ? "." : "");
      return draw_boolean() ? absl::AsciiStrToUpper(name) : name;
    };
    const std::vector<std::string> host = draw_list(1, 3, draw_label);
    const std::vector<std::string> domain = draw_list(1, 2, draw_label);
    const std::string prefix = *rc::gen::element<std::string>("", ".", "*.");
    const std::string list = draw_no_proxy_list(prefix + draw_spelling(domain));
    const bool is_suffix =
        domain.size() <= host.size() && std::equal(domain.rbegin(), domain.rend(), host.rbegin());
    RC_ASSERT(is_direct(draw_spelling(host), list) == is_suffix);
  });
}

template <typename Address>
void check_range_with_one_different_bit() {
  typename Address::bytes_type bytes;
  for (auto& byte : bytes) byte = static_cast<unsigned char>(draw_integer(256));
  const Address host(bytes);
  RC_PRE(!host.is_loopback());
  const std::size_t bit_index = draw_integer(8 * bytes.size());
  bytes[bit_index / 8] ^= static_cast<unsigned char>(0x80U >> bit_index % 8);
  const auto is_in_range = [&](std::size_t prefix_length) {
    const std::string range = fmt::format("{}/{}", Address(bytes).to_string(), prefix_length);
    return is_direct(host.to_string(), draw_no_proxy_list(range));
  };
  RC_ASSERT(is_in_range(bit_index));
  RC_ASSERT(!is_in_range(bit_index + 1));
  RC_ASSERT(is_direct(host.to_string(), draw_no_proxy_list(host.to_string())));
  RC_ASSERT(!is_direct(host.to_string(), draw_no_proxy_list(Address(bytes).to_string())));
}

TEST(ProxySelection, matches_a_range_only_if_its_prefix_begins_the_address) {
  check_property([] { check_range_with_one_different_bit<boost::asio::ip::address_v4>(); });
  check_property([] { check_range_with_one_different_bit<boost::asio::ip::address_v6>(); });
}

TEST(ProxySelection, refuses_a_malformed_proxy_without_showing_its_password) {
  for (const char* url :
       {"ftp://user:secret@proxy", "http://user:secret@", "user:secret@proxy:port"}) {
    const auto proxy = select_proxy({url}, true, "store");
    ASSERT_FALSE(proxy) << url;
    EXPECT_THAT(proxy.error().message, testing::Not(testing::HasSubstr("secret")));
  }
}

}  // namespace
}  // namespace fenceline
