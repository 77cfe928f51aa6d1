/// Shifts the clocks of a process through LD_PRELOAD. WALL_CLOCK_OFFSET, BOOT_CLOCK_OFFSET and
/// MONOTONIC_CLOCK_OFFSET each name a symbolic link whose target is an offset in seconds, so
/// reading allocates no memory.

#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <cstdlib>
#include <ctime>

namespace {

std::time_t read_offset(const char* variable) {
  const char* path = std::getenv(variable);
  std::array<char, 32> text{};
  std::time_t offset = 0;
  if (path != nullptr && readlink(path, text.data(), text.size()) > 0)
    std::from_chars(text.begin(), text.end(), offset);
  return offset;
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* result) noexcept {
  const auto status = static_cast<int>(syscall(SYS_clock_gettime, clock, result));
  if (clock == CLOCK_REALTIME) result->tv_sec += read_offset("WALL_CLOCK_OFFSET");
  if (clock == CLOCK_MONOTONIC) result->tv_sec += read_offset("MONOTONIC_CLOCK_OFFSET");
  if (clock == CLOCK_BOOTTIME) result->tv_sec += read_offset("BOOT_CLOCK_OFFSET");
  return status;
}

extern "C" std::time_t time(std::time_t* result) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != nullptr) *result = now.tv_sec;
  return now.tv_sec;
}
