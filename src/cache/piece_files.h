#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <vector>

#include "cache/piece_id.h"
#include "common/clock.h"
#include "common/file.h"
#include "common/resource_limits.h"

namespace fenceline {

/// How lookups read packed pieces. See journal/packed-pages.md.
enum class PieceReadMode : std::uint8_t {
  /// The file system is in memory, so no read waits.
  kMemory,
  /// From the page cache, and after a miss through io_uring or on another thread.
  kBuffered,
  /// Through io_uring with O_DIRECT, or without it if the file system refuses it.
  kDirect,
};

/// Returns kDirect only if `capacity` is so far above `memory_size` that the page cache
/// would rarely hit. `directory` need not exist.
PieceReadMode select_read_mode(std::filesystem::path directory, std::uint64_t capacity,
                               std::uint64_t memory_size = read_memory_capacity());

/// Keeps the files of recently read pieces open, with a sixteenth of the process's descriptors at
/// most. Thread-safe; does not block.
class PieceFiles {
 public:
  explicit PieceFiles(PieceReadMode mode);

  PieceReadMode get_mode() const { return mode_; }
  /// Returns null if the file is missing, or if opening it would block.
  std::shared_ptr<const File> open_file(const StoredPiece& piece,
                                        absl::FunctionRef<std::filesystem::path()> get_path);
  /// Call it after deleting the file, whose space is otherwise not freed.
  void close_file(const StoredPiece& piece);

 private:
  struct Slot {
    std::mutex mutex;
    std::uint64_t generation = 0;
    TimePoint expiry_time;
    std::shared_ptr<const File> file;
  };

  const PieceReadMode mode_;
  /// Indexed by the generation of a piece, modulo their number.
  std::vector<Slot> slots_;
};

}  // namespace fenceline
