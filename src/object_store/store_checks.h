#pragma once

#include "object_store/object_store.h"

/// Start-up checks of what the protocol assumes about the store. A store that violates an
/// assumption gives kObjectNotInPrerequisiteState; any other error may be transient.
namespace fenceline {

/// The key prefix of the objects that `check_conditional_writes` creates and deletes.
inline constexpr std::string_view kProbePrefix = "probes/";

/// Checks that a missing key gives 404.
Task<Status> check_missing_key(ObjectReader& reader);

/// Checks with racing writes that `If-None-Match` and `If-Match` each admit exactly one writer.
Task<Status> check_conditional_writes(ObjectReader& reader, ObjectWriter& writer);

/// Deletes the objects that interrupted runs of `check_conditional_writes` have left, on any
/// candidate. Does not affect a check that is running. Retries until a listing shows none.
Task<> delete_abandoned_probes(ObjectWriter& writer);

}  // namespace fenceline
