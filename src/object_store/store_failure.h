#pragma once

#include <optional>
#include <string>

#include "common/result.h"

namespace fenceline {

struct HttpRequest;
struct HttpResponse;

/// What an unsuccessful response of the store means.
struct StoreFailure {
  ErrorCode code = ErrorCode::kUnavailable;
  /// Whether the same request can succeed after a short delay.
  bool is_transient = false;
  /// Whether it can succeed with newer credentials from the same source.
  bool rejects_credentials = false;
  /// The status, and the code and message of the store's error document.
  std::string description;
  /// What the operator must change. Empty unless the response shows a cause that no retry removes.
  std::string remedy;
};

/// Returns nothing if `response` reports the success of `request`.
std::optional<StoreFailure> find_failure(const HttpRequest& request, const HttpResponse& response);

/// Whether a policy of the store denied the request that failed with `error`. Other errors with
/// kAccessDenied, such as an expired token or a redirect, say nothing about the permissions.
bool is_policy_denial(const Error& error);

}  // namespace fenceline
