#pragma once

#include "common/object_reference.h"

namespace fenceline {

/// Extents with the same placement have the same owner. Readers that disagree on the placement of
/// an extent only make the pool cache it twice.
using Placement = Identifier<struct PlacementTag>;

/// Spreads extents evenly.
inline Placement get_default_placement(const Extent& extent) {
  return Placement{extent.checksum.value};
}

}  // namespace fenceline
