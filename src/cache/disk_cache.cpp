#include "cache/disk_cache.h"

#include <algorithm>
#include <array>
#include <boost/bloom/filter.hpp>

#include "cache/cache_policy.h"
#include "cache/derived_entry.h"
#include "cache/disk_segment.h"
#include "common/assertion.h"
#include "common/checksum.h"

namespace fenceline {
namespace {

constexpr std::uint64_t kMinSegmentSize = 64 << 10;
constexpr std::uint64_t kMaxSegmentSize = DiskLocation::kOffsetLimit;
/// An eviction adds up to two segments before it releases the ID of its own.
constexpr std::size_t kMaxSegmentCount = DiskLocation::kSegmentIdCount - 16;
/// Keeps the index below 700 MiB. 2 TB of row groups have this many entries.
constexpr std::uint64_t kMaxEntryCount = 1 << 26;
constexpr std::uint64_t kSmallEntrySize = 8 << 10;
/// A derived value replaces an extent of at least this many times its size.
constexpr std::uint64_t kMinDerivedSizeRatio = 4;
/// An extent from which this many values were recently derived, such as the pages of one large
/// account, is cached itself.
constexpr std::uint64_t kMaxDerivedValueCount = 4;

/// Includes the object and the range, because checksums may collide.
std::uint64_t compute_key(const Extent& extent) {
  const ObjectId& object = extent.object;
  const std::array<std::uint64_t, 6> fields = {object.transaction.epoch.value,
                                               object.transaction.sequence,
                                               object.counter,
                                               extent.offset,
                                               extent.size,
                                               extent.checksum.value};
  return compute_checksum({reinterpret_cast<const char*>(fields.data()), sizeof(fields)}).value;
}

std::uint64_t compute_key(const Extent& source, std::string_view parameter) {
  return compute_key(source) + compute_checksum(parameter).value;
}

}  // namespace

class DiskCache::Segment : public DiskSegment {
 public:
  Segment(const std::filesystem::path& directory, std::uint64_t number, std::uint32_t segment_id)
      : DiskSegment(directory, number), id(segment_id) {}

  const std::uint32_t id;
};

/// The keys of the last rejected entries, in two generations of `generation_size` bytes of entries.
class DiskCache::MissHistory {
 public:
  explicit MissHistory(std::uint64_t generation_size)
      : max_size_(generation_size),
        max_count_(
            std::clamp<std::uint64_t>(max_size_ / kSmallEntrySize, 4096, kMaxEntryCount / 4)),
        current_(max_count_ * kBitsPerKey),
        previous_(current_) {}

  bool contains(std::uint64_t key) const {
    return current_.may_contain(key) || previous_.may_contain(key);
  }

  /// Returns whether `key` was recorded before.
  bool record_miss(std::uint64_t key, std::size_t size) {
    if (contains(key)) return true;
    if (size_ >= max_size_ || count_ >= max_count_) {
      previous_.swap(current_);
      current_.clear();
      size_ = count_ = 0;
    }
    current_.insert(key);
    size_ += size;
    ++count_;
    return false;
  }

 private:
  static constexpr std::size_t kBitsPerKey = 16;
  using Filter = boost::bloom::filter<std::uint64_t, kBitsPerKey / 2>;

  std::uint64_t max_size_;
  std::uint64_t max_count_;
  std::uint64_t size_ = 0;
  std::uint64_t count_ = 0;
  Filter current_;
  Filter previous_;
};

DiskCache::DiskCache(std::filesystem::path directory, std::uint64_t capacity,
                     DiskAdmission admission)
    : directory_(std::move(directory)),
      capacity_(capacity),
      segment_capacity_(std::clamp(capacity / 64, kMinSegmentSize, kMaxSegmentSize)),
      index_(std::clamp<std::uint64_t>(capacity / kSmallEntrySize, 1 << 18, kMaxEntryCount)) {
  if (admission == DiskAdmission::kSecondMiss) {
    miss_history_ = std::make_unique<MissHistory>(capacity / 4);
    source_history_ = std::make_unique<MissHistory>(capacity / 2);
  }
  std::error_code ignored;
  std::filesystem::create_directories(directory_, ignored);
  load_segments();
  enforce_limits();
}

DiskCache::~DiskCache() = default;

void DiskCache::load_segments() {
  const std::vector<std::uint64_t> numbers = DiskSegment::list_numbers(directory_);
  std::uint64_t listed_count = 0;
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    if (numbers.size() - index > kMaxSegmentCount) {
      DiskSegment(directory_, numbers[index]).remove_files();
    } else {
      listed_count += add_segment(numbers[index]).count_listed_entries();
    }
  }
  index_.reserve_entries(listed_count);
  for (const std::shared_ptr<Segment>& segment : segments_) {
    for (const DiskSegment::Entry& entry : segment->recover_entries()) {
      index_.append_entry(entry.key, {segment->id, entry.offset});
    }
    size_ += segment->get_size();
    entry_count_ += segment->get_entry_count();
  }
  index_.sort_entries();
}

