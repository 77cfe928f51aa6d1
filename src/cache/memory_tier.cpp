#include "cache/memory_tier.h"

#include <limits>

namespace fenceline {
namespace {

/// With less free memory than this, whole row groups would soon displace each other.
constexpr std::size_t kMinSpareSize = 32 << 20;
constexpr std::size_t kMaxSmallSize = 256 << 20;
/// `admit_result` remembers about as many results as the cache could hold.
constexpr std::size_t kUsualResultSize = 1024;
constexpr std::size_t kMaxOfferedResultCount = 1 << 20;

}  // namespace

MemoryTier::MemoryTier(const CacheOptions& options)
    : data_cache_(options.memory_size),
      catalog_cache_(options.catalog_memory_size),
      max_table_size_(options.slice_reads == SliceReads::kAuto
                          ? options.memory_size
                          : std::numeric_limits<std::uint64_t>::max()),
      is_nearly_full_(options.slice_reads == SliceReads::kAlways),
      is_small_(options.memory_size <= kMaxSmallSize),
      offered_results_(std::clamp<std::size_t>(options.memory_size / kUsualResultSize, 1,
                                               kMaxOfferedResultCount)) {
  if (options.slice_reads != SliceReads::kAuto) return;
  spare_size_ = std::max(options.memory_size / 8, kMinSpareSize);
  update_fullness();
}

std::optional<SharedBytes> MemoryTier::find_bytes(const Extent& extent) {
  const auto cached = get_cache(extent).find({extent});
  if (!cached) return std::nullopt;
  return *static_cast<const SharedBytes*>(cached.get());
}

void MemoryTier::insert_bytes(const Extent& extent, const SharedBytes& bytes,
                              bool skips_probation) {
  insert_entry({extent}, std::make_shared<const SharedBytes>(bytes), bytes.size(), skips_probation);
}

void MemoryTier::insert_object(const StoredObject& object) {
  const Extent extent = object.reference.get_extent();
  if (verify_extent(extent, object.bytes.get_view())) insert_bytes(extent, object.bytes, true);
}

bool MemoryTier::admit_result(const Extent& extent, std::string_view parameter) {
  if (!get_cache(extent).has_evicted()) return true;
  const std::size_t hash = absl::HashOf(extent, parameter);
  const auto tag = static_cast<std::uint16_t>(hash >> 48);
  return offered_results_[hash % offered_results_.size()].exchange(
             tag, std::memory_order_relaxed) == tag;
}

void MemoryTier::erase_extent(const Extent& extent) {
  MemoryCache& cache = get_cache(extent);
  cache.erase({extent});
  cache.erase({extent, kDecodedVariant});
  if (&cache == &data_cache_) update_fullness();
}

void MemoryTier::set_capacity_share(double share) {
  data_cache_.set_capacity_share(share);
  catalog_cache_.set_capacity_share(share);
  update_fullness();
}

CacheKey MemoryTier::make_derived_key(const Extent& extent, std::string_view parameter) {
  return {extent,
          std::max(static_cast<std::uint32_t>(absl::HashOf(parameter)), kDecodedVariant + 1)};
}

std::shared_ptr<const void> MemoryTier::find_derived_entry(const Extent& extent,
                                                           std::string_view parameter,
                                                           const std::type_info& type) {
  std::shared_ptr<const void> cached = get_cache(extent).find(make_derived_key(extent, parameter));
  const auto* entry = static_cast<const DerivedEntry*>(cached.get());
  if (entry == nullptr || *entry->type != type || entry->parameter != parameter) return nullptr;
  return {std::move(cached), entry->value_address};
}

void MemoryTier::insert_entry(const CacheKey& key, std::shared_ptr<const void> value,
                              std::size_t size, bool skips_probation) {
  get_cache(key.extent).insert(key, std::move(value), size, skips_probation);
  // An insertion evicts only to make room, so it leaves a full cache full.
  if (!prefers_slices()) update_fullness();
}

void MemoryTier::update_fullness() {
  if (spare_size_)
    is_nearly_full_ = data_cache_.get_size() + *spare_size_ >= data_cache_.get_capacity();
}

}  // namespace fenceline
