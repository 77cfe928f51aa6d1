#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace fenceline {

/// A file for positioned reads and writes, created if absent. If it cannot be opened, every
/// operation fails. Thread-safe; calls block.
class File {
 public:
  explicit File(const std::filesystem::path& path);
  /// Opens a file for reading, without creating it. Unless `may_block`, fails if the kernel would
  /// have to read a directory from the disk.
  static File open_existing(const std::filesystem::path& path, bool may_block = true);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  File(File&& other) noexcept;
  ~File();

  /// Negative if the file could not be opened.
  int get_descriptor() const { return descriptor_; }

  /// Returns exactly `size` bytes, or nothing. Unless `may_block`, reads only from the page cache.
  std::optional<std::string> read(std::uint64_t offset, std::size_t size,
                                  bool may_block = true) const;
  [[nodiscard]] bool write(std::uint64_t offset, std::string_view header,
                           std::string_view payload) const;
  [[nodiscard]] bool synchronize() const;
  std::uint64_t get_size() const;

  /// Frees the disk space of a range, which then reads as zeros.
  void release_range(std::uint64_t offset, std::uint64_t size) const;

 private:
  explicit File(int descriptor) : descriptor_(descriptor) {}

  int descriptor_;
};

}  // namespace fenceline
