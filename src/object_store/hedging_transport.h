#pragma once

#include <memory>

#include "object_store/admission_control.h"
#include "object_store/http_transport.h"

namespace fenceline {

struct HedgingOptions {
  /// The duplicate requests allowed for each read of a lookup, up to 2. A second duplicate uses
  /// only quota that would otherwise expire. See journal/hedging.md.
  double share = 2;
  /// How long a read is pending before it is duplicated. For the same share, 0 gives the lowest p99
  /// of lookups that are mostly cached, and about the store's p80 gives the lowest p99.9.
  Duration delay{};
  /// Whether `HedgingPolicy` lowers `share`. It applies only without a `delay`.
  bool is_adaptive = true;
};

/// Sends some reads of lookups two or three times, on quota that `controller` has to spare, and
/// returns the first successful response. The other attempts run to their end, which keeps their
/// connections: stop the callers' event loops before destroying the transport.
std::unique_ptr<HttpTransport> create_hedging_transport(std::unique_ptr<HttpTransport> inner,
                                                        AdmissionController& controller,
                                                        const HedgingOptions& options);

}  // namespace fenceline
