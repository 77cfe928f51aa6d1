#include "common/resource_limits.h"

#include <absl/strings/str_split.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace fenceline {

void raise_file_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

std::size_t read_memory_capacity(const std::filesystem::path& root) {
  auto capacity = static_cast<std::size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    // The fields are the hierarchy's ID, its controllers (none in version 2) and the group.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3 || (!fields[1].empty() && fields[1] != "memory")) continue;
    const char* file_name = fields[1].empty() ? "memory.max" : "memory.limit_in_bytes";
    // In a container, the hierarchy's root can be the process's own group.
    for (std::filesystem::path group = fields[2];; group = group.parent_path()) {
      std::ifstream file(root / "sys/fs/cgroup" / fields[1] / group.relative_path() / file_name);
      if (std::size_t limit = 0; file >> limit) capacity = std::min(capacity, limit);
      if (!group.has_relative_path()) break;
    }
  }
  return capacity;
}

}  // namespace fenceline
