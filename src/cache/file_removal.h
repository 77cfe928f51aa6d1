#pragma once

#include <filesystem>

/// The cache forgets a file that it cannot delete, but an erasure must not. Thread-safe, and shared
/// by all caches of the process. Calls block.
namespace fenceline {

/// Remembers `path` if it still exists afterwards.
void remove_cache_file(const std::filesystem::path& path);

/// Deletes the remembered files. Returns false if one remains.
[[nodiscard]] bool retry_cache_file_removals();

}  // namespace fenceline