DiskCache::Segment& DiskCache::add_segment(std::uint64_t number) {
  const std::uint32_t id = next_segment_id_++ % DiskLocation::kSegmentIdCount;
  next_segment_number_ = number + 1;
  segments_.push_back(std::make_shared<Segment>(directory_, number, id));
  const std::scoped_lock lock(segment_mutex_);
  const bool is_id_unused = segments_by_id_.emplace(id, segments_.back()).second;
  FENCELINE_ASSERT(is_id_unused);
  return *segments_.back();
}

void DiskCache::discard_unopened_segment() {
  if (segments_.empty() || segments_.back()->is_open()) return;
  const std::shared_ptr<Segment> segment = std::move(segments_.back());
  segments_.pop_back();
  segment->remove_files();
  // The IDs in use must stay consecutive, because they wrap around.
  next_segment_id_ = segment->id;
  std::error_code ignored;
  // The directory may have been deleted.
  std::filesystem::create_directories(directory_, ignored);
  const std::scoped_lock lock(segment_mutex_);
  segments_by_id_.erase(segment->id);
}

std::shared_ptr<const DiskCache::Segment> DiskCache::find_segment(std::uint32_t segment_id) {
  const std::scoped_lock lock(segment_mutex_);
  const auto entry = segments_by_id_.find(segment_id);
  return entry == segments_by_id_.end() ? nullptr : entry->second;
}

bool DiskCache::contains(const Extent& extent) const {
  return index_.find_entry(compute_key(extent)).has_value();
}

std::optional<SharedBytes> DiskCache::read(const Extent& extent, bool may_block) {
  const std::uint64_t key = compute_key(extent);
  const std::optional<DiskLocation> location = index_.find_entry(key);
  if (!location || extent.size > kMaxSegmentSize) return std::nullopt;
  const std::shared_ptr<const Segment> segment = find_segment(location->segment_id);
  if (!segment) return std::nullopt;
  std::optional<SharedBytes> bytes = segment->read_entry(
      {key, location->offset, static_cast<std::uint32_t>(extent.size)}, may_block);
  if (bytes && verify_extent(extent, bytes->get_view())) {
    if (location->use_count < DiskLocation::kMaxUseCount) index_.record_use(key);
    return bytes;
  }
  if (may_block) index_.erase_entry(key);
  return std::nullopt;
}

void DiskCache::write(const Extent& extent, std::string_view bytes) {
  // A size of 0 marks the end of a segment.
  if (bytes.empty() || bytes.size() > std::min(capacity_ / 8, kMaxSegmentSize)) return;
  const std::uint64_t key = compute_key(extent);
  const std::scoped_lock lock(write_mutex_);
  const bool is_metadata = get_cache_policy(extent.object.kind).is_metadata;
  if (index_.find_entry(key) || !(is_metadata || is_admitted(key, bytes.size()))) return;
  add_entry(key, bytes, is_metadata ? DiskLocation::kMaxUseCount : 0);
}

bool DiskCache::contains_derived(const Extent& source, std::string_view parameter) const {
  return index_.find_entry(compute_key(source, parameter)).has_value();
}

std::optional<std::string> DiskCache::read_derived(const Extent& source, std::string_view parameter,
                                                   bool may_block) {
  const std::uint64_t key = compute_key(source, parameter);
  const std::optional<DiskLocation> location = index_.find_entry(key);
  const std::shared_ptr<const Segment> segment =
      location ? find_segment(location->segment_id) : nullptr;
  if (!segment) return std::nullopt;
  const auto read_prefix = [&](std::uint32_t size) {
    return segment->read_entry({key, location->offset, size}, may_block);
  };
  std::optional<SharedBytes> entry = read_prefix(kDerivedEntryHeaderSize);
  if (entry) entry = read_prefix(get_derived_entry_size(entry->get_view()));
  std::optional<std::string> value;
  if (entry) value = decode_derived_entry(source, parameter, entry->get_view());
  if (value && location->use_count < DiskLocation::kMaxUseCount) index_.record_use(key);
  if (!value && may_block) index_.erase_entry(key);
  return value;
}

