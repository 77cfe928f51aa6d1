#include "cache/file_removal.h"

#include <absl/base/no_destructor.h>

#include <mutex>
#include <set>
#include <string>

namespace fenceline {
namespace {

struct FailedRemovals {
  std::mutex mutex;
  std::set<std::string> paths;
};

FailedRemovals& get_failed_removals() {
  static absl::NoDestructor<FailedRemovals> removals;
  return *removals;
}

/// A read-only file system also refuses to remove an absent file.
bool try_remove_file(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove(path, error);
  return !error || std::filesystem::symlink_status(path, error).type() ==
                       std::filesystem::file_type::not_found;
}

}  // namespace

void remove_cache_file(const std::filesystem::path& path) {
  if (try_remove_file(path)) return;
  auto& [mutex, paths] = get_failed_removals();
  const std::scoped_lock lock(mutex);
  paths.insert(path.string());
}

bool retry_cache_file_removals() {
  auto& [mutex, paths] = get_failed_removals();
  const std::scoped_lock lock(mutex);
  // If the path has been written again, its removal causes only a miss.
  while (!paths.empty() && try_remove_file(*paths.begin())) paths.erase(paths.begin());
  return paths.empty();
}

}  // namespace fenceline
