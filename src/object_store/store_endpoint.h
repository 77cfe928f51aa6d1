#pragma once

#include <string>
#include <string_view>

#include "object_store/s3_store.h"

namespace fenceline {

/// Returns `options` with the proxy variables, and with the endpoint settings of the AWS variables
/// and profile, in the precedence of the AWS SDKs. An `endpoint` that is already set stays.
/// Errors: kInvalidParameterValue, also those of `validate_endpoint`.
[[nodiscard]] Result<S3Options> apply_environment(S3Options options);

/// Requires https://, or http:// with `localhost` or a loopback address. Resolves no name, since a
/// later resolution could differ. Errors: kInvalidParameterValue, which names `origin`.
[[nodiscard]] Status validate_endpoint(const S3Options& options,
                                       std::string_view origin = "--endpoint");

struct StoreRoute {
  /// The URL to which "/KEY" is appended.
  std::string bucket_url;
  std::string host;
  std::optional<Proxy> proxy;
};

/// Performs no I/O. Errors: kInvalidParameterValue.
[[nodiscard]] Result<StoreRoute> choose_store_route(const S3Options& options,
                                                    std::string_view region);

}  // namespace fenceline
