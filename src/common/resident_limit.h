#pragma once

#include <cstddef>

/// The allocator retains freed pages for a second, which saves page faults. Large statements free
/// several times the memory budget in that time, so above a resident size the allocator purges at
/// once, and uses no huge pages. Thread-safe. See
/// journal/bugs/bug-M60-resident-size-exceeds-bound.md.
namespace fenceline {

/// Set by src/allocator. Null under a sanitizer and in unit tests.
inline constinit void (*set_immediate_purging)(bool is_enabled) = nullptr;

/// Purging is immediate while the process has grown by more than `size` bytes since this call.
void limit_resident_growth(std::size_t size);

/// Returns the bytes by which the process has grown since `limit_resident_growth`.
std::size_t read_resident_growth();

/// While `is_kept`, purging is immediate whatever the budget's use.
void keep_immediate_purging(bool is_kept);

/// Call this after each reservation of `size` bytes while much of the budget is in use.
void check_resident_size(std::size_t size);
/// Call this after each release that leaves little of the budget in use.
void end_immediate_purging();

}  // namespace fenceline
