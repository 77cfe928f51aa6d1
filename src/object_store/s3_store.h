#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "object_store/hedging_transport.h"
#include "object_store/object_store.h"

namespace fenceline {

struct S3Options {
  /// See `parse_store_url`.
  std::string store_url;
  /// Empty for Amazon S3.
  std::string endpoint;
  std::size_t thread_count = 1;
  HedgingOptions hedging;
  /// Whether `validate_endpoint` accepts http:// beyond loopback.
  bool allows_plaintext = false;
  /// The x-amz-server-side-encryption header of each write. Empty for the bucket's default.
  std::string encryption;
  /// The x-amz-server-side-encryption-aws-kms-key-id header of each write, or empty.
  std::string kms_key_id;
  HostResolver resolver = resolve_host;
};

/// Requires https://, or http:// with `localhost` or a loopback address. Resolves no name, since a
/// later resolution could differ. Errors: kInvalidParameterValue.
[[nodiscard]] Status validate_endpoint(const S3Options& options);

class ObjectStore : public ObjectReader, public ObjectWriter {};

/// Returns the URL to which "/KEY" is appended. `endpoint` is that of `S3Options`.
std::string format_bucket_url(std::string_view endpoint, std::string_view bucket,
                              std::string_view region);

/// `admission` may be null. Errors: kInvalidParameterValue.
[[nodiscard]] Result<std::unique_ptr<ObjectStore>> create_s3_store(const S3Options& options,
                                                                   StoreCredentials credentials,
                                                                   AdmissionController* admission);

}  // namespace fenceline
