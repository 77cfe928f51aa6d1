#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "common/file.h"
#include "common/identifiers.h"
#include "schema/column_vector.h"

namespace fenceline {

struct SpilledChunk {
  std::uint64_t offset = 0;
  /// Before compression.
  std::size_t size = 0;
  /// These two are of the stored Zstandard frame.
  Checksum checksum;
  std::size_t frame_size = 0;
};

/// Holds chunks of rows on disk. The file has no name, so the kernel frees it when it is closed,
/// also by a crash. Thread-safe; calls block.
class SpillFile {
 public:
  /// Errors: kDiskFull; kIoError.
  static Result<std::unique_ptr<SpillFile>> create(const std::filesystem::path& directory);

  /// Errors: kDiskFull; kIoError.
  Result<SpilledChunk> write_chunk(std::span<const ColumnVector> columns);
  /// Errors: kIoError, also for damaged bytes.
  Result<std::vector<ColumnVector>> read_chunk(const SpilledChunk& chunk) const;
  /// Like `read_chunk`, and frees the disk space.
  Result<std::vector<ColumnVector>> take_chunk(const SpilledChunk& chunk) const;
  /// Frees the disk space.
  void discard_chunk(const SpilledChunk& chunk) const;

 private:
  explicit SpillFile(const std::filesystem::path& path)
      : directory_(path.parent_path()), file_(path) {}

  std::unexpected<Error> make_write_error(int error_number) const;

  std::string directory_;
  File file_;
  std::atomic<std::uint64_t> size_ = 0;
};

}  // namespace fenceline
