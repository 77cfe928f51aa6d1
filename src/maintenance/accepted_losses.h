#pragma once

#include "maintenance/recovery_points.h"

namespace fenceline {

/// Records the losses of `point` in its history, so that the continued database can tell them from
/// new damage. Call it before the lost tables leave its state.
Task<Status> record_accepted_losses(ObjectReader& reader, RecoveryPoint& point);

}  // namespace fenceline
