#pragma once

#include <cstdint>

namespace fenceline::proxy {

/// The listener that has accepted a client.
enum class Port : std::uint8_t { kRead, kWrite };

}  // namespace fenceline::proxy
