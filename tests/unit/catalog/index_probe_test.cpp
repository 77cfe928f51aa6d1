#include "catalog/index_probe.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "block_storage/index_backfill.h"
#include "block_storage/manifest_writer.h"
#include "block_storage/partition_writer.h"
#include "cache/peer_server.h"
#include "catalog/table_scan.h"
#include "support/memory_network.h"
#include "support/result_matchers.h"
#include "tracking_sink.h"

namespace fenceline {
namespace {

constexpr ColumnId kId{1};
constexpr ColumnId kCode{2};
constexpr std::array kColumns = {kId, kCode};
/// Enough for the next rows to begin a new block.
constexpr std::size_t kBlockRowCount = 270'000;

/// The ID and the code.
using Row = std::pair<std::int64_t, std::int64_t>;

CacheOptions make_client_options() {
  CacheOptions options{.peer_timeouts = {std::chrono::seconds(30), std::chrono::seconds(60)}};
  options.slice_reads = SliceReads::kAlways;
  return options;
}

/// One partition with an index on the code. The parameter says whether the ID is its primary key.
class IndexProbeTest : public testing::TestWithParam<bool> {
 protected:
  IndexProbeTest() {
    for (const ColumnId id : kColumns)
      definition_->columns.push_back({id, std::to_string(id.value), {TypeId::kBigint}});
    if (GetParam()) definition_->primary_key = {kId};
    definition_->indexes = {{"code", {kCode}}};
  }
  ~IndexProbeTest() override { runtime_.stop(); }

  template <typename T>
  T run_task(Task<Result<T>> task) {
    return expect_ok(block_on(runtime_.get_io_executor(0), std::move(task)));
  }

  PartitionWriter make_writer() { return {{owner_, sink_, runtime_, throttle_}, *definition_}; }

  /// Returns new rows with random codes, and with IDs that are random or follow all others.
  std::vector<Row> draw_rows(std::size_t count, bool is_append) {
    std::vector<Row> rows;
    while (rows.size() < count) {
      const auto code = static_cast<std::int64_t>(random_() >> 1);
      // The low bits keep the IDs distinct.
      const std::int64_t position = is_append ? 1 << 20 : code % (1 << 20);
      rows.emplace_back(position << 24 | next_serial_++, code);
    }
    return rows;
  }

  void change_rows(const std::vector<Row>& inserted, const std::set<std::uint64_t>& deleted = {}) {
    std::vector<ColumnVector> columns(2, ColumnVector(PhysicalType::kInteger));
    for (const auto& [id, code] : inserted) {
      columns[0].append_value(id);
      columns[1].append_value(code);
    }
    const std::vector<std::uint64_t> ordinals(deleted.begin(), deleted.end());
    content_ = run_task(make_writer().change_rows(content_, std::move(columns), ordinals));
    std::uint64_t ordinal = 0;
    std::erase_if(rows_, [&](const Row&) { return deleted.contains(ordinal++); });
    rows_.insert(rows_.end(), inserted.begin(), inserted.end());
    if (GetParam() && !std::ranges::is_sorted(rows_)) std::ranges::stable_sort(rows_);
  }

  TableScan make_scan(ObjectCache& cache, std::int64_t code) {
    auto table = std::make_shared<TableVersion>(definition_);
    table->partitions.add_partition({.content = content_});
    ScanConstraints constraints;
    constraints.add_comparison(kCode, Comparison::kEqual, code);
    return {cache, std::move(table), kColumns, std::move(constraints)};
  }

  /// Checks the rows that have `code`, and returns the number of row groups that were read.
  std::size_t check_lookup(std::int64_t code) {
    TableScan scan = make_scan(owner_, code);
    if (scan.can_apply_index()) apply_index(scan);
    const auto locations = run_task(scan.select_row_groups(scan.get_partitions()));
    std::vector<Row> actual;
    for (const RowBatch& batch : run_task(scan.read_row_groups(locations, RequestClass::kLookup))) {
      for (std::size_t row = batch.offset; row < batch.offset + batch.row_count; ++row) {
        if (batch.columns[1]->integers[row] == code)
          actual.emplace_back(batch.columns[0]->integers[row], code);
      }
    }
    const auto has_code = [&](const Row& row) { return row.second == code; };
    EXPECT_EQ(actual, rows_ | std::views::filter(has_code) | std::ranges::to<std::vector>());
    return locations.size();
  }

