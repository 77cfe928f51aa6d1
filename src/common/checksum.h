#pragma once

#include <string_view>

#include "common/identifiers.h"

namespace fenceline {

/// Stable across processes and releases.
Checksum compute_checksum(std::string_view bytes);

}  // namespace fenceline
