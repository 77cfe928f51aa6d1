#include "object_store/s3_store.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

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
