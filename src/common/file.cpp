#include "common/file.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <utility>

namespace fenceline {

File::File(const std::filesystem::path& path)
    : descriptor_(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {}

File File::open_existing(const std::filesystem::path& path, bool may_block) {
  constexpr int kFlags = O_RDONLY | O_CLOEXEC;
  if (may_block) return File(open(path.c_str(), kFlags));
  // RESOLVE_CACHED of Linux 5.12, which the headers of the toolchain lack. Older kernels refuse it.
  constexpr std::uint64_t kResolveCached = 0x20;
  const open_how request{.flags = kFlags, .resolve = kResolveCached};
  return File(
      static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &request, sizeof(request))));
}

File::File(File&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}

File::~File() {
  if (descriptor_ >= 0) close(descriptor_);
}

std::optional<std::string> File::read(std::uint64_t offset, std::size_t size,
                                      bool may_block) const {
  std::string bytes;
  bytes.resize_and_overwrite(size, [&](char* data, std::size_t) {
    const iovec buffer{data, size};
    return std::max<ssize_t>(
        preadv2(descriptor_, &buffer, 1, static_cast<off_t>(offset), may_block ? 0 : RWF_NOWAIT),
        0);
  });
  if (bytes.size() != size) return std::nullopt;
  return bytes;
}

bool File::write(std::uint64_t offset, std::string_view header, std::string_view payload) const {
  const std::array parts = {iovec{const_cast<char*>(header.data()), header.size()},
                            iovec{const_cast<char*>(payload.data()), payload.size()}};
  return std::cmp_equal(
      pwritev(descriptor_, parts.data(), parts.size(), static_cast<off_t>(offset)),
      header.size() + payload.size());
}

bool File::synchronize() const { return fdatasync(descriptor_) == 0; }

std::uint64_t File::get_size() const {
  struct stat status{};
  fstat(descriptor_, &status);
  return static_cast<std::uint64_t>(status.st_size);
}

void File::release_range(std::uint64_t offset, std::uint64_t size) const {
  fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
            static_cast<off_t>(size));
}

}  // namespace fenceline
