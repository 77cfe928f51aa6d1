#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"
#include "sql/copy/copy_format.h"

namespace fenceline {

inline constexpr std::size_t kMaxCopyRowSize = std::size_t{64} << 20;

/// Cuts COPY input into chunks of whole rows, which can be parsed independently. Removes a byte
/// order mark and the header of the binary format. Examines each byte at most once.
class ChunkSplitter {
 public:
  /// `format` must outlive the splitter. A chunk has about `chunk_size` bytes.
  ChunkSplitter(const CopyFormat& format, std::size_t chunk_size)
      : format_(format), chunk_size_(chunk_size) {}

  /// Appends `data`, and returns a chunk once there is enough input.
  /// Errors: kBadCopyFileFormat; kProgramLimitExceeded for a row beyond kMaxCopyRowSize.
  [[nodiscard]] Result<std::optional<std::string>> append_data(std::string_view data);

  /// Returns the remaining input, whose last row may be incomplete.
  [[nodiscard]] Result<std::string> finish();

  std::size_t get_memory_size() const { return buffer_.capacity(); }

 private:
  bool is_header_extension_incomplete() const;
  /// Returns the offset of a last line `\.`, with which psql before version 18 ends the CSV data of
  /// a script, or npos.
  std::size_t find_csv_end_marker() const;
  Status remove_preamble();
  void scan_text();
  void scan_csv();
  void scan_binary();

  const CopyFormat& format_;
  const std::size_t chunk_size_;
  std::string buffer_;
  bool is_preamble_removed_ = false;
  /// The state of the scan. The offsets are in `buffer_`.
  std::size_t scan_offset_ = 0;
  std::size_t rows_end_ = 0;
  bool is_in_quotes_ = false;
  std::size_t remaining_field_count_ = 0;
};

}  // namespace fenceline