  void apply_index(TableScan& scan) {
    EXPECT_TRUE(block_on(runtime_.get_io_executor(0), scan.apply_index()).has_value());
  }

  /// The objects that were not discarded must be exactly those that the content references.
  void check_garbage() {
    std::set<ObjectId> referenced;
    const std::vector<ObjectReference> objects = list_content_objects(content_.get_view()).value();
    for (const ObjectReference& object : objects) referenced.insert(object.id);
    const ManifestEntries manifests = content_.get_view().list_manifests();
    for (const ManifestBlock& stored : run_task(load_manifest_blocks(owner_, manifests))) {
      for (std::size_t index = 0; index < stored.block.get_file_count(); ++index)
        referenced.insert(stored.block.get_file(index).id);
    }
    EXPECT_EQ(sink_.get_live_objects(), referenced);
  }

  /// Loads `rows` without the index, as one block and one manifest for each `kBlockRowCount` rows.
  void load_and_start_backfill(const std::vector<Row>& rows) {
    const std::vector<IndexDefinition> indexes = std::exchange(definition_->indexes, {});
    for (const auto part : rows | std::views::chunk(kBlockRowCount))
      change_rows({part.begin(), part.end()});
    const ManifestEntries entries = content_.get_view().list_manifests();
    PartitionContent divided;
    for (const ManifestBlock& stored : run_task(load_manifest_blocks(owner_, entries))) {
      std::string bytes = encode_manifest({&stored, 1}, sink_.get_transaction_id());
      const ObjectReference object =
          run_task(sink_.add_object(ObjectKind::kManifest, std::move(bytes)));
      append_manifest_entry(*definition_, object, {&stored, 1}, divided);
    }
    for (const ManifestEntry& entry : entries) sink_.discard_object({entry.object});
    definition_->indexes = indexes;
    content_ = start_backfill(*definition_, std::move(divided), {Epoch{1}, 0});
  }

  /// Returns a step of one block.
  IndexBackfill prepare_backfill_step() {
    IndexBackfill step(*definition_, content_);
    auto writing = step.write_segments({owner_, sink_, runtime_, throttle_}, 0);
    EXPECT_TRUE(block_on(runtime_.get_io_executor(0), std::move(writing)).has_value());
    return step;
  }

  std::optional<PartitionContent> install_backfill_step(IndexBackfill& step) {
    return run_task(
        step.install_segments({owner_, sink_, runtime_, throttle_}, *definition_, content_));
  }

  PartitionIndex get_index() const { return unpack_indexes(content_.indexes).at(0); }
  std::int64_t draw_stored_code() { return rows_[random_() % rows_.size()].second; }

