#pragma once

#include "store_emulator/fault_injector.h"
#include "store_emulator/segment_store.h"

/// The S3 operations on a SegmentStore, whose keys are `<bucket>/<key>`.
namespace fenceline::emulator {

/// Exists without CreateBucket.
inline constexpr std::string_view kDefaultBucket = "fenceline";

HttpResponse make_error_response(const S3Error& error);

bool has_bucket(const SegmentStore& store, std::string_view bucket);
Task<HttpResponse> create_bucket(SegmentStore& store, const S3Request& request);

/// GetObject and HeadObject.
HttpResponse get_object(const SegmentStore& store, const S3Request& request,
                        const HttpRequest& message);
HttpResponse list_objects(const SegmentStore& store, const S3Request& request,
                          const RequestTarget& target, Duration listing_delay);

/// Moves from the body of `message`.
Task<HttpResponse> put_object(SegmentStore& store, const S3Request& request, HttpRequest& message,
                              const InjectedFaults& faults);

/// DeleteObject and DeleteObjects. The latter reports an error for each key that `should_fail`.
Task<HttpResponse> delete_objects(SegmentStore& store, const S3Request& request,
                                  std::function<bool(const std::string&)> should_fail);

}  // namespace fenceline::emulator
