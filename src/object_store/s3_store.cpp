#include "object_store/s3_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <ranges>
#include <sstream>

#include "common/cryptography.h"
#include "common/resource_limits.h"
#include "object_store/admitting_transport.h"
#include "object_store/breaking_transport.h"
#include "object_store/store_endpoint.h"
#include "object_store/store_failure.h"
#include "object_store/store_url.h"
#include "object_store/upload_queue.h"
#include "object_store/xml_document.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxKeysPerDelete = 1000;
constexpr int kMaxPageAttemptCount = 3;
/// No object has this key. `CircuitBreaker` needs only a response.
constexpr char kCheckKey[] = "reachability-check";
constexpr Duration kWarningInterval = std::chrono::seconds(10);

std::string encode_path(std::string_view path) {
  return boost::urls::encode(path, boost::urls::unreserved_chars + "/");
}

std::string encode_parameter(std::string_view value) {
  return boost::urls::encode(value, boost::urls::unreserved_chars);
}

/// Returns `options` with the time that remained at `start_time`, counted from now.
RequestOptions renew_deadline(RequestOptions options, TimePoint start_time) {
  if (options.deadline != kNoDeadline) options.deadline += Clock::now() - start_time;
  return options;
}

class S3Store final : public ObjectStore {
 public:
  S3Store(std::unique_ptr<HttpTransport> transport, std::string bucket_url, std::string prefix,
          std::vector<std::string> encryption_headers, const S3Options& options)
      : transport_(std::move(transport)),
        bucket_url_(std::move(bucket_url)),
        prefix_(std::move(prefix)),
        encryption_headers_(std::move(encryption_headers)),
        clock_(options.clock),
        unanswered_uploads_(options.unanswered_uploads) {}

  Task<Result<ObjectContent>> read_object(std::string key, RequestOptions options) override {
    const HttpRequest request{.method = "GET", .url = get_url(key), .options = options};
    CO_ASSIGN_OR_RETURN(HttpResponse response, co_await send_request(request, key));
    co_return ObjectContent{std::move(response.body), std::move(response.entity_tag)};
  }

  Task<Result<SharedBytes>> read_range(std::string key, ByteRange range,
                                       RequestOptions options) override {
    CO_ASSIGN_OR_RETURN(ObjectContent content,
                        co_await read_tagged_range(std::move(key), range, options));
    co_return std::move(content.bytes);
  }

  Task<Result<ObjectContent>> read_tagged_range(std::string key, ByteRange range,
                                                RequestOptions options) override {
    // A Range header cannot express an empty range.
    if (range.length == 0) co_return ObjectContent();
    HttpRequest request{
        .method = "GET", .url = get_url(key), .options = options, .range_size = range.length};
    request.headers.push_back(
        fmt::format("Range: bytes={}-{}", range.offset, range.offset + range.length - 1));
    CO_ASSIGN_OR_RETURN(HttpResponse response, co_await send_request(request, key));
    if (response.body.size() != range.length) {
      // The object may be shorter, but a proxy may also have replaced or cut the response.
      request.needs_new_connection = true;
      CO_ASSIGN_OR_RETURN(response, co_await send_request(request, key));
    }
    if (response.body.size() != range.length) {
      co_return make_error(ErrorCode::kOutOfRange, "GET {} at offset={} gave size={}, expected {}",
                           key, range.offset, response.body.size(), range.length);
    }
    co_return ObjectContent{std::move(response.body), std::move(response.entity_tag)};
  }

  Task<Result<EntityTag>> write_object(std::string key, SharedBytes bytes, WriteCondition condition,
                                       RequestOptions options) override {
    HttpRequest request{"PUT", get_url(key), {}, std::move(bytes), options};
    if (condition.must_be_absent) request.headers.emplace_back("If-None-Match: *");
    if (condition.expected_entity_tag) {
      // libcurl omits a header without a value, which would make the write unconditional.
      if (condition.expected_entity_tag->empty()) {
        co_return make_error(ErrorCode::kPreconditionFailed,
                             "cannot replace {}, because the response to its GET had no ETag", key);
      }
      request.headers.push_back("If-Match: " + *condition.expected_entity_tag);
    }
    request.is_idempotent = request.headers.empty();
    std::ranges::copy(encryption_headers_, std::back_inserter(request.headers));
    Result<HttpResponse> result = co_await send_request(request, key);
    if (unanswered_uploads_ && options.request_class == RequestClass::kUpload &&
        (!result || result->has_unanswered_attempt)) {
      unanswered_uploads_->add_key(key, Clock::now());
    }
    CO_ASSIGN_OR_RETURN(HttpResponse response, std::move(result));
    // An object has the version "null" while versioning is suspended.
    if (!response.version_id.empty() && response.version_id != "null" &&
        !has_reported_versioning_.exchange(true)) {
      spdlog::warn(
          "the bucket has versioning, so it keeps every deleted object and every renewal of the "
          "lease unless it has the lifecycle rule of deployment.md");
    }
    co_return std::move(response.entity_tag);
  }

