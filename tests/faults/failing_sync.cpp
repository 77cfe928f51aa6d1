/// Makes `fdatasync` fail with EIO through LD_PRELOAD, for the file or directory that
/// FAILING_SYNC_PATH names at the time of the call.

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

// The parameter name of the C library's declaration is reserved.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) {
  const char* path = std::getenv("FAILING_SYNC_PATH");
  struct stat path_status{};
  struct stat descriptor_status{};
  if (path != nullptr && stat(path, &path_status) == 0 &&
      fstat(descriptor, &descriptor_status) == 0 &&
      path_status.st_dev == descriptor_status.st_dev &&
      path_status.st_ino == descriptor_status.st_ino) {
    errno = EIO;
    return -1;
  }
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}
