#pragma once

#include "log/log_state.h"
#include "object_store/object_store.h"

namespace fenceline {

struct AuditedLog {
  /// As far as the log can be read.
  LogState state;
  /// Why the log is longer than `state`, or may be. See `add_audit`.
  std::optional<std::string> problem;
};

/// Reads a database's checkpoint and its log to the end, outside a server. Uses `lister` only to
/// list. Errors: kObjectNotInPrerequisiteState if the log cannot be read from its beginning.
Task<Result<AuditedLog>> audit_stored_log(ObjectReader& reader, ObjectWriter* lister,
                                          IncarnationId incarnation);

/// Returns the end of the log of the incarnation that `identity` names.
/// Errors: kObjectNotInPrerequisiteState if the log is incomplete.
Task<Result<LogState>> read_stored_log(ObjectReader& reader);

}  // namespace fenceline
