#include "cache/disk_segment.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <set>

#include "cache/disk_index.h"
#include "cache/file_removal.h"
#include "common/byte_order.h"

namespace fenceline {
namespace {

constexpr std::size_t kKeySize = sizeof(std::uint64_t);
constexpr std::size_t kRecordSize = kKeySize + sizeof(std::uint32_t);
/// Bounds the memory for the list of one segment's entries.
constexpr std::uint64_t kMaxEntryCount = 1 << 20;
constexpr std::string_view kDataExtension = ".segment";

std::uint64_t get_stored_size(std::uint64_t size) {
  constexpr std::uint64_t kAlignment = DiskLocation::kOffsetAlignment;
  return (kKeySize + size + kAlignment - 1) / kAlignment * kAlignment;
}

}  // namespace

std::vector<std::uint64_t> DiskSegment::list_numbers(const std::filesystem::path& directory) {
  std::error_code ignored;
  std::set<std::uint64_t> numbers;
  for (const auto& entry : std::filesystem::directory_iterator(directory, ignored)) {
    std::uint64_t number = 0;
    if (entry.path().extension() == kDataExtension &&
        absl::SimpleAtoi(entry.path().stem().string(), &number)) {
      numbers.insert(number);
    }
  }
  return {numbers.begin(), numbers.end()};
}

DiskSegment::DiskSegment(const std::filesystem::path& directory, std::uint64_t number)
    : data_path_(directory / fmt::format("{}{}", number, kDataExtension)),
      key_path_(directory / fmt::format("{}.keys", number)),
      data_file_(open_file(data_path_)),
      key_file_(open_file(key_path_)) {}

File DiskSegment::open_file(const std::filesystem::path& path) {
  File file(path);
  if (file.get_descriptor() < 0 && open_error_ == 0) open_error_ = errno;
  return file;
}

bool DiskSegment::may_lack_space() const {
  return is_open() || open_error_ == ENOSPC || open_error_ == EDQUOT;
}

std::uint64_t DiskSegment::count_listed_entries() const {
  return std::min(key_file_.get_size() / kRecordSize, kMaxEntryCount);
}

std::vector<DiskSegment::Entry> DiskSegment::recover_entries() {
  // The file that is open would be truncated to the size of the other, which reads as empty.
  if (!is_open()) return {};
  const std::string records = key_file_.read(0, count_listed_entries() * kRecordSize).value_or("");
  const std::uint64_t file_size = data_file_.get_size();
  std::vector<Entry> entries;
  entries.reserve(records.size() / kRecordSize);
  data_size_ = 0;
  for (std::size_t position = 0; position < records.size(); position += kRecordSize) {
    const auto size = load_big_endian<std::uint32_t>(&records[position + kKeySize]);
    if (size == 0 || data_size_ + kKeySize + size > file_size ||
        data_size_ >= DiskLocation::kOffsetLimit) {
      break;
    }
    entries.push_back({load_big_endian<std::uint64_t>(&records[position]),
                       static_cast<std::uint32_t>(data_size_), size});
    data_size_ += get_stored_size(size);
  }
  entry_count_ = entries.size();
  std::error_code ignored;
  if (file_size > data_size_) std::filesystem::resize_file(data_path_, data_size_, ignored);
  if (key_file_.get_size() > entry_count_ * kRecordSize) {
    std::filesystem::resize_file(key_path_, entry_count_ * kRecordSize, ignored);
  }
  return entries;
}

std::optional<SharedBytes> DiskSegment::read_entry(const Entry& entry, bool may_block) const {
  std::optional<std::string> bytes =
      data_file_.read(entry.offset, kKeySize + entry.size, may_block);
  if (!bytes || load_big_endian<std::uint64_t>(bytes->data()) != entry.key) return std::nullopt;
  return SharedBytes(*std::move(bytes)).slice(kKeySize, entry.size);
}

bool DiskSegment::can_append(std::size_t size, std::uint64_t capacity) const {
  return data_size_ + size <= capacity && entry_count_ < kMaxEntryCount;
}

std::optional<std::uint32_t> DiskSegment::append_entry(std::uint64_t key, std::string_view bytes) {
  std::string encoded_key;
  std::string encoded_size;
  append_big_endian(encoded_key, key);
  append_big_endian(encoded_size, static_cast<std::uint32_t>(bytes.size()));
  if (!is_open() || !data_file_.write(data_size_, encoded_key, bytes) ||
      !key_file_.write(entry_count_ * kRecordSize, encoded_key, encoded_size)) {
    return std::nullopt;
  }
  ++entry_count_;
  return std::exchange(data_size_, data_size_ + get_stored_size(bytes.size()));
}

void DiskSegment::remove_files() const {
  // In this order, because start-up finds only segments that have a data file.
  remove_cache_file(key_path_);
  remove_cache_file(data_path_);
}

std::uint64_t DiskSegment::get_size() const { return data_size_ + entry_count_ * kRecordSize; }

}  // namespace fenceline
