#pragma once

#include "log/log_state.h"
#include "object_store/object_store.h"

namespace fenceline {

using RootVisitor = std::function<Task<Status>(std::vector<ObjectReference>)>;

/// Passes the roots of all that `state` keeps to `visit_roots`, in batches: the history's segments,
/// its unreleased versions apart from purged ones, and the tables. May omit those that `base`,
/// which can be null, has too. Returns the trees of that history that no version references.
Task<Result<std::vector<ObjectReference>>> visit_retained_roots(ObjectReader& reader,
                                                                const LogState& state,
                                                                const LogState* base,
                                                                RootVisitor visit_roots);

}  // namespace fenceline
