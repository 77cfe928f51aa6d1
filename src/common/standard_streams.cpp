#include "common/standard_streams.h"

#include <fcntl.h>
#include <unistd.h>

#include "common/assertion.h"

namespace fenceline {

void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    const int lowest_free_descriptor = open("/dev/null", O_WRONLY);
    FENCELINE_ASSERT(lowest_free_descriptor == descriptor);
  }
}

}  // namespace fenceline
