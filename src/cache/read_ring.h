#pragma once

#include <memory>
#include <optional>

#include "common/file.h"
#include "object_store/object_store.h"

/// File reads through io_uring. Each event loop has a ring, so the thread that starts a read also
/// receives its result.
namespace fenceline {

/// Containers often forbid io_uring.
bool can_create_ring();

/// Reads whole 4 KiB blocks into aligned memory, as O_DIRECT requires. Returns nothing if the read
/// fails or is short, or if the loop's ring is full or unavailable.
Task<std::optional<SharedBytes>> read_through_ring(std::shared_ptr<const File> file,
                                                   ByteRange range);

}  // namespace fenceline
