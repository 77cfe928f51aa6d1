#include "block_storage/partition_index.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <set>

#include "block_storage/index_shard.h"
#include "block_storage/index_writer.h"
#include "support/value_generator.h"

namespace fenceline {
namespace {

using Entry = std::tuple<std::uint64_t, std::string, std::string, std::uint32_t>;

int draw_hash_bit_count() {
  return kMinHashBitCount + draw_integer(kMaxHashBitCount - kMinHashBitCount + 1);
}

TEST(HashFilter, contains_its_hashes_and_few_others) {
  std::mt19937_64 random(1);
  for (const std::size_t count : {0U, 1U, 2U, 31U, 32U, 33U, 1000U, 8192U}) {
    // The hashes of one filter share their leading bits.
    const auto draw_hash = [&] { return random() >> 8; };
    std::vector<std::uint64_t> hashes(count);
    std::ranges::generate(hashes, draw_hash);
    const std::string filter = encode_hash_filter(hashes);
    EXPECT_LE(filter.size(), count * (count <= 4096 ? 18 : 14) / 8 + 4);
    for (const std::uint64_t hash : hashes) ASSERT_TRUE(may_contain_hash(filter, hash)) << count;
    int false_positive_count = 0;
    for (int attempt = 0; attempt < 40'960; ++attempt)
      false_positive_count += may_contain_hash(filter, draw_hash()) ? 1 : 0;
    EXPECT_LE(false_positive_count, count <= 4096 ? 5 : 30) << count;
  }
}

TEST(HashFilter, excludes_nothing_if_it_is_absent_or_truncated) {
  EXPECT_TRUE(may_contain_hash("", 1));
  const std::string filter = encode_hash_filter({0});
  ASSERT_FALSE(may_contain_hash(filter, ~std::uint64_t{0}));
  EXPECT_TRUE(may_contain_hash(filter.substr(0, filter.size() - 1), ~std::uint64_t{0}));
}

TEST(IndexShard, returns_each_entry_by_its_hash_and_by_a_scan) {
  check_property([] {
    const int shard_bit_count = draw_integer(14);
    const SegmentLayout layout{shard_bit_count + draw_integer(6), shard_bit_count,
                               draw_hash_bit_count(), draw_boolean()};
    std::mt19937_64 random(draw_integer<std::uint64_t>());
    const std::uint64_t mask = ~std::uint64_t{0} >> shard_bit_count;
    const std::uint64_t first_hash = random() & ~mask;
    ShardEncoder encoder(layout, get_hash_prefix(first_hash, shard_bit_count));
    std::multiset<Entry> entries;
    for (const std::string& first : draw_list(0, 60, draw_bytes)) {
      const std::uint64_t hash = first_hash | (random() & mask);
      for (const std::string& last : {first, first + draw_bytes(), draw_bytes()}) {
        const auto source = draw_integer<std::uint32_t>();
        encoder.add_entry({hash, first, last, source});
        entries.emplace(truncate_hash(hash, layout.hash_bit_count), first, last, source);
      }
    }
    const EncodedShard shard = std::move(encoder).finish();
    const std::string_view bytes = shard.bytes;
    const auto get_bytes = [&](const Extent& extent) {
      RC_ASSERT(verify_extent(extent, bytes.substr(extent.offset, extent.size)).has_value());
      return bytes.substr(extent.offset, extent.size);
    };
    const ShardDirectory directory =
        ShardDirectory::parse_directory({}, bytes.substr(bytes.size() - shard.directory_size))
            .value();
    std::multiset<Entry> found;
    const auto add_entry = [&](const IndexEntry& entry) {
      found.emplace(entry.hash, entry.first, entry.last, entry.source);
    };
    RC_ASSERT(directory.scan_entries(bytes, first_hash, first_hash | mask, add_entry).has_value());
    RC_ASSERT((std::exchange(found, {}) == entries));
    for (const std::uint64_t hash : entries | std::views::keys | std::ranges::to<std::set>()) {
      const std::optional<Extent> filter = directory.locate_filter(hash);
      RC_ASSERT(
          may_contain_hash(filter ? get_bytes(*filter) : directory.get_inline_filter(), hash));
      const std::string_view page = get_bytes(directory.locate_page(hash));
      RC_ASSERT(directory.find_entries(page, hash, add_entry).has_value());
    }
    RC_ASSERT((found == entries));
  });
}

TEST(IndexShard, locates_and_verifies_the_pages_of_a_large_merged_segment_without_its_directory) {
  const SegmentLayout layout{16, 7, kMaxHashBitCount, /*has_filters=*/false};
  const ObjectId object{.kind = ObjectKind::kIndex};
  constexpr std::uint64_t kEntryCount = 1 << 15;
  const auto get_hash = [](std::uint64_t index) { return index << (64 - 7 - 15); };
  const auto encode_shard = [&](const std::string& key, int repetition_count) {
    ShardEncoder encoder(layout, 0);
    for (std::uint64_t index = 0; index < kEntryCount; ++index)
      encoder.add_entry({get_hash(index), key, key});
    for (int count = 0; count < repetition_count; ++count) encoder.add_entry({0, key, key});
    EncodedShard shard = std::move(encoder).finish();
    const Extent extent{object, shard.bytes.size() - shard.directory_size, shard.directory_size,
                        shard.directory_checksum};
    return std::pair(std::move(shard.bytes), extent);
  };
  EXPECT_FALSE(
      ShardDirectory::derive_directory(encode_shard("a", 100).second, 7, kMaxHashBitCount));

  const auto [bytes, extent] = encode_shard("a", 0);
  const std::string other_bytes = encode_shard("b", 0).first;
  const ShardDirectory derived =
      ShardDirectory::derive_directory(extent, 7, kMaxHashBitCount).value();
  const ShardDirectory parsed =
      ShardDirectory::parse_directory(object, std::string_view(bytes).substr(extent.offset))
          .value();
  std::uint64_t match_count = 0;
  const auto count_match = [&](const IndexEntry& entry) {
    match_count += entry.first == "a" ? 1 : 0;
  };
  ASSERT_TRUE(parsed.scan_entries(bytes, 0, get_hash(kEntryCount) - 1, count_match));
  EXPECT_EQ(std::exchange(match_count, 0), kEntryCount);
  for (std::uint64_t index = 64; index < kEntryCount; index += 61) {
    const Extent slot = derived.locate_page(get_hash(index));
    ASSERT_TRUE(slot == parsed.locate_page(get_hash(index)));
    std::string page = bytes.substr(slot.offset, slot.size);
    ASSERT_TRUE(verify_extent(slot, page));
    ASSERT_TRUE(derived.find_entries(page, get_hash(index), count_match));
    ASSERT_EQ(std::exchange(match_count, 0), 1);
    ASSERT_FALSE(verify_extent(slot, bytes.substr(0, slot.size)));
    ASSERT_FALSE(verify_extent(slot, other_bytes.substr(slot.offset, slot.size)));
    page[index % page.size()] ^= 1;
    ASSERT_FALSE(verify_extent(slot, page));
  }
}

TEST(IndexPage, round_trips_keys_with_common_bytes_and_survives_damage) {
  check_property([] {
    std::mt19937_64 random(draw_integer<std::uint64_t>());
    const PageLayout layout{draw_integer(32), draw_hash_bit_count()};
    const std::uint64_t mask = ~std::uint64_t{0} >> layout.page_bit_count;
    const std::uint64_t first_hash = random() & ~mask;
    const std::string prefix = draw_bytes();
    const auto draw_key = [&] {
      std::string key = prefix;
      for (auto size = random() % (random() % 16 == 0 ? 60 : 4); size > 0; --size)
        key += static_cast<char>(random() % (key.size() % 2 == 0 ? 256 : 3));
      return key;
    };
    std::vector<Entry> expected(draw_integer(1500U));
    for (auto& [hash, first, last, source] : expected) {
      const std::uint64_t bits = std::array{random(), random(), 0UL, mask}[random() % 4];
      hash = truncate_hash(first_hash | (bits & mask), layout.hash_bit_count);
      first = draw_key();
      last = random() % 8 == 0 ? draw_key() : first;
      source = static_cast<std::uint32_t>(random() % 120);
    }
    std::ranges::sort(expected);
    std::vector<IndexEntry> entries;
    for (const auto& [hash, first, last, source] : expected)
      entries.push_back({hash, first, last, source});
    std::string page = encode_index_page(entries, layout);
    std::vector<Entry> found;
    const auto add_entry = [&](const IndexEntry& entry) {
      found.emplace_back(entry.hash, entry.first, entry.last, entry.source);
    };
    RC_ASSERT(visit_page_entries(page, layout, {first_hash, true}, add_entry).has_value());
    RC_ASSERT((std::exchange(found, {}) == expected));
    for (const std::uint64_t hash : expected | std::views::keys | std::ranges::to<std::set>())
      RC_ASSERT(visit_page_entries(page, layout, {hash}, add_entry).has_value());
    RC_ASSERT((std::exchange(found, {}) == expected));
    page[random() % page.size()] = static_cast<char>(random());
    std::ignore = visit_page_entries(page, layout, {first_hash, true}, add_entry);
    RC_ASSERT(found.size() <= 8 * page.size());
  });
}

IndexSegment draw_segment() {
  IndexSegment segment{draw_integer<std::uint64_t>(), {}, draw_hash_bit_count()};
  for (int count = 1 << draw_integer(3); count > 0; --count) {
    const ObjectReference object = draw_reference(ObjectKind::kIndex);
    Extent directory = draw_extent(object.id);
    directory.offset = object.size - directory.size;
    segment.shards.push_back({object, directory});
  }
  return segment;
}

TEST(PartitionIndex, round_trips_and_lists_the_objects_of_a_hash_interval) {
  check_property([] {
    const std::vector<PartitionIndex> indexes = draw_list(0, 3, [] {
      return PartitionIndex{{draw_integer<std::uint32_t>()},
                            draw_boolean(),
                            draw_integer<std::uint64_t>(),
                            draw_bytes(),
                            draw_list(0, 3, draw_segment),
                            std::nullopt,
                            draw_bytes()};
    });
    const std::string packed = pack_indexes(indexes);
    RC_ASSERT((unpack_indexes(packed) == indexes));
    const std::uint64_t hash = std::mt19937_64(draw_integer<std::uint64_t>())();
    std::vector<ObjectReference> expected;
    for (const PartitionIndex& index : indexes) {
      for (const IndexSegment& segment : index.segments) {
        expected.push_back(segment.select_shard(hash).object);
        const std::string bytes = pack_segments({&segment, 1});
        RC_ASSERT((list_segments(bytes).at(0).select_shard(hash) == segment.select_shard(hash)));
      }
    }
    RC_ASSERT((list_index_objects({.indexes = packed}, {hash, hash}) == expected));
  });
}

TEST(PartitionIndex, is_rebuilt_if_many_entries_have_the_short_hashes_of_format_2) {
  const auto needs_build = [](std::uint64_t entry_count, int hash_bit_count) {
    const IndexSegment segment{entry_count, {{}}, hash_bit_count};
    const std::string indexes =
        pack_indexes({{{.column = {1}, .is_ordered = false, .segments = {segment, segment}}}});
    return needs_index_build({.row_count = 2 * entry_count, .indexes = indexes}, {1});
  };
  EXPECT_TRUE(needs_build(10'000'000, kMinHashBitCount));
  EXPECT_FALSE(needs_build(10'000'000, kMaxHashBitCount));
  EXPECT_FALSE(needs_build(1'000'000, kMinHashBitCount));
}

TEST(ManifestList, visits_the_manifests_that_overlap_key_ranges) {
  check_property([] {
    const auto draw_keys = [](int max_count) {
      const auto draw_key = [] { return encode_key_value(std::int64_t{draw_integer(60)}); };
      return draw_list(0, max_count, draw_key) | std::ranges::to<std::set>();
    };
    const bool has_key = draw_boolean();
    PartitionContent content;
    for (const EncodedKey& key : draw_keys(40))
      content.append_manifest({.row_count = 3, .last_key = has_key ? key : std::string_view()});
    std::vector<KeyRange> ranges;
    for (const EncodedKey& key : draw_keys(9)) {
      if (ranges.empty() || ranges.back().upper) {
        ranges.push_back({key});
      } else {
        ranges.back().upper = key;
      }
    }
    ContentView view = content.get_view();
    const auto list_matches = [&] {
      std::vector<std::pair<std::uint64_t, std::string>> matches;
      view.visit_manifests(ranges, [&](const ManifestEntry& entry, std::string_view previous_key) {
        matches.emplace_back(entry.first_row, previous_key);
      });
      return matches;
    };
    std::vector<std::pair<std::uint64_t, std::string>> expected;
    std::string_view previous_key;
    for (const ManifestEntry& entry : view.list_manifests()) {
      const auto overlaps = [&](const KeyRange& range) {
        return !has_key ||
               (range.lower <= entry.last_key && (!range.upper || previous_key < *range.upper));
      };
      if (std::ranges::any_of(ranges, overlaps))
        expected.emplace_back(entry.first_row, previous_key);
      previous_key = entry.last_key;
    }
    RC_ASSERT((list_matches() == expected));
    const std::vector<ManifestPosition> positions = list_manifest_positions(view.manifest_list);
    view.manifest_positions = positions;
    RC_ASSERT((list_matches() == expected));
  });
}

TEST(SegmentMerging, keeps_few_segments_and_copies_an_entry_rarely) {
  for (const std::uint64_t step : {1U, 100U, 20'000U, 250'000U}) {
    const std::uint64_t total = std::min<std::uint64_t>(step * 50'000, 15'000'000);
    std::vector<std::uint64_t> counts;
    std::uint64_t written_count = 0;
    for (std::uint64_t added = 0; added < total; added += step) {
      counts.push_back(step);
      const auto first = counts.end() - static_cast<std::ptrdiff_t>(count_merged_segments(counts));
      *first = std::accumulate(first, counts.end(), std::uint64_t{0});
      written_count += *first;
      counts.erase(first + 1, counts.end());
      ASSERT_LE(counts.size(), 12U) << step;
    }
    // A tiny change rewrites a segment of up to 2,048 entries.
    EXPECT_LE(written_count, total * 12 + total / step * 2048) << step;
    if (step == 250'000) {
      EXPECT_LE(written_count, total * 5);
    }
  }
}

}  // namespace
}  // namespace fenceline
