#include "common/resource_limits.h"

#include <absl/strings/str_split.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <string>
#include <vector>

namespace fenceline {
namespace {

/// Returns the directories of this process's control groups that may have `controller`, and those
/// of their ancestors.
std::vector<std::filesystem::path> list_control_groups(const std::filesystem::path& root,
                                                       std::string_view controller) {
  std::vector<std::filesystem::path> directories;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    // The fields are the hierarchy's ID, its controllers (none in version 2) and the group.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const std::vector<std::string_view> controllers = absl::StrSplit(fields[1], ',');
    if (!fields[1].empty() && !std::ranges::contains(controllers, controller)) continue;
    // In a container, the hierarchy's root can be the process's own group.
    for (std::filesystem::path group = fields[2];; group = group.parent_path()) {
      directories.push_back(root / "sys/fs/cgroup" / fields[1] / group.relative_path());
      if (!group.has_relative_path()) break;
    }
  }
  return directories;
}

}  // namespace

void raise_file_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

std::size_t get_file_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

std::size_t read_memory_capacity(const std::filesystem::path& root) {
  auto capacity = static_cast<std::size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  for (const std::filesystem::path& directory : list_control_groups(root, "memory")) {
    // The kernel throttles a process above memory.high.
    for (const char* file_name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      if (std::size_t limit = 0; std::ifstream(directory / file_name) >> limit)
        capacity = std::min(capacity, limit);
    }
  }
  return capacity;
}

std::size_t read_core_count(const std::filesystem::path& root) {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) return 1;
  double core_count = CPU_COUNT(&cores);
  for (const std::filesystem::path& directory : list_control_groups(root, "cpu")) {
    // Without a limit, the quota is "max" in version 2 and -1 in version 1.
    double quota = 0;
    double period = 0;
    std::ifstream(directory / "cpu.max") >> quota >> period;
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
    if (quota > 0 && period > 0) core_count = std::min(core_count, std::ceil(quota / period));
  }
  return static_cast<std::size_t>(core_count);
}

}  // namespace fenceline
