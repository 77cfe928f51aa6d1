#pragma once

#include <cstdint>
#include <optional>

#include "common/async_semaphore.h"

namespace fenceline {

/// Waits until a partition can buffer `entry_count` entries for each of `index_count` indexes. The
/// buffers of all statements take about half the size of the memory budget, outside of it.
/// Returns no permit for small buffers. Errors: kQueryCanceled.
Task<Result<std::optional<AsyncSemaphore::Permit>>> acquire_index_build_permit(
    std::size_t index_count, std::uint64_t entry_count, const Interruption& interruption);

/// Returns how many indexes of `entry_count` entries each fit that limit together, and at least 1.
std::size_t get_max_built_index_count(std::uint64_t entry_count);

}  // namespace fenceline
