#pragma once

#include <memory>

#include "object_store/http_transport.h"

namespace fenceline {

/// Limits the concurrent uploads of all transactions, so that they leave connections and request
/// rate to the log and the lease. The timeout of a queued upload counts from the last upload that
/// succeeded during its wait: a backlog fails no upload, and an outage fails all within one
/// timeout. An upload that has run for `slow_upload_duration` counts only toward a higher limit,
/// because it occupies a connection but little of the request rate. Uploads use at most half of
/// `file_descriptor_limit`, although a hedged upload has two connections.
std::unique_ptr<HttpTransport> create_upload_queue(
    std::unique_ptr<HttpTransport> inner, std::size_t file_descriptor_limit,
    Duration slow_upload_duration = std::chrono::milliseconds(500));

}  // namespace fenceline
