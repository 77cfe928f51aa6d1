#pragma once

#include <memory>
#include <string>

#include "object_store/hedging_transport.h"
#include "object_store/object_store.h"
#include "object_store/store_clock.h"
#include "object_store/unanswered_uploads.h"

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
  /// Variants of the endpoint of Amazon S3.
  bool uses_fips = false;
  bool uses_dual_stack = false;
  ProxySettings proxies;
  /// Optional. Receives the dates of the responses of `RequestClass::kLog`.
  std::shared_ptr<StoreClock> clock;
  /// Optional. Receives the writes of `RequestClass::kUpload` and the deletions.
  std::shared_ptr<UnansweredUploads> unanswered_uploads;
};

class ObjectStore : public ObjectReader, public ObjectWriter {};

/// `admission` may be null. Errors: kInvalidParameterValue.
[[nodiscard]] Result<std::unique_ptr<ObjectStore>> create_s3_store(const S3Options& options,
                                                                   StoreCredentials credentials,
                                                                   AdmissionController* admission);

}  // namespace fenceline
