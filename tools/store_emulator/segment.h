#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace fenceline::emulator {

using Md5Digest = std::array<char, 16>;

struct ObjectMetadata {
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
  std::int64_t modified_unix_seconds = 0;
  Md5Digest md5{};
};

Md5Digest compute_md5_digest(std::string_view value);

/// The location of one object in a segment.
struct Record {
  std::uint64_t offset = 0;
  /// The bytes that precede the value, the key included.
  std::uint64_t header_size = 0;
  ObjectMetadata metadata;
  /// The bytes that follow the value.
  std::uint64_t trailer_size = 0;

  std::uint64_t get_total_size() const;
};

/// An append-only file of records. A deletion overwrites one field of the record's header, so
/// there are no tombstones and each segment can be compacted independently.
///
/// `read_value` is thread-safe; the other methods belong to one thread.
/// Every method throws std::system_error on an I/O error.
class Segment {
 public:
  /// Creates the file, durably, if it does not exist.
  explicit Segment(std::filesystem::path path);
  Segment(const Segment&) = delete;
  Segment& operator=(const Segment&) = delete;
  ~Segment();

  /// Returns the live records of an existing file. With `may_be_torn`, also verifies each value
  /// and truncates an incomplete last record. Throws for any other damage, and leaves the file
  /// unchanged.
  std::vector<std::pair<std::string, Record>> scan_records(bool may_be_torn = false);

  Record append_record(std::string_view key, std::string_view value, ObjectMetadata metadata);
  void delete_record(const Record& record);
  std::string read_value(const Record& record, std::uint64_t offset, std::uint64_t length) const;

  /// Makes the appends and deletions durable.
  void sync_file();
  /// Readers that hold the segment can still read it.
  void unlink_file();

  std::uint64_t get_size() const { return size_; }
  std::uint64_t get_live_size() const { return live_size_; }

 private:
  /// Whether the invalid record at `offset` results from an interrupted append: inside the record,
  /// the file ends or only zero-filled sectors remain.
  bool is_torn_record(std::uint64_t offset, bool is_header_valid) const;
  std::string read_bytes(std::uint64_t offset, std::uint64_t length) const;
  void write_bytes(std::uint64_t offset, std::string_view bytes);

  std::filesystem::path path_;
  int descriptor_;
  std::uint64_t size_;
  std::uint64_t live_size_ = 0;
  bool is_dirty_ = true;
};

/// Makes the entries of `directory` durable.
void sync_directory(const std::filesystem::path& directory);

/// Holds an exclusive lock on `directory` until the process ends. Throws if it is locked.
void lock_directory(const std::filesystem::path& directory);

}  // namespace fenceline::emulator
