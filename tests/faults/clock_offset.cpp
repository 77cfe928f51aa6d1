/// Shifts the wall clock of a process through LD_PRELOAD. The offset in seconds is the target of
/// the symbolic link that CLOCK_OFFSET_LINK names, so reading it allocates no memory.

#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <cstdlib>
#include <ctime>

namespace {

std::time_t read_offset() {
  const char* path = std::getenv("CLOCK_OFFSET_LINK");
  std::array<char, 32> text{};
  std::time_t offset = 0;
  if (path != nullptr && readlink(path, text.data(), text.size()) > 0)
    std::from_chars(text.begin(), text.end(), offset);
  return offset;
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* result) noexcept {
  const auto status = static_cast<int>(syscall(SYS_clock_gettime, clock, result));
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) result->tv_sec += read_offset();
  return status;
}

extern "C" std::time_t time(std::time_t* result) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != nullptr) *result = now.tv_sec;
  return now.tv_sec;
}
