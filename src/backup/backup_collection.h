#pragma once

#include "log/log_state.h"
#include "object_store/s3_store.h"

/// Deletes from a backup what its source has collected.
///
/// Invariant: only objects that are garbage at the backup's own position are deleted. Garbage never
/// becomes live again, so a deletion that lands after a promotion is safe.
namespace fenceline {

/// Returns the entries of the batches of `queue` from `first_ordinal` to before `end_ordinal`.
/// Omits deferred batches, which repeat earlier entries.
std::vector<Garbage> list_queued_garbage(const GarbageQueue& queue, std::uint64_t first_ordinal,
                                         std::uint64_t end_ordinal);

Task<Status> delete_garbage(ObjectStore& target, std::vector<Garbage> garbage);

/// For a backup that has missed a part of the garbage queue. Lists `target`, whose position is
/// `state`, and deletes each object that `state` does not keep and no later batch will delete, even
/// if `source` has not yet succeeded in deleting it.
Task<Status> sweep_backup(ObjectReader& source, ObjectStore& target, const LogState& state);

}  // namespace fenceline
