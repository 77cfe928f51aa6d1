#include "maintenance/index_merge.h"

#include <gtest/gtest.h>

#include <random>

#include "../catalog/tracking_sink.h"
#include "block_storage/partition_writer.h"
#include "catalog/index_coverage.h"
#include "catalog/table_scan.h"
#include "catalog/version_diff.h"
#include "support/result_matchers.h"
#include "transaction/content_disposal.h"

namespace fenceline {
namespace {

constexpr ColumnId kId{1};
constexpr ColumnId kCode{2};
constexpr std::array kColumns = {kId, kCode};
/// Every row group of a load has this code.
constexpr std::int64_t kFrequentCode = 7;
/// The leading bits of an ID are its partition's index.
constexpr int kSerialBitCount = 32;

/// The code and the ID.
using Row = std::pair<std::int64_t, std::int64_t>;

/// A table that is partitioned by its ID, and has an index on the code.
class IndexMergeTest : public testing::Test {
 protected:
  struct Content {
    PartitionContent stored;
    std::vector<Row> rows;
  };

  ~IndexMergeTest() override { runtime_.stop(); }

  void create_table(std::int64_t partition_count, bool has_key = true) {
    const auto definition = std::make_shared<TableDefinition>();
    for (const ColumnId id : kColumns)
      definition->columns.push_back({id, std::to_string(id.value), {TypeId::kBigint}});
    if (has_key) definition->primary_key = {kId};
    definition->indexes = {{"code", {kCode}}};
    definition->partition_method = PartitionMethod::kRange;
    definition->partition_column = kId;
    table_.definition = definition;
    for (std::int64_t index = 0; index < partition_count; ++index) {
      table_.partitions.add_partition(
          {.bounds = {encode_key_value(index << kSerialBitCount),
                      encode_key_value((index + 1) << kSerialBitCount)}});
      contents_.emplace_back();
    }
  }

  template <typename T>
  T run_task(Task<Result<T>> task) {
    return block_on(runtime_.get_io_executor(0), std::move(task)).value();
  }

  WriterServices get_services() { return {cache_, sink_, runtime_, throttle_}; }

  /// Codes are random, and with `code_base` lie within 2^32 of it.
  void append_rows(std::size_t index, std::size_t count, std::int64_t code_base = 0) {
    Content content = contents_[index];
    std::vector<ColumnVector> columns(2, ColumnVector(PhysicalType::kInteger));
    for (std::size_t row = 1; row <= count; ++row) {
      auto code = static_cast<std::int64_t>(random_() >> (code_base == 0 ? 1 : 32)) + code_base;
      if (row % 500 == 0 && code_base == 0) code = kFrequentCode;
      const std::int64_t id = static_cast<std::int64_t>(index) << kSerialBitCount | next_serial_++;
      content.rows.emplace_back(code, id);
      columns[0].append_value(id);
      columns[1].append_value(code);
    }
    const PartitionWriter writer(get_services(), *table_.definition);
    content.stored = run_task(writer.change_rows(content.stored, std::move(columns), {}));
    exchange_content(index, std::move(content));
  }

  Content exchange_content(std::size_t index, Content content) {
    table_.partitions.set_content(index, content.stored);
    return std::exchange(contents_[index], std::move(content));
  }

  void truncate_partition(std::size_t index) {
    discard_content(sink_, exchange_content(index, {}).stored.get_view());
  }

  /// Calls `change` between the step's preparation and its commit. Returns false without a step.
  bool run_step(const std::function<void()>& change = [] {}) {
    const TableVersion base = table_;
    const auto step = run_task(make_index_merge_step(cache_, base, {max_memory_size_, 1}, {}));
    if (!step) return false;
    run_task(step->prepare_result(get_services()));
    change();
    EXPECT_TRUE(step->install_result(table_));
    return true;
  }

  void finish_merges() {
    for (int count = 0; run_step(); ++count) ASSERT_LT(count, 100);
  }

