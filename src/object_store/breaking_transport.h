#pragma once

#include <functional>
#include <memory>

#include "object_store/http_transport.h"

namespace fenceline {

/// Applies a `CircuitBreaker` to the reads of statements: while it is open, they fail with
/// kUnavailable, also those in progress. The log, the lease, uploads and background work always
/// wait, and so does every request while `is_exempt` returns true. A check is a GET of `check_url`,
/// which need not exist.
///
/// Checks and abandoned reads run to their end: stop the callers' event loops before destroying the
/// transport.
std::unique_ptr<HttpTransport> create_breaking_transport(std::unique_ptr<HttpTransport> inner,
                                                         std::string check_url,
                                                         std::function<bool()> is_exempt);

}  // namespace fenceline
