#pragma once

#include <cstddef>
#include <filesystem>

namespace fenceline {

/// Raises the soft limit to the hard limit, since each connection needs a file descriptor.
void raise_file_descriptor_limit();
/// Returns the soft limit.
std::size_t get_file_descriptor_limit();

/// Returns the machine's memory, or the lowest limit of this process's control groups (version 1 or
/// 2) if that is less. `root` contains proc/ and sys/.
std::size_t read_memory_capacity(const std::filesystem::path& root = "/");

/// Returns the number of cores that this process may run on, or the lowest CPU quota of its control
/// groups, rounded up, if that is less.
std::size_t read_core_count(const std::filesystem::path& root = "/");

}  // namespace fenceline
