#pragma once

#include <memory>

#include "object_store/admission_control.h"
#include "object_store/http_transport.h"

namespace fenceline {

/// Passes each attempt through `controller`, which must outlive the transport. The time that a
/// request waits for quota does not count against its deadline.
std::unique_ptr<HttpTransport> create_admitting_transport(std::unique_ptr<HttpTransport> inner,
                                                          AdmissionController& controller);

/// Returns `options.deadline`, extended by the time that a background request or an upload may
/// wait for quota. It is the deadline of a caller that waits for a shared request.
Deadline extend_for_quota(const RequestOptions& options);

}  // namespace fenceline
