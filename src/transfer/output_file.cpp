#include "transfer/output_file.h"

#include <absl/cleanup/cleanup.h>
#include <arrow/io/buffered.h>
#include <arrow/io/file.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstdio>
#include <random>

#include "common/file.h"
#include "transfer/arrow_status.h"
#include "transfer/system_error.h"
#include "transfer/termination_guard.h"

namespace fenceline::transfer {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kBufferSize = 1 << 20;

std::unexpected<Error> make_exists_error(const fs::path& path) {
  return make_error(ErrorCode::kIoError, "{}: the file exists; pass --overwrite to replace it",
                    path.string());
}

/// Follows symbolic links, also to a file that does not exist.
Result<fs::path> resolve_target(fs::path path) {
  // `exists` throws for a cycle of links.
  if (fs::exists(path) && !fs::is_regular_file(path))
    return make_error(ErrorCode::kIoError, "{}: is not a regular file", path.string());
  while (fs::is_symlink(path)) path = path.parent_path() / fs::read_symlink(path);
  return path;
}

/// Gives `descriptor` the owner, the group, the ACL and the mode of `path`, if that exists.
Status copy_permissions(const fs::path& path, int descriptor) {
  constexpr const char* kAclAttribute = "system.posix_acl_access";
  struct stat original{};
  if (stat(path.c_str(), &original) != 0)
    return errno == ENOENT ? Status() : make_system_error(path);
  if (fchown(descriptor, original.st_uid, original.st_gid) != 0 &&
      fchown(descriptor, static_cast<uid_t>(-1), original.st_gid) != 0) {
    // The permissions of the original group must not pass to another group.
    original.st_mode &= ~S_IRWXG;
  }
  std::vector<char> acl(XATTR_SIZE_MAX);
  const ssize_t acl_size = getxattr(path.c_str(), kAclAttribute, acl.data(), acl.size());
  if (acl_size < 0) {
    // The new file may have inherited the directory's default ACL.
    fremovexattr(descriptor, kAclAttribute);
  } else if (fsetxattr(descriptor, kAclAttribute, acl.data(), acl_size, 0) != 0) {
    return make_system_error(path);
  }
  const mode_t mode = original.st_mode & ACCESSPERMS;
  // A file system without fchmod gives all files the same mode.
  struct stat current{};
  if (fstat(descriptor, &current) == 0 && (current.st_mode & ACCESSPERMS) == mode) return {};
  return fchmod(descriptor, mode) == 0 ? Status() : make_system_error(path);
}

Status rename_durably(const fs::path& source, const fs::path& target, bool may_overwrite) {
  int result = renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(),
                         may_overwrite ? 0 : RENAME_NOREPLACE);
  // NFS lacks RENAME_NOREPLACE.
  if (result != 0 && errno == EINVAL) result = link(source.c_str(), target.c_str());
  if (result != 0) return errno == EEXIST ? make_exists_error(target) : make_system_error(target);
  const fs::path directory = fs::absolute(target).parent_path();
  // A directory without read permission cannot be synchronized. EINVAL means that the file system
  // does not support it.
  if (access(directory.c_str(), R_OK) != 0 || File::open_existing(directory).synchronize() ||
      errno == EINVAL)
    return {};
  return make_system_error(directory);
}

}  // namespace

Status write_file_atomically(const fs::path& path, bool may_overwrite,
                             const ContentWriter& write_content) {
  if (!may_overwrite && fs::exists(fs::symlink_status(path))) return make_exists_error(path);
  ASSIGN_OR_RETURN(const fs::path target, resolve_target(path));
  // The precision keeps the name below NAME_MAX.
  const std::string temporary_path =
      target.parent_path() /
      fmt::format(".{:.50}.{:08x}.partial", target.filename().string(), std::random_device()());
  const TerminationGuard guard({.temporary_path = temporary_path});
  const int descriptor = open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                              fs::exists(target) ? S_IRUSR | S_IWUSR : DEFFILEMODE);
  if (descriptor < 0) return make_system_error(target);
  const absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
  ASSIGN_OR_RETURN(const auto file, from_arrow(arrow::io::FileOutputStream::Open(descriptor)));
  ASSIGN_OR_RETURN(const OutputStream output,
                   from_arrow(arrow::io::BufferedOutputStream::Create(
                       kBufferSize, arrow::default_memory_pool(), file)));
  RETURN_IF_ERROR(write_content(output, temporary_path));
  RETURN_IF_ERROR(from_arrow(output->Flush()));
  if (may_overwrite) RETURN_IF_ERROR(copy_permissions(target, descriptor));
  if (fsync(descriptor) != 0) return make_system_error(target);
  return rename_durably(temporary_path, target, may_overwrite);
}

}  // namespace fenceline::transfer
