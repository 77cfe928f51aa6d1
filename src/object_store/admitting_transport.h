#pragma once

#include <memory>

#include "object_store/admission_control.h"
#include "object_store/http_transport.h"

namespace fenceline {

/// Passes each attempt through `controller`, which must outlive the transport. The time that a
/// request waits for quota does not count against its deadline.
std::unique_ptr<HttpTransport> create_admitting_transport(std::unique_ptr<HttpTransport> inner,
                                                          AdmissionController& controller);

}  // namespace fenceline
