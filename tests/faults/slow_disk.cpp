/// Slows the cache reads of a process through LD_PRELOAD, while the file that SLOW_DISK_SWITCH
/// names exists. No read then finds its data in the page cache.

#include <dlfcn.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

namespace {

bool is_slow() {
  const char* path = std::getenv("SLOW_DISK_SWITCH");
  return path != nullptr && access(path, F_OK) == 0;
}

}  // namespace

/// A read in the kernel cannot be delayed from here. After this error the server uses `preadv2`.
extern "C" int io_uring_submit(void* ring) {
  if (is_slow()) return -EAGAIN;
  return reinterpret_cast<int (*)(void*)>(dlsym(RTLD_NEXT, "io_uring_submit"))(ring);
}

// The parameter names of the C library's declaration are reserved.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t preadv2(int descriptor, const iovec* buffers, int count, off_t offset,
                           int flags) {
  constexpr useconds_t kDelayMicroseconds = 250'000;
  if (is_slow()) {
    if ((flags & RWF_NOWAIT) != 0) {
      errno = EAGAIN;
      return -1;
    }
    usleep(kDelayMicroseconds);
  }
  return syscall(SYS_preadv2, descriptor, buffers, count, offset, 0, flags);
}