  std::shared_ptr<const IndexCoverage> load_coverage() {
    snapshot_ = table_;
    return run_task(load_index_coverage(cache_, snapshot_, kCode, RequestClass::kLookup));
  }

  /// Checks the rows that have `code` and an ID of at least `min_id`. Returns the row groups read.
  std::size_t check_lookup(std::int64_t code, std::int64_t min_id = 0) {
    std::vector<Row> expected;
    for (const Content& content : contents_) {
      std::ranges::copy_if(content.rows, std::back_inserter(expected), [&](const Row& row) {
        return row.first == code && row.second >= min_id;
      });
    }
    const auto table = std::make_shared<TableVersion>(table_);
    std::size_t row_group_count = 0;
    // The second lookup finds the coverage that the first has cached.
    for (int round = 0; round < 2; ++round) {
      ScanConstraints constraints;
      constraints.add_comparison(kCode, Comparison::kEqual, code);
      if (min_id > 0) constraints.add_comparison(kId, Comparison::kGreaterOrEqual, min_id);
      TableScan scan(cache_, table, kColumns, std::move(constraints));
      if (scan.can_apply_index()) run_task(scan.apply_index());
      const auto locations = run_task(scan.select_row_groups(scan.get_partitions()));
      std::vector<Row> actual;
      for (const RowBatch& batch :
           run_task(scan.read_row_groups(locations, RequestClass::kLookup))) {
        for (std::size_t row = batch.offset; row < batch.offset + batch.row_count; ++row) {
          if (batch.columns[1]->integers[row] == code)
            actual.emplace_back(code, batch.columns[0]->integers[row]);
        }
      }
      EXPECT_EQ(actual, expected);
      row_group_count = locations.size();
    }
    return row_group_count;
  }

  void check_lookups() {
    for (const Content& content : contents_) {
      if (content.rows.empty()) continue;
      check_lookup(content.rows.back().first);
      for (int count = 0; count < 3; ++count)
        check_lookup(content.rows[random_() % content.rows.size()].first);
    }
    check_lookup(kFrequentCode, static_cast<std::int64_t>(random_() % 3) << kSerialBitCount);
  }

  /// The objects that were not discarded must be exactly those that the table references.
  void check_garbage() {
    const ObjectReference version =
        run_task(sink_.add_object(ObjectKind::kTableVersion, encode_table_version(table_)));
    const VersionDiff diff = run_task(diff_versions(store_, {}, {version}, {}));
    EXPECT_EQ(sink_.get_live_objects(), diff.linked | std::views::transform(&ObjectReference::id) |
                                            std::ranges::to<std::set>());
    sink_.discard_object({version});
  }