  Task<Result<std::vector<std::string>>> delete_objects(std::vector<std::string> keys,
                                                        RequestOptions options) override {
    const TimePoint start_time = Clock::now();
    if (unanswered_uploads_) unanswered_uploads_->record_deletion(keys, start_time);
    std::vector<std::string> failed_keys;
    std::size_t denied_count = 0;
    for (const auto batch : keys | std::views::chunk(kMaxKeysPerDelete)) {
      const HttpRequest request = make_delete_request(batch, renew_deadline(options, start_time));
      CO_ASSIGN_OR_RETURN(const HttpResponse response, co_await send_request(request, "?delete"));
      CO_ASSIGN_OR_RETURN(const XmlTree result, parse_xml(response.body, "DeleteResult"));
      const std::size_t earlier_failure_count = failed_keys.size();
      for (const auto& [name, element] : result) {
        if (name != "Error") continue;
        const std::optional<std::string> key = find_relative_key(element);
        // The response has no checksum. If it is corrupt, any key of the batch may have failed.
        if (!key || !std::ranges::contains(batch, *key)) {
          failed_keys.resize(earlier_failure_count);
          failed_keys.insert(failed_keys.end(), batch.begin(), batch.end());
          break;
        }
        failed_keys.push_back(*key);
        if (element.get("Code", "") == "AccessDenied") ++denied_count;
      }
    }
    if (denied_count > 0 && denied_count == keys.size()) {
      co_return make_error(ErrorCode::kAccessDenied, "store request DELETE {} failed: AccessDenied",
                           keys.front());
    }
    co_return failed_keys;
  }

  Task<Result<std::vector<ListedObject>>> list_objects(std::string prefix, std::string start_after,
                                                       RequestOptions options) override {
    CO_ASSIGN_OR_RETURN(ListingPage listing, co_await fetch_pages(prefix, start_after, options,
                                                                  /*stops_after_first_key=*/false));
    co_return std::move(listing.objects);
  }

  Task<Result<ListingPage>> list_page(std::string prefix, std::string start_after,
                                      RequestOptions options) override {
    co_return co_await fetch_pages(prefix, start_after, options, /*stops_after_first_key=*/true);
  }

 private:
  struct ListingResponse {
    std::vector<ListedObject> objects;
    /// Empty on the last page.
    std::string continuation_token;
  };

  /// A truncated response can be empty, if it covers only delete markers.
  Task<Result<ListingPage>> fetch_pages(const std::string& prefix, const std::string& start_after,
                                        RequestOptions options, bool stops_after_first_key) {
    const TimePoint start_time = Clock::now();
    ListingPage listing;
    std::string position;
    if (!start_after.empty()) position = "&start-after=" + encode_parameter(prefix_ + start_after);
    do {
      const HttpRequest request{.method = "GET",
                                .url = fmt::format("{}/?list-type=2&prefix={}{}", bucket_url_,
                                                   encode_parameter(prefix_ + prefix), position),
                                .options = renew_deadline(options, start_time)};
      CO_ASSIGN_OR_RETURN(ListingResponse page, co_await fetch_listing_page(request, prefix));
      std::ranges::move(page.objects, std::back_inserter(listing.objects));
      listing.is_truncated = !page.continuation_token.empty();
      position = "&continuation-token=" + encode_parameter(page.continuation_token);
    } while (listing.is_truncated && (!stops_after_first_key || listing.objects.empty()));
    co_return listing;
  }

  /// A listing has no checksum. A page that is evidently corrupt is requested again.
  Task<Result<ListingResponse>> fetch_listing_page(const HttpRequest& request,
                                                   std::string_view prefix) {
    for (int attempt_count = 1;; ++attempt_count) {
      CO_ASSIGN_OR_RETURN(const HttpResponse response, co_await send_request(request, prefix));
      Result<ListingResponse> page = parse_listing_page(response.body, prefix);
      if (page || attempt_count == kMaxPageAttemptCount) co_return page;
    }
  }

  Result<ListingResponse> parse_listing_page(const SharedBytes& body,
                                             std::string_view prefix) const {
    ASSIGN_OR_RETURN(const XmlTree tree, parse_xml(body, "ListBucketResult"));
    ListingResponse page;
    for (const auto& [name, element] : tree) {
      if (name != "Contents") continue;
      std::optional<std::string> key = find_relative_key(element);
      if (!key || !key->starts_with(prefix)) {
        return make_error(ErrorCode::kUnavailable, "listing of prefix={:?} contains key={:?}",
                          prefix_ + std::string(prefix), element.get("Key", ""));
      }
      page.objects.emplace_back(*std::move(key), element.get("Size", std::uint64_t{0}),
                                element.get("ETag", ""));
    }
    if (tree.get("IsTruncated", "false") == "false") return page;
    page.continuation_token = tree.get("NextContinuationToken", "");
    if (!page.continuation_token.empty()) return page;
    return make_error(ErrorCode::kUnavailable,
                      "truncated listing of prefix=\"{}\" lacks a continuation token", prefix);
  }

