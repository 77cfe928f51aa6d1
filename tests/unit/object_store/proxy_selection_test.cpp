#include "object_store/proxy_selection.h"

#include <gmock/gmock.h>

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
