#include "object_store/s3_store.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

Status validate_url(std::string endpoint, bool allows_plaintext = false) {
  return validate_endpoint({.endpoint = std::move(endpoint), .allows_plaintext = allows_plaintext});
}

TEST(StoreEndpoint, accepts_tls_and_loopback) {
  for (const char* endpoint :
       {"", "https://store.invalid", "HTTPS://192.0.2.1:9000/", "http://127.0.0.1:9000",
        "http://127.8.9.10", "http://[::1]:9000", "http://LocalHost:9000"}) {
    EXPECT_TRUE(validate_url(endpoint)) << endpoint;
  }
}

TEST(StoreEndpoint, accepts_plaintext_beyond_loopback_only_if_allowed) {
  for (const char* endpoint :
       {"http://store.invalid", "HTTP://192.0.2.1:9000", "http://[2001:db8::1]",
        "http://127.0.0.1.invalid", "http://localhost.invalid", "http://127.0.0.1@store.invalid"}) {
    EXPECT_FALSE(validate_url(endpoint)) << endpoint;
    EXPECT_TRUE(validate_url(endpoint, true)) << endpoint;
  }
}

TEST(StoreEndpoint, rejects_other_schemes) {
  for (const char* endpoint :
       {"store.invalid", "store.invalid:9000", "ftp://store.invalid", "http:/store.invalid"}) {
    EXPECT_FALSE(validate_url(endpoint, true)) << endpoint;
  }
}

TEST(StoreEndpoint, rejects_query_and_fragment) {
  for (const char* endpoint : {"https://store.invalid?a", "https://store.invalid/#a"})
    EXPECT_FALSE(validate_url(endpoint)) << endpoint;
}

TEST(BucketUrl, is_virtual_hosted_unless_bucket_name_has_dot) {
  EXPECT_EQ(format_bucket_url("", "billing", "eu-west-1"),
            "https://billing.s3.eu-west-1.amazonaws.com");
  EXPECT_EQ(format_bucket_url("", "billing.example.com", "eu-west-1"),
            "https://s3.eu-west-1.amazonaws.com/billing.example.com");
}

TEST(BucketUrl, uses_domain_of_partition) {
  EXPECT_EQ(format_bucket_url("", "billing", "cn-north-1"),
            "https://billing.s3.cn-north-1.amazonaws.com.cn");
  EXPECT_EQ(format_bucket_url("", "billing", "eusc-de-east-1"),
            "https://billing.s3.eusc-de-east-1.amazonaws.eu");
}

}  // namespace
}  // namespace fenceline
