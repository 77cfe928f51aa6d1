#include "object_store/store_endpoint.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <boost/url/parse.hpp>

#include "object_store/aws_profile.h"
#include "object_store/store_url.h"

namespace fenceline {
namespace {

struct Setting {
  /// Its name in messages.
  std::string origin;
  std::string value;
};

Setting select_first_value(std::initializer_list<Setting> settings) {
  const auto* setting = std::ranges::find_if_not(settings, &std::string::empty, &Setting::value);
  return setting == settings.end() ? Setting() : *setting;
}

std::string describe_key(const AwsProfile& profile, std::string_view key) {
  return fmt::format("{} of the AWS profile {:?}", key, profile.get_name());
}

/// Returns the origin of the Boolean setting `key` if it is true.
Result<std::optional<std::string>> find_enabled_flag(const AwsProfile& profile, const char* key) {
  const std::string variable = "AWS_" + absl::AsciiStrToUpper(key);
  const Setting setting =
      select_first_value({{variable, read_variable(variable.c_str())},
                          {describe_key(profile, key), profile.get_s3_setting(key)},
                          {describe_key(profile, key), profile.get_setting(key)}});
  bool is_enabled = false;
  if (!setting.value.empty() && !absl::SimpleAtob(setting.value, &is_enabled)) {
    return make_error(ErrorCode::kInvalidParameterValue, "{} is {:?}, expected true or false",
                      setting.origin, setting.value);
  }
  return is_enabled ? std::optional(setting.origin) : std::nullopt;
}

Result<Setting> find_configured_endpoint(const AwsProfile& profile) {
  ASSIGN_OR_RETURN(const auto ignoring_flag,
                   find_enabled_flag(profile, "ignore_configured_endpoint_urls"));
  if (ignoring_flag) return Setting();
  ASSIGN_OR_RETURN(const std::string service_endpoint, profile.get_s3_service_endpoint());
  return select_first_value(
      {{"AWS_ENDPOINT_URL_S3", read_variable("AWS_ENDPOINT_URL_S3")},
       {"AWS_ENDPOINT_URL", read_variable("AWS_ENDPOINT_URL")},
       {describe_key(profile, "endpoint_url in the services"), service_endpoint},
       {describe_key(profile, "endpoint_url"), profile.get_setting("endpoint_url")}});
}

Result<std::string> format_bucket_url(const S3Options& options, std::string_view bucket,
                                      std::string_view region) {
  if (!options.endpoint.empty())
    return fmt::format("{}/{}", absl::StripSuffix(options.endpoint, "/"), bucket);
  if (options.uses_fips && region.starts_with("cn-")) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "region={:?} has no FIPS endpoint; set AWS_USE_FIPS_ENDPOINT=false", region);
  }
  const std::string_view domain = region.starts_with("cn-")     ? "amazonaws.com.cn"
                                  : region.starts_with("eusc-") ? "amazonaws.eu"
                                                                : "amazonaws.com";
  const std::string host = fmt::format("s3{}{}.{}.{}", options.uses_fips ? "-fips" : "",
                                       options.uses_dual_stack ? ".dualstack" : "", region, domain);
  // The wildcard in Amazon's certificate matches one label, so a name with a dot goes in the path.
  return bucket.contains('.') ? fmt::format("https://{}/{}", host, bucket)
                              : fmt::format("https://{}.{}", bucket, host);
}

}  // namespace

Result<S3Options> apply_environment(S3Options options) {
  ASSIGN_OR_RETURN(const AwsProfile profile, AwsProfile::load_files());
  Setting endpoint{"--endpoint", options.endpoint};
  if (endpoint.value.empty()) {
    ASSIGN_OR_RETURN(endpoint, find_configured_endpoint(profile));
  }
  ASSIGN_OR_RETURN(const auto fips_flag, find_enabled_flag(profile, "use_fips_endpoint"));
  ASSIGN_OR_RETURN(const auto dual_stack_flag,
                   find_enabled_flag(profile, "use_dualstack_endpoint"));
  if (const auto& flag = fips_flag ? fips_flag : dual_stack_flag; flag && !endpoint.value.empty()) {
    return make_error(
        ErrorCode::kInvalidParameterValue,
        "{} selects an endpoint of Amazon S3, so it conflicts with {}; remove one of them", *flag,
        endpoint.origin);
  }
  if (fips_flag && requires_sts(profile) && read_variable("AWS_ENDPOINT_URL_STS").empty()) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "{} does not apply to the requests that assume the role; set "
                      "AWS_ENDPOINT_URL_STS to the host name of a FIPS endpoint of STS",
                      *fips_flag);
  }
  options.endpoint = endpoint.value;
  options.uses_fips = fips_flag.has_value();
  options.uses_dual_stack = dual_stack_flag.has_value();
  options.proxies = read_proxy_variables();
  RETURN_IF_ERROR(validate_endpoint(options, endpoint.origin));
  return options;
}

Status validate_endpoint(const S3Options& options, std::string_view origin) {
  using enum boost::urls::scheme;
  if (options.endpoint.empty()) return {};
  // libcurl would use http:// for an endpoint without a scheme.
  const auto url = boost::urls::parse_uri(options.endpoint);
  if (!url || (url->scheme_id() != http && url->scheme_id() != https) || url->host().empty() ||
      url->has_query() || url->has_fragment()) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "{} is not https://HOST[:PORT] or http://HOST[:PORT]", origin);
  }
  if (url->scheme_id() == https || options.allows_plaintext ||
      is_loopback_host(url->host_address()))
    return {};
  return make_error(ErrorCode::kInvalidParameterValue,
                    "{} with http:// would send data and the servers' shared key to "
                    "host \"{}\" unencrypted; use https://, or set --allow-plaintext-store",
                    origin, url->host());
}

Result<StoreRoute> choose_store_route(const S3Options& options, std::string_view region) {
  ASSIGN_OR_RETURN(const StoreLocation location, parse_store_url(options.store_url));
  StoreRoute route;
  ASSIGN_OR_RETURN(route.bucket_url, format_bucket_url(options, location.bucket, region));
  const auto url = boost::urls::parse_uri(route.bucket_url);
  if (!url) {
    return make_error(ErrorCode::kInvalidParameterValue, "the bucket's URL {:?} is malformed",
                      route.bucket_url);
  }
  route.host = url->host_address();
  ASSIGN_OR_RETURN(
      route.proxy,
      select_proxy(options.proxies, url->scheme_id() == boost::urls::scheme::https, route.host));
  return route;
}

}  // namespace fenceline