  std::mt19937_64 random_{1};
  std::int64_t next_serial_ = 0;
  std::size_t max_memory_size_ = 256 << 20;
  TableVersion table_;
  TableVersion snapshot_;
  std::vector<Content> contents_;
  MemoryObjectStore store_;
  TrackingSink sink_{store_};
  RewriteThrottle throttle_{64 << 20};
  Runtime runtime_{1, 2};
  ObjectCache cache_{store_, nullptr, {}};
};

class IndexMergeKeyTest : public IndexMergeTest, public testing::WithParamInterface<bool> {};

TEST_P(IndexMergeKeyTest, finds_every_row_and_keeps_garbage_exact_under_changes) {
  create_table(12, GetParam());
  // The exchanged contents, which can return.
  std::vector<Content> staged(contents_.size());
  const auto change_partition = [&] {
    const std::size_t index = random_() % contents_.size();
    const std::size_t choice = random_() % 8;
    if (choice < 5) return append_rows(index, std::array{1U, 3U, 100U, 4200U, 10'000U}[choice]);
    if (choice == 5) return truncate_partition(index);
    staged[index] = exchange_content(index, staged[index]);
  };
  int step_count = 0;
  for (int round = 0; round < 40; ++round) {
    max_memory_size_ = round % 2 == 0 ? 0 : 256 << 20;
    for (int count = 0; count < 3; ++count) change_partition();
    step_count += run_step(change_partition) ? 1 : 0;
    check_lookups();
  }
  EXPECT_GE(step_count, 12);
  for (const Content& content : staged) discard_content(sink_, content.stored.get_view());
  check_garbage();
  for (std::size_t index = 0; index < contents_.size(); ++index) truncate_partition(index);
  finish_merges();
  EXPECT_TRUE(sink_.get_live_objects().empty());
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutKey, IndexMergeKeyTest, testing::Bool());

TEST_F(IndexMergeTest, searches_a_segment_that_was_absent_during_one_step_of_its_merge) {
  create_table(3);
  for (const auto& [index, count] : {std::pair(0U, 520'000U), {1U, 9000U}, {2U, 40'000U}})
    append_rows(index, count);
  append_rows(1, 40'000);
  ASSERT_TRUE(run_step());
  ASSERT_FALSE(table_.merged_segments.at(0).is_finished);
  check_garbage();
  const Content absent = exchange_content(2, {});
  ASSERT_TRUE(run_step());
  ASSERT_TRUE(table_.merged_segments.at(0).is_finished);
  exchange_content(2, absent);
  for (const Row& row : std::span(absent.rows).first(20)) EXPECT_EQ(check_lookup(row.first), 1U);
  EXPECT_EQ(load_coverage()->uncovered.size(), 1U);
  check_garbage();
}

TEST_F(IndexMergeTest, replaces_the_segments_for_lookups_and_for_caches) {
  create_table(20);
  for (std::size_t index = 0; index < 19; ++index) append_rows(index, 9000);
  const auto list_resident_objects = [&] {
    const ObjectReference version =
        run_task(sink_.add_object(ObjectKind::kTableVersion, encode_table_version(table_)));
    const auto resident = run_task(load_resident_version(cache_, version));
    std::map<std::size_t, std::vector<ObjectReference>> objects;
    for (std::size_t index = 0; index < contents_.size(); ++index) {
      for (const auto& object : list_index_objects(resident->partitions.get_view(index).content))
        objects[index].push_back(object);
    }
    return objects;
  };
  const auto segment_objects = list_resident_objects();
  ASSERT_EQ(segment_objects.size(), 19U);
  finish_merges();
  const ObjectReference shard =
      load_coverage()->merged.at(0).stored->unpack_segment().shards.at(0).object;
  EXPECT_EQ(list_resident_objects(), (decltype(segment_objects){{18, {shard}}}));
  EXPECT_LE(shard.size, 19 * 9000 * 7U);
  for (const auto& [index, objects] : segment_objects)
    store_.put_object(make_stored_object(objects.at(0).id, "unreadable"));
  for (const Row& row : std::span(contents_[5].rows).first(20))
    EXPECT_EQ(check_lookup(row.first), 1U);
}

TEST_F(IndexMergeTest, merges_nothing_if_bounds_select_the_partition) {
  create_table(10);
  for (std::size_t index = 0; index < 10; ++index)
    append_rows(index, 9000, static_cast<std::int64_t>(index + 1) << 32);
  EXPECT_FALSE(run_step());
}

TEST_F(IndexMergeTest, searches_both_partitions_that_share_a_segment) {
  create_table(5);
  for (std::size_t index = 0; index < 4; ++index) append_rows(index, 9000);
  finish_merges();
  exchange_content(4, contents_[3]);
  finish_merges();
  EXPECT_EQ(check_lookup(contents_[3].rows[0].first), 2U);
}

TEST_F(IndexMergeTest, rejects_a_step_whose_index_was_dropped) {
  create_table(3);
  for (std::size_t index = 0; index < 3; ++index) append_rows(index, 9000);
  const auto step = run_task(make_index_merge_step(cache_, table_, {max_memory_size_}, {}));
  run_task(step->prepare_result(get_services()));
  TableVersion current = table_;
  current.definition = std::make_shared<TableDefinition>();
  EXPECT_FALSE(step->install_result(current));
}

}  // namespace
}  // namespace fenceline