  std::mt19937_64 random_{1};
  std::int64_t next_serial_ = 0;
  std::shared_ptr<TableDefinition> definition_ = std::make_shared<TableDefinition>();
  PartitionContent content_;
  /// In stored order.
  std::vector<Row> rows_;
  MemoryObjectStore store_;
  MemoryObjectStore empty_store_;
  TrackingSink sink_{store_};
  RewriteThrottle throttle_{64 << 20};
  Runtime runtime_{1, 2};
  MemoryNetwork network_{runtime_.get_io_executor(0)};
  ObjectCache owner_{store_, nullptr, {}};
  ObjectCache client_{empty_store_, &network_, make_client_options()};
};

TEST_P(IndexProbeTest, finds_every_row_and_bounds_its_size_under_random_changes) {
  std::size_t lookup_count = 0;
  std::size_t row_group_count = 0;
  std::size_t max_segment_count = 0;
  for (int step = 0; step < 120; ++step) {
    const std::size_t count = std::array{0U, 1U, 1U, 30U, 700U, 5000U}[random_() % 6];
    std::vector<Row> inserted = draw_rows(count, random_() % 2 == 0);
    if (!rows_.empty() && count > 1) inserted.back().second = draw_stored_code();
    std::set<std::uint64_t> deleted;
    const std::size_t deleted_count = step % 40 == 39 ? 8 * rows_.size() : random_() % 3 * 20;
    for (std::size_t index = 0; index < deleted_count && !rows_.empty(); ++index)
      deleted.insert(random_() % rows_.size());
    if (inserted.empty() && deleted.empty()) continue;
    std::vector<std::int64_t> codes;
    if (!deleted.empty()) codes.push_back(rows_[*deleted.begin()].second);
    if (!inserted.empty()) codes.insert(codes.end(), {inserted[0].second, inserted.back().second});
    change_rows(inserted, deleted);
    check_garbage();
    if (rows_.empty()) continue;
    while (codes.size() < 12) codes.push_back(draw_stored_code());
    for (const std::int64_t code : codes) row_group_count += check_lookup(code);
    lookup_count += codes.size();
    std::uint64_t entry_count = 0;
    for (const IndexSegment& segment : get_index().segments) entry_count += segment.entry_count;
    ASSERT_LE(entry_count, rows_.size() * 3 / 2);
    max_segment_count = std::max(max_segment_count, get_index().segments.size());
  }
  EXPECT_LE(row_group_count, lookup_count * 5 / 4);
  EXPECT_LE(max_segment_count, 6U);
  if (GetParam()) {
    EXPECT_GE(max_segment_count, 3U);
  }
}

TEST_P(IndexProbeTest, merges_and_rebuilds_segments_of_several_shards) {
  for (int batch = 0; batch < 4; ++batch) change_rows(draw_rows(300'000, true));
  const auto check_index = [&] {
    ASSERT_GT(get_index().segments.front().shards.size(), 1U);
    for (int count = 0; count < 20; ++count) EXPECT_EQ(check_lookup(draw_stored_code()), 1U);
    check_garbage();
  };
  check_index();
  const std::vector<IndexDefinition> indexes = std::exchange(definition_->indexes, {});
  content_.indexes = pack_indexes(discard_unused_indexes(sink_, *definition_, content_.indexes));
  EXPECT_EQ(content_.indexes, "");
  check_garbage();
  definition_->indexes = indexes;
  content_ = run_task(make_writer().build_indexes(content_));
  check_index();
}

TEST_P(IndexProbeTest, backfill_finds_every_row_under_changes_during_each_step) {
  load_and_start_backfill(draw_rows(4 * kBlockRowCount, true));
  std::vector<std::int64_t> codes;
  int step_count = 0;
  for (; get_index().backfill; ++step_count) {
    ASSERT_LT(step_count, 10);
    EXPECT_FALSE(make_scan(owner_, 1).can_apply_index());
    IndexBackfill step = prepare_backfill_step();
    // A deletion from the first block moves all others, and one at the cursor replaces the step's.
    std::set<std::uint64_t> deleted{0, 1, 2};
    if (step_count == 1) deleted.insert(get_index().backfill->remaining_row_count - 1000);
    std::vector<Row> inserted = draw_rows(3000, true);
    // This row updates a deleted one.
    inserted.front().first = rows_[*deleted.rbegin()].first;
    change_rows(inserted, deleted);
    codes.insert(codes.end(), {inserted.front().second, inserted.back().second});
    content_ = install_backfill_step(step).value();
    check_garbage();
  }
  EXPECT_GE(step_count, 4);
  for (const Row& row : rows_ | std::views::stride(9973)) codes.push_back(row.second);
  for (const std::int64_t code : codes) EXPECT_LE(check_lookup(code), 2U);
}

TEST_P(IndexProbeTest, backfill_gives_an_ordered_column_its_bounds) {
  std::vector<Row> rows = draw_rows(2 * kBlockRowCount, true);
  for (auto& [id, code] : rows) code = id;
  load_and_start_backfill(rows);
  for (bool is_first = true; get_index().backfill; is_first = false) {
    IndexBackfill step = prepare_backfill_step();
    if (is_first) change_rows({}, {rows_.size() - 5000});
    content_ = install_backfill_step(step).value();
  }
  EXPECT_TRUE(get_index().is_ordered);
  EXPECT_TRUE(make_scan(owner_, 1).get_partitions().empty());
  EXPECT_EQ(check_lookup(draw_stored_code()), 1U);
}

TEST_P(IndexProbeTest, backfill_rejects_a_step_that_precedes_an_exchange) {
  load_and_start_backfill(draw_rows(kBlockRowCount, true));
  IndexBackfill step = prepare_backfill_step();
  content_ = run_task(make_writer().adopt_content(content_, *definition_));
  EXPECT_FALSE(install_backfill_step(step));
}

TEST_P(IndexProbeTest, compacts_the_segments_of_a_load) {
  for (const std::size_t count : {200'000U, 30'000U}) change_rows(draw_rows(count, true));
  if (GetParam()) {
    ASSERT_EQ(get_index().segments.size(), 2U);
  }
  content_ = run_task(compact_indexes({owner_, sink_, runtime_, throttle_}, content_));
  EXPECT_EQ(get_index().segments.size(), 1U);
  for (const Row& row : {rows_.front(), rows_.back()}) EXPECT_EQ(check_lookup(row.second), 1U);
  check_garbage();
}

TEST_P(IndexProbeTest, gives_a_small_ordered_partition_only_an_inline_filter) {
  std::vector<Row> rows;
  for (std::int64_t id = 0; id < 4000; ++id) rows.emplace_back(id, id * 2);
  change_rows(rows);
  change_rows({{4000, 8000}}, {0});
  EXPECT_TRUE(list_index_objects(content_.get_view()).empty());
  EXPECT_EQ(check_lookup(8000), 1U);
  EXPECT_EQ(check_lookup(2500), 1U);
  EXPECT_EQ(check_lookup(2501), 0U);
}

/// Without a key, all rows of a changed block get new entries.
class KeyedIndexProbeTest : public IndexProbeTest {};
INSTANTIATE_TEST_SUITE_P(WithKey, KeyedIndexProbeTest, testing::Values(true));

TEST_P(KeyedIndexProbeTest, writes_no_index_object_for_most_single_row_inserts) {
  change_rows(draw_rows(20'000, false));
  std::set<ObjectId> index_ids;
  std::vector<std::int64_t> codes;
  for (int count = 0; count < 100; ++count) {
    const std::vector<Row> rows = draw_rows(1, false);
    change_rows(rows);
    EXPECT_EQ(check_lookup(codes.emplace_back(rows[0].second)), 1U);
    for (const auto& object : list_index_objects(content_.get_view())) index_ids.insert(object.id);
  }
  EXPECT_EQ(index_ids.size(), 2U);
  for (const std::int64_t code : codes) EXPECT_EQ(check_lookup(code), 1U);
}

TEST_P(KeyedIndexProbeTest, locates_a_value_by_its_whole_first_key_column) {
  std::vector<Row> rows = draw_rows(20'000, true);
  change_rows(rows);
  for (const auto& [id, code] : rows | std::views::stride(499)) {
    TableScan scan = make_scan(owner_, code);
    apply_index(scan);
    const std::vector<ManifestCandidate> manifests = scan.select_manifests(scan.get_partitions());
    EXPECT_EQ(manifests.at(0).search_ranges.front().lower, encode_key_value(id));
  }
}

TEST_P(IndexProbeTest, skips_the_index_while_bounds_locate_the_values) {
  std::vector<Row> rows;
  for (std::int64_t id = 0; id < 30'000; ++id) rows.emplace_back(id * 2, id);
  change_rows(rows);
  EXPECT_FALSE(make_scan(owner_, 20'000).can_apply_index());
  EXPECT_EQ(check_lookup(20'000), 1U);
  change_rows(draw_rows(5000, true));
  EXPECT_TRUE(make_scan(owner_, 20'000).can_apply_index());
}

TEST_P(IndexProbeTest, finds_a_value_that_every_row_group_has) {
  std::vector<Row> rows = draw_rows(30'000, false);
  for (Row& row : rows) row.second %= 3;
  change_rows(rows);
  EXPECT_EQ(get_index().segments.at(0).entry_count, 90U);
  EXPECT_EQ(check_lookup(1), 30U);
}

TEST_P(IndexProbeTest, sends_one_message_for_all_segments_and_caches_the_reply) {
  change_rows(draw_rows(40'000, true));
  change_rows(draw_rows(200, true));
  std::atomic<int> message_count = 0;
  const auto answer = [&](std::string body, RequestOptions options) {
    ++message_count;
    return answer_index_probe(owner_, std::move(body), options);
  };
  serve_peers(network_, {{PeerRequestKind::kIndexProbe, answer}}, owner_.get_pool());
  client_.get_pool().set_members(std::array{PoolMember{{"owner", 1}}}, {{"client", 1}});
  for (const std::int64_t code : {rows_[5].second, rows_[5].second, rows_[5].second + 1}) {
    TableScan scan = make_scan(client_, code);
    apply_index(scan);
    EXPECT_EQ(scan.get_partitions().size(), code == rows_[5].second ? 1U : 0U);
  }
  EXPECT_EQ(message_count, 2);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutKey, IndexProbeTest, testing::Bool());

}  // namespace
}  // namespace fenceline
