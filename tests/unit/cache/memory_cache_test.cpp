#include "cache/memory_cache.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace fenceline {
namespace {

constexpr std::size_t kCapacity = 4 << 20;

CacheKey make_key(std::uint32_t index, std::uint32_t variant = 0) {
  return {{.object = {.counter = index}, .checksum = Checksum{index}}, variant};
}

/// Returns whether `index` was cached, and caches it otherwise.
bool access_entry(MemoryCache& cache, std::uint32_t index, bool skips_probation = false) {
  if (cache.find(make_key(index))) return true;
  cache.insert(make_key(index), std::make_shared<int>(), 1000, skips_probation);
  return false;
}

void scan_entries(MemoryCache& cache, std::uint32_t first_index, std::uint32_t count) {
  for (std::uint32_t i = 0; i < count; ++i) access_entry(cache, first_index + i);
}

TEST(MemoryCache, capacity_share_evicts_and_limits_later_entries) {
  MemoryCache cache(kCapacity);
  scan_entries(cache, 0, 10'000);
  const std::size_t full_size = cache.get_size();
  cache.set_capacity_share(0.5);
  EXPECT_EQ(cache.get_capacity(), kCapacity / 2);
  EXPECT_LE(cache.get_size(), kCapacity / 2);
  scan_entries(cache, 10'000, 10'000);
  EXPECT_LE(cache.get_size(), kCapacity / 2);
  EXPECT_GT(cache.get_size(), kCapacity * 0.45);
  cache.set_capacity_share(1);
  scan_entries(cache, 20'000, 10'000);
  EXPECT_EQ(cache.get_size(), full_size);
}

TEST(MemoryCache, bounds_the_map_pages_that_its_table_versions_hold) {
  constexpr std::size_t kPageSize = 8 << 10;
  constexpr std::uint32_t kPagesPerVersion = 4;
  MemoryCache cache(kCapacity);
  std::vector<std::weak_ptr<const void>> all_pages;
  for (std::uint32_t table = 0; table < 500; ++table) {
    auto version = std::make_shared<std::vector<std::shared_ptr<const void>>>();
    for (std::uint32_t index = 0; index < kPagesPerVersion; ++index) {
      CacheKey key = make_key(static_cast<std::uint32_t>(all_pages.size()));
      key.extent.object.kind = ObjectKind::kPartitionMapPage;
      all_pages.push_back(version->emplace_back(std::make_shared<int>()));
      cache.insert(key, version->back(), kPageSize, true);
    }
    cache.insert(make_key(table, 1), std::move(version), 100, true);
    // Lookups use only the versions.
    for (std::uint32_t other = 0; other <= table; ++other) cache.find(make_key(other, 1));
  }
  const auto freed_count = std::ranges::count_if(all_pages, &std::weak_ptr<const void>::expired);
  EXPECT_LT((all_pages.size() - static_cast<std::size_t>(freed_count)) * kPageSize,
            1.25 * kCapacity);
}

TEST(MemoryCache, erase_releases_value_and_allows_insert) {
  MemoryCache cache(kCapacity);
  scan_entries(cache, 0, 100);
  const std::weak_ptr<const void> value = cache.find(make_key(1));
  const std::size_t size = cache.get_size();
  cache.erase(make_key(1));
  EXPECT_TRUE(value.expired());
  EXPECT_EQ(cache.get_size(), size - 1000);
  EXPECT_FALSE(access_entry(cache, 1));
  EXPECT_TRUE(access_entry(cache, 1));
  EXPECT_EQ(cache.get_size(), size);
}

TEST(MemoryCache, does_not_accumulate_erased_entries) {
  MemoryCache cache(kCapacity);
  scan_entries(cache, 0, 100);
  const std::size_t size = cache.get_size();
  for (std::uint32_t index = 100; index < 10'000; ++index) {
    access_entry(cache, index, index % 3 == 0);
    cache.erase(make_key(index));
  }
  EXPECT_LT(cache.get_size(), 2 * size);
  for (std::uint32_t index = 0; index < 100; ++index) EXPECT_TRUE(cache.find(make_key(index)));
}

RC_GTEST_PROP(MemoryCache, stays_within_capacity_and_returns_value_of_key, ()) {
  using Access = std::tuple<std::uint8_t, bool, std::uint16_t, bool>;
  const auto capacity = *rc::gen::element<std::size_t>(0, 100'000, 2'000'000);
  MemoryCache cache(capacity);
  for (const auto& [index, variant, size, skips_probation] :
       *rc::gen::scale(10, rc::gen::arbitrary<std::vector<Access>>())) {
    const CacheKey key = make_key(index, variant);
    if (const auto value = cache.find(key)) {
      RC_ASSERT(*static_cast<const CacheKey*>(value.get()) == key);
    }
    cache.insert(key, std::make_shared<CacheKey>(key), size, skips_probation);
    if (size % 4 == 0) cache.erase(make_key(size % 256, variant));
    RC_ASSERT(cache.get_size() <= capacity);
  }
}

TEST(MemoryCache, replaces_entry_only_with_larger_value) {
  MemoryCache cache(kCapacity);
  for (const std::size_t size : {200, 300, 100}) {
    cache.insert(make_key(1), std::make_shared<std::size_t>(size), size, false);
  }
  EXPECT_EQ(*static_cast<const std::size_t*>(cache.find(make_key(1)).get()), 300);
}

TEST(MemoryCache, keeps_working_set_and_metadata_during_scan) {
  MemoryCache cache(kCapacity);
  scan_entries(cache, 0, 2000);
  scan_entries(cache, 0, 2000);
  access_entry(cache, 2000, true);
  scan_entries(cache, 10'000, 100'000);
  for (std::uint32_t index = 0; index <= 2000; ++index) ASSERT_TRUE(cache.find(make_key(index)));
}

TEST(MemoryCache, adapts_to_new_working_set) {
  MemoryCache cache(kCapacity);
  for (const std::uint32_t first_index : {0, 10'000}) {
    for (int round = 0; round < 10; ++round) scan_entries(cache, first_index, 2500);
  }
  for (std::uint32_t index = 10'000; index < 12'500; ++index) {
    ASSERT_TRUE(cache.find(make_key(index)));
  }
}

}  // namespace
}  // namespace fenceline
