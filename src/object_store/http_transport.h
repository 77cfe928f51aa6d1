#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"
#include "common/task.h"
#include "object_store/credentials.h"
#include "object_store/object_store.h"

namespace fenceline {

struct HttpRequest {
  std::string method;
  std::string url;
  std::vector<std::string> headers;
  SharedBytes body;
  RequestOptions options;
  /// False for a conditional write, whose caller must resolve an unknown outcome.
  bool is_idempotent = true;
};

struct HttpResponse {
  long status = 0;
  SharedBytes body;
  std::string entity_tag;
};

/// Sends signed requests to the store. Thread-safe.
class HttpTransport {
 public:
  virtual ~HttpTransport() = default;

  /// Returns any response, whatever its status. Errors: kTimeout, kUnavailable, kThrottled.
  virtual Task<Result<HttpResponse>> send_request(const HttpRequest& request) = 0;
};

/// Makes one attempt for each request. `thread_count` threads carry any number of requests.
std::unique_ptr<HttpTransport> create_curl_transport(StoreCredentials credentials,
                                                     std::size_t thread_count);

/// Repeats idempotent requests after transient failures, until their deadline.
std::unique_ptr<HttpTransport> create_retrying_transport(std::unique_ptr<HttpTransport> inner);

}  // namespace fenceline
