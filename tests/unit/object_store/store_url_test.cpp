#include "object_store/store_url.h"

#include <gtest/gtest.h>

#include "support/result_matchers.h"

namespace fenceline {
namespace {

TEST(StoreUrl, keeps_the_whole_prefix) {
  for (const std::string prefix :
       {"a", "a/b", "tenant 2", "größe", "a+b&c=d;e@f:g", "..a/b.", "[1]"}) {
    for (const std::string suffix : {"", "/"}) {
      const StoreLocation location =
          expect_ok(parse_store_url(fmt::format("s3://my.bucket-1/{}{}", prefix, suffix)));
      EXPECT_EQ(location.bucket, "my.bucket-1");
      EXPECT_EQ(location.prefix, prefix + "/");
    }
  }
}

TEST(StoreUrl, resolves_dot_segments) {
  for (const char* prefix : {"./a/b", "a/./b", "a/b/.", "a/b/./", "c/../a/b", "a/b/c/d/../.."})
    EXPECT_EQ(expect_ok(parse_store_url(fmt::format("s3://bucket/{}", prefix))).prefix, "a/b/");
}

TEST(StoreUrl, gives_the_prefixes_of_release_1) {
  for (const auto& [path, prefix] : {std::pair{"tenant%232", "tenant#2/"},
                                     {"a%20b", "a b/"},
                                     {"%20a%3F%25%5C", " a?%\\/"},
                                     {"a%2Fb%2F", "a/b/"},
                                     {"a+b", "a+b/"},
                                     {"a//b", "a//b/"},
                                     {"/a", "/a/"},
                                     {"a//", "a//"},
                                     {"/", "/"}})
    EXPECT_EQ(expect_ok(parse_store_url(fmt::format("s3://bucket/{}", path))).prefix, prefix);
}

TEST(StoreUrl, accepts_a_bucket_without_prefix) {
  for (const char* url : {"s3://bucket", "s3://bucket/"})
    EXPECT_EQ(expect_ok(parse_store_url(url)).prefix, "");
}

TEST(StoreUrl, refuses_a_prefix_that_could_name_another_database) {
  for (const char* prefix : {"tenant#2", "tenant?2", "#", "100%", "a%zz", "a%0A", "a/../../b", "..",
                             "./..", "%2E%2E", "a ", " a", "a /b", "a\n", "a\tb", "a\\b"}) {
    EXPECT_EQ(get_error_code(parse_store_url(fmt::format("s3://bucket/{}", prefix))),
              ErrorCode::kInvalidParameterValue)
        << prefix;
  }
  EXPECT_FALSE(parse_store_url("s3://bucket/" + std::string(1000, 'a')));
}

TEST(StoreUrl, refuses_a_malformed_scheme_or_bucket) {
  for (const char* url :
       {"", "bucket/a", "http://bucket/a", "s3://", "s3:///a", "s3://user@bucket/a",
        "s3://bucket:9000/a", "s3://bucket#1/a", "s3://bucket?1", "s3://b%31/a", "s3://../a"}) {
    EXPECT_EQ(get_error_code(parse_store_url(url)), ErrorCode::kInvalidParameterValue) << url;
  }
}

}  // namespace
}  // namespace fenceline
