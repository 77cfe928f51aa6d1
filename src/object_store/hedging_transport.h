#pragma once

#include <memory>

#include "object_store/admission_control.h"

namespace fenceline {

struct HedgingOptions {
  /// The duplicate requests allowed for each read of a lookup, up to 1.
  ///
  /// 0.25 lowers the p99 of lookups by about 4 ms, and 1 by about 15 ms. It is 0 because the store
  /// charges for each duplicate. Raise it if latency is worth more than requests; see
  /// journal/admission.md.
  double share = 0;
  /// How long a read is pending before it is duplicated. For the same share, 0 gives the lowest p99
  /// of lookups that are mostly cached, and about the store's p80 gives the lowest p99.9.
  Duration delay{};
};

/// Sends some reads of lookups twice, on quota that `controller` has to spare, and returns the
/// first successful response. The other attempt runs to its end, which keeps its connection: stop
/// the callers' event loops before destroying the transport.
std::unique_ptr<HttpTransport> create_hedging_transport(std::unique_ptr<HttpTransport> inner,
                                                        AdmissionController& controller,
                                                        const HedgingOptions& options);

}  // namespace fenceline
