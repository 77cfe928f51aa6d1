#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"
#include "common/task.h"
#include "object_store/credentials.h"
#include "object_store/object_store.h"
#include "object_store/proxy_selection.h"
#include "object_store/store_addresses.h"

namespace fenceline {

struct HttpRequest {
  std::string method;
  std::string url;
  std::vector<std::string> headers;
  SharedBytes body;
  RequestOptions options;
  /// False for a conditional write, whose caller must resolve an unknown outcome.
  bool is_idempotent = true;
  bool needs_new_connection = false;
  /// The bytes that a GET of a range asks for. Otherwise 0.
  std::uint64_t range_size = 0;
};

struct HttpResponse {
  long status = 0;
  SharedBytes body;
  std::string entity_tag;
  /// Empty unless the bucket has versioning.
  std::string version_id;
  /// Empty unless the store names it.
  std::string bucket_region;
  /// The Date header, or empty.
  std::string date;
  /// Another attempt of the request may still take effect.
  bool has_unanswered_attempt = false;
};

inline bool is_throttling_status(long status) { return status == 429 || status == 503; }

/// Sends signed requests to the store. Thread-safe.
class HttpTransport {
 public:
  virtual ~HttpTransport() = default;

  /// Returns any response, whatever its status. Errors: kTimeout, kUnavailable, kThrottled.
  virtual Task<Result<HttpResponse>> send_request(const HttpRequest& request) = 0;
};

/// Spreads requests over the addresses of `host`, which must be the host of their URLs, and avoids
/// those that fail. `thread_count` threads carry any number of requests. A `proxy` resolves
/// `host` by itself.
///
/// A request that makes no progress for 2 s is duplicated on a new connection to another address,
/// and again after each doubling of that time. The first response is returned. Only its deadline
/// ends a request that makes progress. A request whose credentials the store rejects is sent once
/// more if their source has new ones.
std::unique_ptr<HttpTransport> create_curl_transport(StoreCredentials credentials, std::string host,
                                                     HostResolver resolver,
                                                     std::size_t thread_count,
                                                     const std::optional<Proxy>& proxy = {});

/// Repeats idempotent requests after transient failures, until their deadline. A retry uses a new
/// connection, unless the store was throttling.
std::unique_ptr<HttpTransport> create_retrying_transport(std::unique_ptr<HttpTransport> inner);

}  // namespace fenceline
