#include "object_store/store_endpoint.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/result_matchers.h"
#include "support/temporary_directory.h"

namespace fenceline {
namespace {

using testing::HasSubstr;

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

std::string format_bucket_url(const std::string& bucket, std::string_view region) {
  return expect_ok(choose_store_route({.store_url = "s3://" + bucket}, region)).bucket_url;
}

TEST(BucketUrl, is_virtual_hosted_unless_bucket_name_has_dot) {
  EXPECT_EQ(format_bucket_url("billing", "eu-west-1"),
            "https://billing.s3.eu-west-1.amazonaws.com");
  EXPECT_EQ(format_bucket_url("billing.example.com", "eu-west-1"),
            "https://s3.eu-west-1.amazonaws.com/billing.example.com");
}

TEST(BucketUrl, uses_domain_of_partition) {
  EXPECT_EQ(format_bucket_url("billing", "cn-north-1"),
            "https://billing.s3.cn-north-1.amazonaws.com.cn");
  EXPECT_EQ(format_bucket_url("billing", "eusc-de-east-1"),
            "https://billing.s3.eusc-de-east-1.amazonaws.eu");
}

/// Replaces the environment of the process.
class AwsSettings : public testing::Test {
 protected:
  AwsSettings() {
    static char* no_variable = nullptr;
    environ = &no_variable;
    set_variable("HOME", directory_.get_path());
    set_variable("AWS_CONFIG_FILE", directory_.get_path() / "config");
    set_variable("AWS_EC2_METADATA_DISABLED", "true");
  }
  ~AwsSettings() override { environ = original_environment_; }

  static void set_variable(const char* name, const std::string& value) {
    setenv(name, value.c_str(), 1);
  }
  void append_config(std::string_view text) {
    std::ofstream(directory_.get_path() / "config", std::ios::app) << text;
  }

  /// Returns the bucket's URL, or the error message.
  static std::string resolve_url(std::string endpoint = "", std::string_view region = "us-east-2") {
    const Result<StoreRoute> route =
        apply_environment({"s3://b", std::move(endpoint)}).and_then([&](const S3Options& options) {
          return choose_store_route(options, region);
        });
    return route ? route->bucket_url : route.error().message;
  }

 private:
  TemporaryDirectory directory_;
  char** original_environment_ = environ;
};

TEST_F(AwsSettings, ranks_endpoints_as_the_aws_sdks_do) {
  EXPECT_EQ(resolve_url(), "https://b.s3.us-east-2.amazonaws.com");
  append_config(
      "[default]\nendpoint_url = https://default\n[profile billing]\nendpoint_url = "
      "https://profile\n");
  EXPECT_EQ(resolve_url(), "https://default/b");
  set_variable("AWS_PROFILE", "billing");
  EXPECT_EQ(resolve_url(), "https://profile/b");
  append_config("services = local\n");
  EXPECT_THAT(resolve_url(), HasSubstr("no such section"));
  append_config("[services local]\nsts =\n  endpoint_url = https://sts\n");
  EXPECT_EQ(resolve_url(), "https://profile/b");
  append_config("s3 =\r\n  endpoint_url = https://service/\r\n");
  EXPECT_EQ(resolve_url(), "https://service/b");
  set_variable("AWS_ENDPOINT_URL", "https://variable");
  EXPECT_EQ(resolve_url(), "https://variable/b");
  set_variable("AWS_ENDPOINT_URL_S3", "https://s3-variable");
  EXPECT_EQ(resolve_url(), "https://s3-variable/b");
  EXPECT_EQ(resolve_url("https://option"), "https://option/b");
  set_variable("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "True");
  EXPECT_EQ(resolve_url(), "https://b.s3.us-east-2.amazonaws.com");
}

TEST_F(AwsSettings, selects_fips_and_dual_stack_endpoints) {
  set_variable("AWS_USE_FIPS_ENDPOINT", "true");
  EXPECT_EQ(resolve_url(), "https://b.s3-fips.us-east-2.amazonaws.com");
  EXPECT_THAT(resolve_url("", "cn-north-1"), HasSubstr("has no FIPS endpoint"));
  append_config("[default]\nuse_fips_endpoint = true\ns3 =\n  use_dualstack_endpoint = true\n");
  EXPECT_EQ(resolve_url(), "https://b.s3-fips.dualstack.us-east-2.amazonaws.com");
  set_variable("AWS_USE_FIPS_ENDPOINT", "false");
  EXPECT_EQ(resolve_url(), "https://b.s3.dualstack.us-east-2.amazonaws.com");
  EXPECT_THAT(resolve_url("https://option"),
              HasSubstr("use_dualstack_endpoint of the AWS profile"));
}

TEST_F(AwsSettings, names_the_invalid_setting) {
  set_variable("AWS_ENDPOINT_URL", "http://store.invalid");
  EXPECT_THAT(resolve_url(), HasSubstr("AWS_ENDPOINT_URL with http://"));
  set_variable("AWS_USE_FIPS_ENDPOINT", "enabled");
  EXPECT_THAT(resolve_url(), HasSubstr("AWS_USE_FIPS_ENDPOINT is \"enabled\""));
}

TEST_F(AwsSettings, takes_the_certificate_authorities_from_the_profile) {
  append_config("[default]\nca_bundle = /private.pem\n");
  for (const char* name : {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"}) set_variable(name, "key");
  EXPECT_EQ(expect_ok(load_store_credentials()).ca_file, "/private.pem");
}

TEST_F(AwsSettings, refuses_the_standard_sts_endpoint_if_fips_is_required) {
  set_variable("AWS_USE_FIPS_ENDPOINT", "true");
  append_config("[default]\nrole_arn = arn:aws:iam::1:role/billing\n");
  EXPECT_THAT(resolve_url(), HasSubstr("set AWS_ENDPOINT_URL_STS"));
  set_variable("AWS_ENDPOINT_URL_STS", "sts-fips.invalid");
  EXPECT_EQ(resolve_url(), "https://b.s3-fips.us-east-2.amazonaws.com");
}

}  // namespace
}  // namespace fenceline
