#include "object_store/store_failure.h"

#include <algorithm>
#include <array>

#include "object_store/http_transport.h"
#include "object_store/xml_document.h"

namespace fenceline {
namespace {

/// Returns an empty tree unless the body of `response` is an S3 error document.
XmlTree parse_error_document(const HttpResponse& response) {
  if (!response.body.get_view().contains("<Error>")) return {};
  return parse_xml(response.body, "Error").value_or(XmlTree());
}

bool is_throttling(long status, std::string_view store_code) {
  static constexpr auto kCodes = std::to_array<std::string_view>(
      {"SlowDown", "RequestLimitExceeded", "BandwidthLimitExceeded", "TooManyRequestsException"});
  // Such as KMS.ThrottlingException and RequestThrottled, whose status is 400 or 403.
  return is_throttling_status(status) || store_code.contains("Throttl") ||
         std::ranges::contains(kCodes, store_code);
}

bool is_transient(long status, std::string_view store_code) {
  static constexpr auto kCodes = std::to_array<std::string_view>(
      {"RequestTimeout", "RequestTimeoutException", "PriorRequestNotComplete", "IncompleteBody",
       "BadDigest", "XAmzContentSHA256Mismatch"});
  // A concurrent operation on the key: OperationAborted or ConditionalRequestConflict.
  if (status == 409) return store_code != "InvalidBucketState";
  // S3 can fail after it has sent status 200.
  return status == 200 || status == 408 || (status >= 500 && store_code != "NotImplemented") ||
         std::ranges::contains(kCodes, store_code);
}

/// An expired token, or a key that was replaced. InvalidTokenId is MinIO's.
bool rejects_credentials(std::string_view store_code) {
  static constexpr auto kCodes = std::to_array<std::string_view>(
      {"ExpiredToken", "TokenRefreshRequired", "InvalidToken", "InvalidTokenId",
       "InvalidAccessKeyId", "InvalidSecurity", "SignatureDoesNotMatch"});
  return std::ranges::contains(kCodes, store_code);
}

ErrorCode choose_error_code(long status, std::string_view store_code) {
  switch (status) {
    // With an S3 error code, these persist until the credentials, the options or the bucket change.
    case 301:
    case 307:
    case 400:
    case 405:
    case 501:
      return store_code.empty() ? ErrorCode::kUnavailable : ErrorCode::kAccessDenied;
    case 403:
      return ErrorCode::kAccessDenied;
    case 404:  // A missing bucket, or a proxy's 404, says nothing about the key.
      return store_code == "NoSuchKey" ? ErrorCode::kNotFound : ErrorCode::kUnavailable;
    case 412:
      return ErrorCode::kPreconditionFailed;
    case 416:
      return ErrorCode::kOutOfRange;
    default:
      return ErrorCode::kUnavailable;
  }
}

std::string find_remedy(const HttpResponse& response, const XmlTree& document) {
  const std::string store_code = document.get("Code", "");
  if (store_code == "InvalidObjectState") {
    return "the object is archived: restore it, copy it to a storage class that needs no restore, "
           "and exclude the database's prefix from the rule that archived it";
  }
  if (store_code == "RequestTimeTooSkewed")
    return "the clocks of this server and of the store differ too much: synchronize both";
  if (rejects_credentials(store_code)) {
    return "the store rejects the credentials: renew them at their source, and restart the server "
           "if that is its environment";
  }
  if (store_code == "NoSuchBucket")
    return "the bucket does not exist: create it, or correct --store or --endpoint";
  // A redirect is never followed, because it would send data to a host that nobody configured.
  if (response.status / 100 != 3 && store_code != "AuthorizationHeaderMalformed" &&
      store_code != "IllegalLocationConstraintException") {
    return "";
  }
  const std::string region = document.get("Region", response.bucket_region);
  return fmt::format(
      "the bucket is in another region or at another endpoint: set AWS_REGION to {}, and correct "
      "or remove --endpoint",
      region.empty() ? "its region" : fmt::format("{:?}", region));
}

}  // namespace

std::optional<StoreFailure> find_failure(const HttpRequest& request, const HttpResponse& response) {
  const long status = response.status;
  // The body of a GET may be an object with any content.
  if (status / 100 == 2 && request.method == "GET") return std::nullopt;
  const XmlTree document = parse_error_document(response);
  if (status / 100 == 2 && document.empty()) {
    // S3 confirms a PUT with an ETag and no body. A proxy can send its own page with status 200.
    if (request.method != "PUT" || (!response.entity_tag.empty() && response.body.size() == 0))
      return std::nullopt;
    return StoreFailure{
        .is_transient = true,
        .description =
            fmt::format("status={} with entity_tag={:?} and body_size={} confirms no write", status,
                        response.entity_tag, response.body.size()),
        .remedy = "a proxy replaces or changes the store's responses: exempt the store's host"};
  }

  const std::string store_code = document.get("Code", "");
  StoreFailure failure;
  failure.description =
      fmt::format("status={} {} {:?}", status, store_code, document.get("Message", ""));
  if (is_throttling(status, store_code)) failure.code = ErrorCode::kThrottled;
  failure.is_transient = failure.code == ErrorCode::kThrottled || is_transient(status, store_code);
  if (!failure.is_transient) failure.code = choose_error_code(status, store_code);
  failure.rejects_credentials = rejects_credentials(store_code);
  failure.remedy = find_remedy(response, document);
  return failure;
}

bool is_policy_denial(const Error& error) {
  // The message includes `StoreFailure::description`.
  return error.code == ErrorCode::kAccessDenied &&
         error.message.contains("status=403 AccessDenied ");
}

}  // namespace fenceline
