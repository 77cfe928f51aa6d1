#pragma once

#include "object_store/admission_control.h"
#include "object_store/object_store.h"

/// Start-up checks of what the protocol assumes about the store. A store that violates an
/// assumption gives kObjectNotInPrerequisiteState; any other error may be transient.
namespace fenceline {

/// The key prefix of the objects that the checks create and delete.
inline constexpr std::string_view kProbePrefix = "probes/";

/// Records that the store violated a precondition. Only an operator deletes it.
inline constexpr std::string_view kStoreRefusalKey = "store-refusal";

/// Whether a check generated `key`. A nested database or a user can own other keys under the
/// prefix.
bool is_probe_key(std::string_view key);

/// Checks that a missing key gives 404.
Task<Status> check_missing_key(ObjectReader& reader);

/// Checks with a few races that `If-None-Match` and `If-Match` each admit exactly one writer.
Task<Status> check_conditional_writes(ObjectReader& reader, ObjectWriter& writer);

enum class QualificationScope : std::uint8_t {
  /// The races of `check_conditional_writes`.
  kInitialRounds,
  /// Also as many as the store's latency requires to detect, with a probability above 99.9%, a
  /// precondition that is evaluated 1 ms before its write.
  kAllRounds,
};

/// A candidate's check. Records a violation in `kStoreRefusalKey`, and fails while that exists.
/// Each round waits for the quota of `admission`, unless that is null. Of the candidates that have
/// no grant, one runs its rounds at a time.
Task<Status> qualify_store(ObjectReader& reader, ObjectWriter& writer,
                           AdmissionController* admission = nullptr,
                           QualificationScope scope = QualificationScope::kAllRounds);

/// Deletes the objects that interrupted checks have left, on any candidate.
/// Does not affect a check that is running. Retries until a listing shows none.
Task<> delete_abandoned_probes(ObjectWriter& writer);

}  // namespace fenceline
