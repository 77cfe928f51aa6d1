#include <algorithm>
#include <map>
#include <random>

#include "catalog/catalog.h"
#include "catalog/table_version.h"
#include "support/memory_object_store.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

constexpr std::int64_t kWidth = 10;

/// Covers [kWidth * number, kWidth * number + 7).
Partition make_partition(std::int64_t number) {
  return {std::to_string(number),
          {encode_key_value(kWidth * number), encode_key_value(kWidth * number + 7)}};
}

/// Maps a partition's number to its row count.
using Model = std::map<std::int64_t, std::uint64_t>;

Model read_map(const PartitionMap& map) {
  Model model;
  for (std::size_t index = 0; index < map.size(); ++index) {
    EXPECT_TRUE(model.empty() || model.rbegin()->first < std::stoll(map[index].name));
    model[std::stoll(map[index].name)] = map[index].content.row_count;
  }
  return model;
}

TEST(PartitionMap, matches_model_and_shares_untouched_pages) {
  std::mt19937_64 random(1);
  PartitionMap map;
  Model model;
  for (int step = 0; step < 4000; ++step) {
    const PartitionMap old_map = map;
    const Model old_model = model;
    const auto number = static_cast<std::int64_t>(random() % 1500);
    const std::optional<std::size_t> index = map.find_by_name(std::to_string(number));
    ASSERT_EQ(index.has_value(), model.contains(number));
    ASSERT_EQ(map.find_by_value(encode_key_value(kWidth * number + 6)), index);
    ASSERT_EQ(map.find_by_value(encode_key_value(kWidth * number + 7)), std::nullopt);
    std::vector<std::size_t> overlapping;
    map.find_overlapping(
        {encode_key_value(kWidth * number + 7), encode_key_value(kWidth * (number + 40))},
        overlapping);
    ASSERT_EQ(std::ssize(overlapping),
              std::distance(model.upper_bound(number), model.lower_bound(number + 40)));

    if (!index) {
      map.add_partition(make_partition(number));
      model[number] = 0;
    } else if (random() % 2 == 0) {
      map.remove_partition(*index);
      model.erase(number);
    } else {
      map.set_content(*index, {.row_count = model[number] = random()});
    }
    const auto is_new = [&](const auto& page) {
      return !std::ranges::contains(old_map.get_pages(), page);
    };
    ASSERT_LE(std::ranges::count_if(map.get_pages(), is_new), 2);
    if (step % 20 != 0) continue;
    ASSERT_EQ(read_map(map), model);
    ASSERT_EQ(read_map(old_map), old_model);
  }
  EXPECT_GT(map.get_pages().size(), 4);

  std::vector<std::shared_ptr<const PartitionPage>> pages;
  for (const auto& page : map.get_pages()) {
    pages.push_back(std::make_shared<PartitionPage>(
        expect_ok(decode_partition_page(encode_partition_page(*page)))));
  }
  EXPECT_EQ(read_map(PartitionMap(pages)), model);
}

TEST(PartitionMap, divides_page_when_contents_grow) {
  PartitionMap map;
  for (std::int64_t number = 0; number < 100; ++number) map.add_partition(make_partition(number));
  for (std::size_t index = 0; index < map.size(); ++index)
    map.set_content(index, {.row_count = index + 1, .manifest_list = std::string(5000, 'x')});
  for (const auto& page : map.get_pages())
    EXPECT_LE(page->get_records().size(), PartitionMap::kMaxPageSize);
  ASSERT_EQ(map.size(), 100);
  for (const auto& [number, row_count] : read_map(map)) EXPECT_EQ(row_count, number + 1);
}

TableChange make_change(std::uint64_t id, const std::string& name) {
  return {TableId{id}, std::nullopt, TableEntry{TableId{id}, {"public", name}, {name + "_pkey"}}};
}

TEST(CatalogSnapshot, swaps_names_in_one_commit_and_keeps_old_snapshot) {
  const auto first =
      CatalogSnapshot().apply_changes(Lsn{1}, std::array{make_change(1, "a"), make_change(2, "b")});
  const auto second =
      first.apply_changes(Lsn{2}, std::array{make_change(1, "b"), make_change(2, "a")});
  const auto third = second.apply_changes(Lsn{3}, std::array{TableChange{TableId{1}}});
  EXPECT_EQ(first.find_relation({"public", "a"})->id, TableId{1});
  EXPECT_EQ(second.find_relation({"public", "a"})->id, TableId{2});
  EXPECT_EQ(second.find_relation({"public", "b_pkey"})->id, TableId{1});
  EXPECT_EQ(third.find_relation({"public", "b_pkey"}), nullptr);
  EXPECT_EQ(third.list_tables().size(), 1);
}

TEST(Catalog, releases_replaced_version_once_no_snapshot_names_it) {
  MemoryObjectStore store;
  ObjectCache cache(store, nullptr, {});
  Catalog catalog(cache);
  const StoredObject version = make_stored_object({}, "version");
  cache.get_memory().insert_object(version);
  TableChange creation = make_change(1, "a");
  creation.new_entry->version = version.reference;
  catalog.apply_commit(Lsn{1}, {&creation, 1});
  std::shared_ptr<const CatalogSnapshot> pinned = catalog.get_snapshot();
  catalog.apply_commit(Lsn{2}, std::array{TableChange{TableId{1}, version.reference}});
  catalog.release_replaced_versions();
  EXPECT_TRUE(cache.get_memory().find_bytes(version.reference.get_extent()));
  pinned.reset();
  catalog.release_replaced_versions();
  EXPECT_FALSE(cache.get_memory().find_bytes(version.reference.get_extent()));
}

}  // namespace
}  // namespace fenceline
