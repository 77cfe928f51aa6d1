#include "store_emulator/segment.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <system_error>

#include "common/checksum.h"
#include "common/cryptography.h"

namespace fenceline::emulator {
namespace {

constexpr std::uint64_t kSectorSize = 512;
/// Exceeds the size of a bucket name and an S3 key.
constexpr std::uint32_t kMaxKeySize = 2047;
/// Differs from 0 in several bits, so that a flipped bit neither deletes nor restores a record.
constexpr char kDeletionMarker = 0x7E;
/// Has several bits set, so that a complete record never ends with a zero-filled sector.
constexpr std::string_view kTrailer = "~";

/// Precedes the key, the MD5 digest of the value, the value, and `kTrailer`.
struct RecordHeader {
  /// 0 or `kDeletionMarker`; release 1 wrote 1. Not covered by `checksum`.
  std::uint64_t is_deleted = 0;
  /// Covers the fields below, the key and the digest.
  std::uint64_t checksum = 0;
  std::uint32_t key_size = 0;
  /// 0 in the records of release 1, which have no digest.
  std::uint16_t digest_size = 0;
  /// Verifies `key_size` if the key is incomplete. 0 in the records of release 1, which have no
  /// trailer.
  std::uint16_t inverted_key_size = 0;
  std::uint64_t value_size = 0;
  std::uint64_t value_checksum = 0;
  std::int64_t modified_unix_seconds = 0;
};

std::string encode_header(const RecordHeader& header, std::string_view key_and_digest) {
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header)).append(key_and_digest);
}

std::uint64_t compute_header_checksum(const RecordHeader& header, std::string_view key_and_digest) {
  const std::string bytes = encode_header(header, key_and_digest);
  return compute_checksum(std::string_view(bytes).substr(offsetof(RecordHeader, key_size))).value;
}

bool has_valid_deletion_field(const RecordHeader& header) {
  return header.is_deleted == 0 || header.is_deleted == std::uint64_t{kDeletionMarker} ||
         (header.is_deleted == 1 && header.digest_size == 0);
}

std::uint16_t invert_key_size(std::size_t key_size) {
  return static_cast<std::uint16_t>(~key_size);
}

std::uint64_t get_trailer_size(const RecordHeader& header) {
  return header.inverted_key_size == 0 ? 0 : kTrailer.size();
}

template <typename T>
T check_system_call(T result, std::string_view operation, const std::filesystem::path& path) {
  if (result >= 0) return result;
  throw std::system_error(errno, std::generic_category(),
                          fmt::format("cannot {} {}", operation, path.string()));
}

int open_file(const std::filesystem::path& path, int flags) {
  return check_system_call(open(path.c_str(), flags | O_CLOEXEC, 0600), "open", path);
}

}  // namespace

Md5Digest compute_md5_digest(std::string_view value) {
  Md5Digest digest{};
  std::ranges::copy(compute_md5(value), digest.begin());
  return digest;
}

std::uint64_t Record::get_total_size() const { return header_size + metadata.size + trailer_size; }

Segment::Segment(std::filesystem::path path)
    : path_(std::move(path)),
      descriptor_(open_file(path_, O_RDWR | O_CREAT)),
      size_(std::filesystem::file_size(path_)) {
  // An existing segment may be readable by other users.
  check_system_call(fchmod(descriptor_, 0600), "fchmod", path_);
  if (size_ == 0) sync_directory(path_.parent_path());
}

Segment::~Segment() { close(descriptor_); }

std::vector<std::pair<std::string, Record>> Segment::scan_records(bool may_be_torn) {
  std::vector<std::pair<std::string, Record>> records;
  live_size_ = 0;
  std::uint64_t offset = 0;
  bool is_header_valid = false;
  for (; size_ - offset >= sizeof(RecordHeader); is_header_valid = false) {
    RecordHeader header;
    std::memcpy(&header, read_bytes(offset, sizeof(header)).data(), sizeof(header));
    Record record{offset,
                  sizeof(header) + header.key_size + header.digest_size,
                  {header.value_size, header.value_checksum, header.modified_unix_seconds},
                  get_trailer_size(header)};
    if (record.header_size > size_ - offset) break;
    const std::string key_and_digest =
        read_bytes(offset + sizeof(header), record.header_size - sizeof(header));
    is_header_valid = compute_header_checksum(header, key_and_digest) == header.checksum &&
                      has_valid_deletion_field(header);
    if (!is_header_valid || record.get_total_size() > size_ - offset) break;
    if (may_be_torn && header.is_deleted == 0 &&
        compute_checksum(read_value(record, 0, record.metadata.size)).value !=
            record.metadata.checksum) {
      break;
    }
    offset += record.get_total_size();
    if (header.is_deleted != 0) continue;
    live_size_ += record.get_total_size();
    if (header.digest_size == 0) {
      record.metadata.md5 = compute_md5_digest(read_value(record, 0, record.metadata.size));
    } else {
      key_and_digest.copy(record.metadata.md5.data(), record.metadata.md5.size(), header.key_size);
    }
    records.emplace_back(key_and_digest.substr(0, header.key_size), record);
  }
  if (offset == size_) return records;
  if (!may_be_torn || !is_torn_record(offset, is_header_valid)) {
    throw std::system_error(std::make_error_code(std::errc::bad_message),
                            fmt::format("{} is corrupt at offset={}", path_.string(), offset));
  }
  check_system_call(ftruncate(descriptor_, static_cast<off_t>(offset)), "truncate", path_);
  size_ = offset;
  return records;
}

