#pragma once

#include <functional>
#include <vector>

#include "history/history_reader.h"
#include "log/log_state.h"

namespace fenceline {

struct Orphans {
  std::vector<Garbage> objects;
  /// False if there are more than the garbage queue can take at once.
  bool is_complete = true;
  /// Of the state that references none of `objects`. A takeover can replace the last slot of that
  /// state, so only a record of this epoch may make garbage of them.
  Epoch epoch;
};

/// Returns the present state of the log.
using LogStateSource = std::function<Task<LogState>()>;

/// Lists the bucket, and returns the objects of decided transactions that no table, no unreleased
/// history and no queued garbage references. Reads all metadata, while the log may advance.
///
/// Invariant: a commit links only its own uploads, and objects of the versions that are readable
/// before it. So an object that one state neither references nor awaits is never live again.
///
/// Race: an object is collected before the search has read it, but a later version references its
/// children. The marking therefore continues with a newer state, until it has all of one state.
///
/// Errors: kNotFound or kCorruptData if a damaged object hides references of a readable version;
/// kQueryCanceled once `is_canceled`; those of the store.
Task<Result<Orphans>> find_orphaned_objects(ObjectLoader load_object, ObjectWriter& lister,
                                            LogStateSource fetch_state,
                                            std::function<bool()> is_canceled);

}  // namespace fenceline
