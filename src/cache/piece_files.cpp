#include "cache/piece_files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>

#include "cache/read_ring.h"

namespace fenceline {
namespace {

constexpr long kDescriptorFraction = 16;
constexpr long kMaxOpenFileCount = 16384;
/// A file is opened again after this time, so that its deletion by an operator is noticed.
constexpr Duration kReopenInterval = std::chrono::seconds(1);
constexpr std::uint64_t kMinDirectCapacityRatio = 4;

}  // namespace

PieceReadMode select_read_mode(std::filesystem::path directory, std::uint64_t capacity,
                               std::uint64_t memory_size) {
  struct statfs file_system{};
  directory = "." / directory;
  while (statfs(directory.c_str(), &file_system) != 0 && directory.has_relative_path())
    directory = directory.parent_path();
  if (file_system.f_type == TMPFS_MAGIC) return PieceReadMode::kMemory;
  return capacity / kMinDirectCapacityRatio > memory_size && can_create_ring()
             ? PieceReadMode::kDirect
             : PieceReadMode::kBuffered;
}

PieceFiles::PieceFiles(PieceReadMode mode)
    : mode_(mode),
      slots_(std::clamp(sysconf(_SC_OPEN_MAX) / kDescriptorFraction, 1L, kMaxOpenFileCount)) {}

std::shared_ptr<const File> PieceFiles::open_file(
    const StoredPiece& piece, absl::FunctionRef<std::filesystem::path()> get_path) {
  const TimePoint now = Clock::now();
  Slot& slot = slots_[piece.generation % slots_.size()];
  const std::scoped_lock lock(slot.mutex);
  if (slot.file && slot.generation == piece.generation && now < slot.expiry_time) return slot.file;
  slot.generation = piece.generation;
  slot.expiry_time = now + kReopenInterval;
  slot.file = nullptr;
  File file = File::open_existing(get_path(), /*may_block=*/false);
  if (file.get_descriptor() < 0) return nullptr;
  if (mode_ == PieceReadMode::kDirect) fcntl(file.get_descriptor(), F_SETFL, O_DIRECT);
  return slot.file = std::make_shared<const File>(std::move(file));
}

void PieceFiles::close_file(const StoredPiece& piece) {
  // Freeing the file's space takes time, so it follows the release of the lock.
  std::shared_ptr<const File> file;
  Slot& slot = slots_[piece.generation % slots_.size()];
  const std::scoped_lock lock(slot.mutex);
  if (slot.generation == piece.generation) file.swap(slot.file);
}

}  // namespace fenceline