void DiskCache::write_derived(const Extent& source, std::string_view parameter,
                              std::string_view value) {
  const std::uint64_t key = compute_key(source, parameter);
  const std::uint64_t source_key = compute_key(source);
  const std::scoped_lock lock(write_mutex_);
  if (!source_history_ || has_unused_space(source.size) || index_.find_entry(key)) return;
  const std::string entry = encode_derived_entry(source, parameter, value);
  if (entry.empty() || entry.size() > source.size / kMinDerivedSizeRatio) return;
  // The history counts in unary: it has `source_key + n` after more than n values.
  std::uint64_t value_count = 0;
  while (source_history_->record_miss(source_key + value_count, source.size)) {
    if (++value_count == kMaxDerivedValueCount) return;
  }
  if (const std::optional<DiskLocation> location = index_.find_entry(source_key))
    index_.set_entry(source_key, {location->segment_id, location->offset, 0});
  add_entry(key, entry, 0);
}

void DiskCache::erase_all_entries() {
  const std::scoped_lock lock(write_mutex_);
  while (!segments_.empty()) {
    // An eviction would otherwise append the used entries again.
    index_.erase_segment(segments_.front()->id);
    evict_segment();
  }
}

void DiskCache::reserve_space(std::uint64_t size) {
  const std::scoped_lock lock(write_mutex_);
  reserved_size_ = std::min(size, capacity_);
  enforce_limits();
}

bool DiskCache::has_unused_space(std::size_t size) const {
  // The space that an eviction frees does not count as unused.
  return reserved_size_ + size_ + size + 2 * segment_capacity_ <= capacity_ &&
         entry_count_ < kMaxEntryCount / 32 * 31;
}

bool DiskCache::is_admitted(std::uint64_t key, std::size_t size) {
  return has_unused_space(size) || !miss_history_ ||
         source_history_->contains(key + kMaxDerivedValueCount - 1) ||
         (!source_history_->contains(key) && miss_history_->record_miss(key, size));
}

bool DiskCache::append_entry(std::uint64_t key, std::string_view bytes, std::uint8_t use_count) {
  discard_unopened_segment();
  if (segments_.empty() || !segments_.back()->can_append(bytes.size(), segment_capacity_)) {
    add_segment(next_segment_number_);
  }
  Segment& segment = *segments_.back();
  const std::uint64_t previous_size = segment.get_size();
  const std::optional<std::uint32_t> offset = segment.append_entry(key, bytes);
  if (!offset) return false;
  size_ += segment.get_size() - previous_size;
  ++entry_count_;
  index_.set_entry(key, {segment.id, *offset, use_count});
  return true;
}

void DiskCache::add_entry(std::uint64_t key, std::string_view bytes, std::uint8_t use_count) {
  if (!append_entry(key, bytes, use_count) && segments_.back()->may_lack_space()) evict_segment();
  enforce_limits();
}

void DiskCache::enforce_limits() {
  while (reserved_size_ + size_ > capacity_ || entry_count_ > kMaxEntryCount ||
         segments_.size() > kMaxSegmentCount) {
    evict_segment();
  }
  FENCELINE_ASSERT(!segments_.empty() || (size_ == 0 && entry_count_ == 0));
}

void DiskCache::evict_segment() {
  FENCELINE_ASSERT(!segments_.empty());
  const std::shared_ptr<Segment> segment = segments_.front();
  segments_.pop_front();
  FENCELINE_ASSERT(segment->get_size() <= size_ && segment->get_entry_count() <= entry_count_);
  size_ -= segment->get_size();
  entry_count_ -= segment->get_entry_count();
  std::vector<std::pair<std::uint8_t, DiskSegment::Entry>> used_entries;
  for (const DiskSegment::Entry& entry : segment->recover_entries()) {
    const std::optional<DiskLocation> location = index_.find_entry(entry.key);
    if (location && location->segment_id == segment->id && location->offset == entry.offset &&
        location->use_count > 0) {
      used_entries.emplace_back(location->use_count, entry);
    }
  }
  std::ranges::stable_sort(used_entries, std::greater(),
                           [](const auto& used) { return used.first; });
  // Without this limit, one write to a cache full of used entries would rewrite all of it. A
  // lower limit drops popular entries; see journal/cache-policy.md.
  std::uint64_t rewrite_budget = segment->get_size() / 16 * 15;
  for (const auto& [use_count, entry] : used_entries) {
    if (entry.size > rewrite_budget) continue;
    rewrite_budget -= entry.size;
    if (const std::optional<SharedBytes> bytes = segment->read_entry(entry)) {
      append_entry(entry.key, bytes->get_view(), use_count - 1);
    }
  }
  index_.erase_segment(segment->id);
  segment->remove_files();
  const std::scoped_lock lock(segment_mutex_);
  segments_by_id_.erase(segment->id);
}

}  // namespace fenceline
