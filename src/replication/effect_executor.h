#pragma once

#include "log/effects.h"

namespace fenceline {

/// Performs one effect of the protocol on the real store. `writer` is null on a replica, whose
/// protocol requests only reads and timers. `timeout` bounds a request for a small object.
/// The deletion of a tree stops once `has_lease`, which may be empty, returns false.
Task<EffectResult> perform_effect(Effect effect, ObjectReader& reader, ObjectWriter* writer,
                                  Duration timeout, std::function<bool()> has_lease = {});

}  // namespace fenceline
