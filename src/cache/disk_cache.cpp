#include "cache/disk_cache.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <set>
#include <vector>

#include "common/byte_order.h"
#include "common/checksum.h"
#include "common/file.h"

namespace fenceline {
namespace {

/// An entry is its key, its size and its bytes.
constexpr std::size_t kHeaderSize = sizeof(std::uint64_t) + sizeof(std::uint32_t);
constexpr std::uint64_t kMinSegmentSize = 64 << 10;
constexpr std::uint64_t kMaxSegmentSize = std::uint64_t{1} << 30;
constexpr std::uint8_t kMaxUseCount = 3;
constexpr std::string_view kSegmentExtension = ".segment";

}  // namespace

struct DiskCache::Segment {
  Segment(const std::filesystem::path& directory, std::uint64_t number)
      : path(directory / fmt::format("{}{}", number, kSegmentExtension)), file(path) {}

  std::filesystem::path path;
  File file;
  std::uint64_t size = 0;
  std::vector<EntryKey> keys;
};

DiskCache::DiskCache(std::filesystem::path directory, std::uint64_t capacity)
    : directory_(std::move(directory)),
      capacity_(capacity),
      segment_capacity_(std::clamp(capacity / 64, kMinSegmentSize, kMaxSegmentSize)) {
  std::error_code ignored;
  std::filesystem::create_directories(directory_, ignored);
  std::set<std::uint64_t> numbers;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, ignored)) {
    std::uint64_t number = 0;
    if (entry.path().extension() == kSegmentExtension &&
        absl::SimpleAtoi(entry.path().stem().string(), &number)) {
      numbers.insert(number);
    }
  }
  for (const std::uint64_t number : numbers) load_segment(number);
  while (size_ > capacity_) evict_segment();
}

DiskCache::EntryKey DiskCache::compute_key(const Extent& extent) {
  const ObjectId& object = extent.object;
  const std::array<std::uint64_t, 6> fields = {object.transaction.epoch.value,
                                               object.transaction.sequence,
                                               object.counter,
                                               extent.offset,
                                               extent.size,
                                               extent.checksum.value};
  return {compute_checksum({reinterpret_cast<const char*>(fields.data()), sizeof(fields)}).value};
}

void DiskCache::load_segment(std::uint64_t number) {
  const auto segment = segments_.emplace_back(std::make_shared<Segment>(directory_, number));
  next_segment_number_ = number + 1;
  const std::uint64_t file_size = std::min(segment->file.get_size(), 2 * kMaxSegmentSize);
  while (const std::optional<std::string> header = segment->file.read(segment->size, kHeaderSize)) {
    const EntryKey key{load_big_endian<std::uint64_t>(header->data())};
    const auto size = load_big_endian<std::uint32_t>(header->data() + sizeof(key));
    const std::uint64_t offset = segment->size + kHeaderSize;
    if (size == 0 || offset + size > file_size) break;
    index_[key] = {segment, static_cast<std::uint32_t>(offset), size};
    segment->keys.push_back(key);
    segment->size = offset + size;
  }
  size_ += segment->size;
  std::error_code ignored;
  if (segment->size < file_size)
    std::filesystem::resize_file(segment->path, segment->size, ignored);
}

bool DiskCache::contains(const Extent& extent) const {
  const EntryKey key = compute_key(extent);
  const std::scoped_lock lock(index_mutex_);
  return index_.contains(key);
}

std::optional<SharedBytes> DiskCache::read(const Extent& extent, bool may_block) {
  const EntryKey key = compute_key(extent);
  std::unique_lock lock(index_mutex_);
  const auto entry = index_.find(key);
  if (entry == index_.end()) return std::nullopt;
  if (entry->second.use_count < kMaxUseCount) ++entry->second.use_count;
  const Location location = entry->second;
  lock.unlock();

  std::optional<std::string> bytes =
      location.segment->file.read(location.offset, extent.size, may_block);
  if (bytes && verify_extent(extent, *bytes)) return SharedBytes(*std::move(bytes));
  if (!may_block) return std::nullopt;
  lock.lock();
  index_.erase(key);
  return std::nullopt;
}

void DiskCache::write(const Extent& extent, std::string_view bytes) {
  // A size of 0 marks the end of a segment.
  if (bytes.empty() || bytes.size() > std::min(capacity_ / 8, kMaxSegmentSize)) return;
  const std::scoped_lock lock(write_mutex_);
  if (contains(extent)) return;
  // A miss on metadata precedes another miss, and metadata is small, so it stays longer.
  const std::uint8_t use_count = extent.object.kind == ObjectKind::kBlock ? 0 : kMaxUseCount;
  if (!append_entry(compute_key(extent), bytes, use_count)) evict_segment();
  while (size_ > capacity_) evict_segment();
}

bool DiskCache::append_entry(EntryKey key, std::string_view bytes, std::uint8_t use_count) {
  if (segments_.empty() || segments_.back()->size + bytes.size() > segment_capacity_) {
    segments_.push_back(std::make_shared<Segment>(directory_, next_segment_number_++));
  }
  const std::shared_ptr<Segment>& segment = segments_.back();
  const auto size = static_cast<std::uint32_t>(bytes.size());
  std::string header;
  append_big_endian(header, key.value);
  append_big_endian(header, size);
  if (!segment->file.write(segment->size, header, bytes)) return false;
  const auto offset = static_cast<std::uint32_t>(segment->size + kHeaderSize);
  segment->size = offset + size;
  size_ += kHeaderSize + size;
  segment->keys.push_back(key);
  const std::scoped_lock lock(index_mutex_);
  index_[key] = {segment, offset, size, use_count};
  return true;
}

void DiskCache::evict_segment() {
  const std::shared_ptr<Segment> segment = segments_.front();
  segments_.pop_front();
  size_ -= segment->size;
  // Without this limit, one write to a cache full of used entries would rewrite all of it.
  std::uint64_t rewrite_budget = segment->size / 4 * 3;
  for (const EntryKey key : segment->keys) {
    std::unique_lock lock(index_mutex_);
    const auto entry = index_.find(key);
    if (entry == index_.end() || entry->second.segment != segment) continue;
    const Location location = entry->second;
    index_.erase(entry);
    lock.unlock();
    if (location.use_count == 0 || location.size > rewrite_budget) continue;
    rewrite_budget -= location.size;
    if (const auto bytes = segment->file.read(location.offset, location.size)) {
      append_entry(key, *bytes, location.use_count - 1);
    }
  }
  std::error_code ignored;
  std::filesystem::remove(segment->path, ignored);
}

}  // namespace fenceline
