#pragma once

#include <functional>

#include "log/effects.h"
#include "log/log_format.h"

namespace fenceline {

using PointerCallback = std::function<void(const Result<proto::CheckpointPointer>&)>;

/// Gives a pointer to a snapshot of the log. If its `next_slot` is at most `index`, no truncation
/// had deleted the slot `index` before this call. The pointer is `checkpoint`, or the one in
/// `lease` if that is newer. If `checkpoint` is damaged and the driver can list, it names the
/// newest listed snapshot instead, and has no epoch.
void read_truncation_bound(Effects& effects, IncarnationId incarnation, SlotIndex index,
                           PointerCallback callback);
/// The same, but `checkpoint` alone suffices if the present `lease` is unreadable or slow, the
/// pointer is not behind the earlier `lease`, and its snapshot still exists.
void read_truncation_bound(Effects& effects, IncarnationId incarnation, SlotIndex index,
                           const proto::Lease& lease, PointerCallback callback);

}  // namespace fenceline