bool Segment::is_torn_record(std::uint64_t offset, bool is_header_valid) const {
  const std::string tail = read_bytes(offset, size_ - offset);
  const std::size_t nonzero_size = tail.find_last_not_of('\0') + 1;
  if (nonzero_size <= sizeof(RecordHeader)) return true;
  RecordHeader header;
  std::memcpy(&header, tail.data(), sizeof(header));
  const std::uint64_t header_end = offset + sizeof(header) + header.key_size + header.digest_size;
  const std::uint64_t written_end =
      std::min(size_, (offset + nonzero_size + kSectorSize - 1) / kSectorSize * kSectorSize);
  if (is_header_valid)
    return header_end + header.value_size + get_trailer_size(header) > written_end;
  if (header.inverted_key_size != 0 && header.inverted_key_size != invert_key_size(header.key_size))
    return false;
  // One write appends a header, so it can only end early at a sector.
  return header_end > written_end && written_end % kSectorSize == 0 &&
         header.key_size <= kMaxKeySize && header.digest_size <= sizeof(Md5Digest);
}

Record Segment::append_record(std::string_view key, std::string_view value,
                              ObjectMetadata metadata) {
  RecordHeader header{.key_size = static_cast<std::uint32_t>(key.size()),
                      .digest_size = sizeof(Md5Digest),
                      .inverted_key_size = invert_key_size(key.size()),
                      .value_size = metadata.size,
                      .value_checksum = metadata.checksum,
                      .modified_unix_seconds = metadata.modified_unix_seconds};
  const std::string key_and_digest =
      std::string(key).append(metadata.md5.data(), metadata.md5.size());
  header.checksum = compute_header_checksum(header, key_and_digest);
  const Record record{size_, sizeof(header) + key_and_digest.size(), metadata, kTrailer.size()};
  write_bytes(size_, encode_header(header, key_and_digest));
  write_bytes(size_ + record.header_size, value);
  write_bytes(size_ + record.header_size + value.size(), kTrailer);
  size_ += record.get_total_size();
  live_size_ += record.get_total_size();
  return record;
}

void Segment::delete_record(const Record& record) {
  write_bytes(record.offset + offsetof(RecordHeader, is_deleted), {&kDeletionMarker, 1});
  live_size_ -= record.get_total_size();
}

std::string Segment::read_value(const Record& record, std::uint64_t offset,
                                std::uint64_t length) const {
  return read_bytes(record.offset + record.header_size + offset, length);
}

void Segment::sync_file() {
  if (std::exchange(is_dirty_, false)) check_system_call(fdatasync(descriptor_), "sync", path_);
}

void Segment::unlink_file() {
  std::filesystem::remove(path_);
  sync_directory(path_.parent_path());
}

std::string Segment::read_bytes(std::uint64_t offset, std::uint64_t length) const {
  std::string bytes;
  ssize_t result = 0;
  bytes.resize_and_overwrite(length, [&](char* data, std::size_t) {
    result = pread(descriptor_, data, length, static_cast<off_t>(offset));
    return std::max<ssize_t>(result, 0);
  });
  check_system_call(result, "read", path_);
  if (bytes.size() == length) return bytes;
  throw std::system_error(std::make_error_code(std::errc::io_error),
                          fmt::format("{} ends before offset={}", path_.string(), offset + length));
}

void Segment::write_bytes(std::uint64_t offset, std::string_view bytes) {
  is_dirty_ = true;
  while (!bytes.empty()) {
    const auto size = check_system_call(
        pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)), "write",
        path_);
    bytes.remove_prefix(size);
    offset += size;
  }
}

void sync_directory(const std::filesystem::path& directory) {
  const int descriptor = open_file(directory, O_RDONLY | O_DIRECTORY);
  check_system_call(fsync(descriptor), "sync", directory);
  close(descriptor);
}

void lock_directory(const std::filesystem::path& directory) {
  check_system_call(flock(open_file(directory, O_RDONLY | O_DIRECTORY), LOCK_EX | LOCK_NB), "lock",
                    directory);
}

}  // namespace fenceline::emulator
