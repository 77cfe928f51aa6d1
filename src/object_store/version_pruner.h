#pragma once

#include <memory>
#include <string>

#include "object_store/http_transport.h"

namespace fenceline {

/// MinIO keeps all versions of a key in one file, which each PUT rewrites. This transport therefore
/// deletes, in the background, the versions of `object_url` that it has written and then replaced
/// by a compare-and-swap. It keeps the latest 128, and one for each minute. It must outlive the
/// executors of those writes.
std::unique_ptr<HttpTransport> create_version_pruner(std::unique_ptr<HttpTransport> inner,
                                                     std::string object_url);

}  // namespace fenceline
