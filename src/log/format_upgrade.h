#pragma once

#include "object_store/object_store.h"

/// The start of a server on a database whose `identity` has an earlier format.
///
/// Invariant: a database is upgraded by the first write of `lease` in the current format, which
/// precedes each commit in that format. A server of release 2 exits when it reads such a lease.
///
/// Race: that write is an ordinary acquisition, so an old primary that was only paused is fenced
/// like any other. `identity` changes last, so a refused start leaves the old release usable.
namespace fenceline {

/// Polls `lease` until it has the current format, and retries each failed read.
/// Errors: kUnsupportedFormatVersion if a server of an earlier release writes it meanwhile.
Task<Status> wait_for_upgraded_lease(ObjectReader& reader);

/// Like `wait_for_upgraded_lease`, and also returns if `lease` is absent, released or expired.
Task<Status> wait_for_upgraded_or_idle_lease(ObjectReader& reader);

/// Calls `wait_for_upgraded_lease`, and then rewrites `identity` in the current format, after which
/// no program of an earlier release starts. It can be repeated after any error.
Task<Status> upgrade_identity(ObjectReader& reader, ObjectWriter& writer);

}  // namespace fenceline
