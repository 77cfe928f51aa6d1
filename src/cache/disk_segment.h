#pragma once

#include <vector>

#include "common/bytes.h"
#include "common/file.h"

namespace fenceline {

/// Two append-only files. `N.segment` holds each entry's key and bytes, at aligned offsets.
/// `N.keys` lists each entry's key and size, so that start-up need not read the entries. Either may
/// be corrupt or truncated. Calls block; only `read_entry` may be concurrent with others.
class DiskSegment {
 public:
  struct Entry {
    std::uint64_t key = 0;
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
  };

  /// Returns the numbers of the segments in `directory`, in ascending order.
  static std::vector<std::uint64_t> list_numbers(const std::filesystem::path& directory);

  /// Creates the files if they are absent.
  DiskSegment(const std::filesystem::path& directory, std::uint64_t number);

  /// False if either file could not be opened. The segment then has and takes no entries.
  bool is_open() const { return open_error_ == 0; }
  /// Whether deleting other files can remove the cause of a failed `append_entry`.
  bool may_lack_space() const;

  /// Returns the complete entries, and truncates the files after them. Call it before appending to
  /// existing files.
  std::vector<Entry> recover_entries();
  /// An upper bound on the size of `recover_entries`.
  std::uint64_t count_listed_entries() const;

  /// Returns nothing unless the entry at `entry.offset` has `entry.key`.
  std::optional<SharedBytes> read_entry(const Entry& entry, bool may_block = true) const;

  /// Whether an entry of `size` bytes keeps the segment within `capacity`.
  bool can_append(std::size_t size, std::uint64_t capacity) const;
  /// Returns the entry's offset.
  std::optional<std::uint32_t> append_entry(std::uint64_t key, std::string_view bytes);
  /// Reads remain possible.
  void remove_files() const;

  /// Of both files.
  std::uint64_t get_size() const;
  std::uint64_t get_entry_count() const { return entry_count_; }

 private:
  /// Sets `open_error_` on failure.
  File open_file(const std::filesystem::path& path);

  /// The error number of the first file that could not be opened.
  int open_error_ = 0;
  std::filesystem::path data_path_;
  std::filesystem::path key_path_;
  File data_file_;
  File key_file_;
  std::uint64_t data_size_ = 0;
  std::uint64_t entry_count_ = 0;
};

}  // namespace fenceline
