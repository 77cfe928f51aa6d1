#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cache/cache_options.h"
#include "cache/cache_policy.h"
#include "cache/memory_cache.h"

namespace fenceline {

/// Keeps the forms of extents in memory: their bytes, their decoded form, and values that are
/// derived from an extent and a parameter. Each type T has `get_memory_size()`. Thread-safe.
class MemoryTier {
 public:
  explicit MemoryTier(const CacheOptions& options);

  std::optional<SharedBytes> find_bytes(const Extent& extent);
  /// `bytes` are verified.
  void insert_bytes(const Extent& extent, const SharedBytes& bytes, bool skips_probation);
  /// Caches an object that arrived by other means. Ignores it if it fails verification.
  void insert_object(const StoredObject& object);

  template <typename T>
  std::shared_ptr<const T> find_decoded(const Extent& extent) {
    return std::static_pointer_cast<const T>(get_cache(extent).find({extent, kDecodedVariant}));
  }

  /// Replaces a smaller decoded form of `extent`.
  template <typename T>
  std::shared_ptr<const T> insert_decoded(const Extent& extent, T value) {
    auto shared = std::make_shared<const T>(std::move(value));
    // An inline manifest, which has no ID, costs no read to decode again.
    const bool skips_probation = get_cache_policy(extent.object.kind).skips_probation &&
                                 extent.object.transaction != TransactionId();
    insert_entry({extent, kDecodedVariant}, shared, shared->get_memory_size(), skips_probation);
    return shared;
  }

  template <typename T>
  std::shared_ptr<const T> find_derived(const Extent& extent, std::string_view parameter) {
    return std::static_pointer_cast<const T>(find_derived_entry(extent, parameter, typeid(T)));
  }

  template <typename T>
  std::shared_ptr<const T> insert_derived(const Extent& extent, std::string_view parameter,
                                          T value) {
    const auto entry = std::make_shared<const DerivedValue<T>>(
        DerivedEntry{&typeid(T), std::string(parameter)}, std::move(value));
    const std::size_t size = sizeof(*entry) + parameter.size() + entry->value.get_memory_size();
    insert_entry(make_derived_key(extent, parameter),
                 std::static_pointer_cast<const DerivedEntry>(entry), size, false);
    return {entry, &entry->value};
  }

  /// Whether to call `insert_derived` for the result of a lookup. A full cache admits only one that
  /// was offered recently too, because most never recur. See journal/result-admission.md.
  bool admit_result(const Extent& extent, std::string_view parameter);

  void erase_bytes(const Extent& extent) { get_cache(extent).erase({extent}); }
  /// Erases the bytes and the decoded form.
  void erase_extent(const Extent& extent);

  /// See `MemoryCache::set_capacity_share`. Applies to rows and to table versions alike.
  void set_capacity_share(double share);

  /// Whether a lookup in a table of `table_size` stored bytes should read only its matching rows.
  bool prefers_slices(std::uint64_t table_size = 0) const {
    return is_nearly_full_.load(std::memory_order_relaxed) || table_size > max_table_size_;
  }
  /// Whether the memory is too small to spend on values that are cheap to compute again.
  bool is_scarce() const { return is_small_ && prefers_slices(); }
  /// Whether a large scan should cache values that would take `table_size` bytes for its whole
  /// table. Otherwise they would displace those of lookups, and then each other before a reuse.
  bool admits_scan(std::uint64_t table_size) const {
    return table_size <= data_cache_.get_capacity() / 4 * 3 || (spare_size_ && !prefers_slices());
  }

 private:
  static constexpr std::uint32_t kDecodedVariant = 1;

  /// Identifies a derived value exactly. Its cache key has only a hash of `parameter`.
  struct DerivedEntry {
    const std::type_info* type = nullptr;
    std::string parameter;
    const void* value_address = nullptr;
  };

  template <typename T>
  struct DerivedValue : DerivedEntry {
    DerivedValue(DerivedEntry entry, T derived)
        : DerivedEntry(std::move(entry)), value(std::move(derived)) {
      value_address = &value;
    }
    T value;
  };

  static CacheKey make_derived_key(const Extent& extent, std::string_view parameter);
  MemoryCache& get_cache(const Extent& extent) {
    return get_cache_policy(extent.object.kind).is_catalog ? catalog_cache_ : data_cache_;
  }
  std::shared_ptr<const void> find_derived_entry(const Extent& extent, std::string_view parameter,
                                                 const std::type_info& type);
  void insert_entry(const CacheKey& key, std::shared_ptr<const void> value, std::size_t size,
                    bool skips_probation);
  void update_fullness();

  MemoryCache data_cache_;
  MemoryCache catalog_cache_;
  /// With SliceReads::kAuto, the unused capacity of `data_cache_` at which it is nearly full.
  std::optional<std::size_t> spare_size_;
  std::uint64_t max_table_size_;
  std::atomic<bool> is_nearly_full_;
  bool is_small_;
  /// Hashes of the results that were offered last, direct-mapped.
  std::vector<std::atomic<std::uint16_t>> offered_results_;
};

}  // namespace fenceline