  std::string get_url(std::string_view key) const {
    return fmt::format("{}/{}", bucket_url_, encode_path(prefix_ + std::string(key)));
  }

  /// Returns nothing for a key outside the database's prefix.
  std::optional<std::string> find_relative_key(const XmlTree& element) const {
    const std::string key = element.get("Key", "");
    if (!key.starts_with(prefix_)) return std::nullopt;
    return key.substr(prefix_.size());
  }

  HttpRequest make_delete_request(std::span<const std::string> keys, RequestOptions options) const {
    XmlTree tree;
    XmlTree& root = tree.put_child("Delete", {});
    root.put("Quiet", "true");
    for (const std::string& key : keys) root.add_child("Object", {}).put("Key", prefix_ + key);
    std::ostringstream body;
    write_xml(body, tree);
    return {"POST",
            bucket_url_ + "/?delete=",
            {"Content-MD5: " + absl::Base64Escape(compute_md5(body.view()))},
            SharedBytes(body.str()),
            options};
  }

  /// Returns only a successful response.
  Task<Result<HttpResponse>> send_request(const HttpRequest& request, std::string_view key) {
    const TimePoint send_time = Clock::now();
    Result<HttpResponse> response = co_await transport_->send_request(request);
    if (!response) {
      co_return make_error(response.error().code, "store request {} {} failed: {}", request.method,
                           key, response.error().message);
    }
    const std::optional<StoreFailure> failure = find_failure(request, *response);
    // A proxy can be the origin of a failure, and of its date.
    if (clock_ && !failure && request.options.request_class == RequestClass::kLog)
      clock_->record_date(response->date, send_time, Clock::now());
    if (!failure) co_return response;
    Error error{failure->code, fmt::format("store request {} {} failed: {}", request.method, key,
                                           failure->description)};
    if (!failure->remedy.empty()) {
      error.message += "; an operator must act first, since " + failure->remedy;
      // Otherwise only a client might see it.
      if (TimePoint time = next_warning_time_;
          Clock::now() >= time &&
          next_warning_time_.compare_exchange_strong(time, make_deadline(kWarningInterval))) {
        spdlog::warn("{}", error.message);
      }
    }
    co_return std::unexpected(std::move(error));
  }

  std::unique_ptr<HttpTransport> transport_;
  std::string bucket_url_;
  std::string prefix_;
  std::vector<std::string> encryption_headers_;
  std::shared_ptr<StoreClock> clock_;
  std::shared_ptr<UnansweredUploads> unanswered_uploads_;
  std::atomic<bool> has_reported_versioning_ = false;
  std::atomic<TimePoint> next_warning_time_;
};

Result<std::vector<std::string>> make_encryption_headers(const S3Options& options) {
  std::vector<std::string> headers;
  if (!options.encryption.empty())
    headers.push_back("x-amz-server-side-encryption: " + options.encryption);
  if (options.kms_key_id.empty()) return headers;
  if (!options.encryption.starts_with("aws:kms") ||
      !std::ranges::all_of(options.kms_key_id, absl::ascii_isgraph)) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "--store-kms-key={:?} must be the ID or ARN of a key, and needs "
                      "--store-encryption aws:kms or aws:kms:dsse",
                      options.kms_key_id);
  }
  headers.push_back("x-amz-server-side-encryption-aws-kms-key-id: " + options.kms_key_id);
  return headers;
}

}  // namespace

Result<std::unique_ptr<ObjectStore>> create_s3_store(const S3Options& options,
                                                     StoreCredentials credentials,
                                                     AdmissionController* admission) {
  ASSIGN_OR_RETURN(StoreLocation location, parse_store_url(options.store_url));
  ASSIGN_OR_RETURN(std::vector<std::string> encryption_headers, make_encryption_headers(options));
  ASSIGN_OR_RETURN(StoreRoute route, choose_store_route(options, credentials.region));
  spdlog::info("store_host={} proxy={}", route.host, route.proxy ? route.proxy->host : "none");

  std::unique_ptr<HttpTransport> transport = create_curl_transport(
      std::move(credentials), route.host, options.resolver, options.thread_count, route.proxy);
  if (admission != nullptr) {
    transport = create_hedging_transport(std::move(transport), *admission, options.hedging);
    transport = create_admitting_transport(std::move(transport), *admission);
  }
  transport = create_retrying_transport(std::move(transport));
  if (admission != nullptr) {
    // A commit can depend on the primary's reads.
    transport = create_breaking_transport(
        std::move(transport),
        fmt::format("{}/{}", route.bucket_url, encode_path(location.prefix + kCheckKey)),
        [admission] { return admission->has_primary_grant(Clock::now()); });
  }
  transport = create_upload_queue(std::move(transport), get_file_descriptor_limit());
  return std::make_unique<S3Store>(std::move(transport), std::move(route.bucket_url),
                                   std::move(location.prefix), std::move(encryption_headers),
                                   options);
}

}  // namespace fenceline
