/// Replaces the monotonic clock of a process through LD_PRELOAD. DRIVEN_CLOCK names a file that
/// holds the time in nanoseconds, as one native 64-bit integer.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

const volatile std::int64_t* map_time() {
  const char* path = std::getenv("DRIVEN_CLOCK");
  if (path == nullptr) std::abort();
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  const void* address = mmap(nullptr, sizeof(std::int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) std::abort();
  close(descriptor);
  return static_cast<const std::int64_t*>(address);
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* result) noexcept {
  if (clock != CLOCK_MONOTONIC) return static_cast<int>(syscall(SYS_clock_gettime, clock, result));
  constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;
  static const volatile std::int64_t* const shared_time_ns = map_time();
  const std::int64_t time_ns = *shared_time_ns;
  *result = {time_ns / kNanosecondsPerSecond, time_ns % kNanosecondsPerSecond};
  return 0;
}
