#include "residency/filler.h"

#include <gtest/gtest.h>

#include <boost/asio/post.hpp>
#include <random>

#include "block_storage/chunk_decoder.h"
#include "block_storage/index_shard.h"
#include "block_storage/manifest_section.h"
#include "block_storage/partition_writer.h"
#include "cache/peer_server.h"
#include "cache/piece_reader.h"
#include "cache/row_group_reads.h"
#include "common/concurrency.h"
#include "residency/omitted_indexes.h"
#include "support/memory_network.h"
#include "support/memory_object_store.h"
#include "support/result_matchers.h"
#include "support/store_sink.h"
#include "support/temporary_directory.h"
#include "support/waiting.h"

namespace fenceline {
namespace {

namespace fs = std::filesystem;

constexpr TableId kTableId{7};
constexpr std::int64_t kRowCount = 40'000;
const PoolMember kFirstMember{{"first", 1}};
const PoolMember kSecondMember{{"second", 1}};
const MemberId kFirstId = compute_member_id(kFirstMember.address);
const MemberId kSecondId = compute_member_id(kSecondMember.address);
const KeyRange kLowerKeys{"", encode_key_value(kRowCount / 2)};
const KeyRange kUpperKeys{*kLowerKeys.upper};

constexpr auto kIntegerType = std::to_underlying(ChunkType::kInt64);
const FileColumns kBothColumns = {{0, kIntegerType}, {1, kIntegerType}};

/// Counts the block reads of one replica.
class CountingReader final : public ObjectReader {
 public:
  explicit CountingReader(ObjectReader& store) : store_(store) {}

  Task<Result<ObjectContent>> read_object(std::string key, RequestOptions options) override {
    return store_.read_object(std::move(key), options);
  }
  Task<Result<SharedBytes>> read_range(std::string key, ByteRange range,
                                       RequestOptions options) override {
    const ObjectKind kind = parse_object_key(key)->kind;
    block_read_count += kind == ObjectKind::kBlock;
    manifest_read_count += kind == ObjectKind::kManifest;
    // Unlike a real store, `store_` does not suspend its caller.
    co_await asio::post(co_await asio::this_coro::executor);
    if (kind == ObjectKind::kBlock && fails_block_reads)
      co_return make_error(ErrorCode::kUnavailable, "injected fault");
    co_return co_await store_.read_range(std::move(key), range, options);
  }

  std::atomic<std::size_t> block_read_count = 0;
  std::atomic<std::size_t> manifest_read_count = 0;
  std::atomic<bool> fails_block_reads = false;

 private:
  ObjectReader& store_;
};

struct Replica {
  Replica(ObjectReader& store, const fs::path& directory, MemberId id,
          StagedOwnerLookup find_staged_owners = {})
      : reader(store),
        cache(reader, &network, {.disk_size = 64 << 20, .directory = directory}),
        filler(reader, cache, catalog, loop.get_executor(), id, 0, std::move(find_staged_owners)) {}
  ~Replica() { loop.stop(); }

  DiskTier& get_disk() { return *cache.get_local_reader().get_disk(); }
  bool holds_row_group(const Extent& extent, std::span<const FileColumn> columns = kBothColumns) {
    return PieceReader(cache.get_local_reader(), true).read_row_group(extent, columns).has_value();
  }

  EventLoop loop{"fill"};
  MemoryNetwork network{loop.get_executor()};
  CountingReader reader;
  ObjectCache cache;
  Catalog catalog{cache};
  Filler filler;
};

class FillerTest : public testing::Test {
 protected:
  FillerTest() {
    TableDefinition definition{.primary_key = {ColumnId{1}}};
    for (const std::uint32_t id : {1, 2})
      definition.columns.push_back({{id}, std::to_string(id), {TypeId::kBigint}});
    table_.definition = std::make_shared<TableDefinition>(definition);
    table_.table_id = kTableId;
    add_partition(0, kRowCount);
    add_partition(1, kRowCount);
    start_first_replica();
  }
  ~FillerTest() override {
    if (second_) second_->loop.stop();
    first_.reset();
    runtime_.stop();
  }

  template <typename T>
  T run_task(Task<Result<T>> task) {
    return expect_ok(block_on(runtime_.get_io_executor(0), std::move(task)));
  }

  PartitionContent write_content(std::int64_t row_count) {
    std::vector<ColumnVector> columns(2, ColumnVector(PhysicalType::kInteger));
    for (std::int64_t key = 0; key < row_count; ++key) {
      columns[0].append_value(key);
      columns[1].append_value(static_cast<std::int64_t>(random_()));
    }
    const PartitionWriter writer({writer_cache_, sink_, runtime_, throttle_}, *table_.definition);
    return run_task(writer.change_rows({}, std::move(columns), {}));
  }

  void add_partition(std::int64_t index, std::int64_t row_count) {
    table_.partitions.add_partition(
        {.name = std::to_string(index),
         .bounds = {encode_key_value(index), encode_key_value(index + 1)},
         .content = write_content(row_count)});
  }

  void commit_table(Replica& replica) {
    const ObjectReference version =
        run_task(sink_.add_object(ObjectKind::kTableVersion, encode_table_version(table_)));
    const TableChange change{.id = kTableId, .new_entry = {{.id = kTableId, .version = version}}};
    replica.catalog.apply_commit(replica.catalog.get_snapshot()->get_lsn().get_next(),
                                 std::array{change});
  }

  void start_first_replica() {
    first_.emplace(store_, directory_.get_path() / "first", kFirstId);
    commit_table(*first_);
    first_->filler.start_filling();
  }

  /// All its peer requests reach the first replica's disk.
  void start_second_replica(StagedOwnerLookup find_staged_owners = {}) {
    second_.emplace(store_, directory_.get_path() / "second", kSecondId,
                    std::move(find_staged_owners));
    const auto answer = [this](std::string body, RequestOptions options) {
      ++range_request_count_;
      return answer_packed_piece_request(first_->cache.get_local_reader(), std::move(body),
                                         options);
    };
    serve_peers(
        second_->network,
        {{PeerRequestKind::kPackedPiece, answer},
         {PeerRequestKind::kResidentRange,
          std::bind_front(answer_range_request, std::ref(first_->get_disk()))},
         {PeerRequestKind::kSection,
          std::bind_front(answer_section_request, std::ref(first_->cache.get_local_reader()))}},
        second_->cache.get_pool());
    second_->cache.get_pool().set_members(std::array{kFirstMember, kSecondMember}, kSecondMember);
    // The first replica asks for each piece too, and gets no answer.
    serve_peers(first_->network, {}, first_->cache.get_pool());
    first_->cache.get_pool().set_members(std::array{kFirstMember, kSecondMember}, kFirstMember);
    commit_table(*second_);
    second_->filler.start_filling();
  }

  /// Partition 0 gets only metadata, and all later ones `copy_count` copies.
  static void set_plan(Replica& replica, std::vector<OwnedRange> ranges,
                       std::uint8_t copy_count = 1) {
    const TablePlan plan{
        std::move(ranges),
        {{"", 0, copy_count}, {encode_key_value(std::int64_t{1}), copy_count, copy_count}}};
    ASSERT_TRUE(plan.is_valid());
    replica.cache.get_pool().set_plan(std::make_shared<ResidencyPlan>(
        ResidencyPlan{{{kTableId, std::make_shared<TablePlan>(plan)}}}));
    replica.filler.notify_plan_change();
  }
  static std::vector<OwnedRange> make_ranges(MemberIds lower_owners, MemberIds upper_owners) {
    return {{"", 0, std::move(lower_owners)}, {kUpperKeys.lower, 1, std::move(upper_owners)}};
  }

  /// Returns the row groups of a partition that overlap `bounds`.
  std::vector<Extent> list_row_groups(std::size_t partition, const KeyRange& bounds) {
    const ManifestEntries entries = table_.partitions.get_view(partition).content.list_manifests();
    std::vector<Extent> extents;
    for (const Block& block : run_task(load_blocks(writer_cache_, entries))) {
      for (const RowGroup& group : find_row_groups(block, {&bounds, 1}))
        extents.push_back(group.extent);
    }
    EXPECT_FALSE(extents.empty());
    return extents;
  }

  /// Waits until `replica` holds these row groups, and reports that it lacks nothing.
  void wait_until_filled(Replica& replica, std::size_t partition, const KeyRange& bounds) {
    const std::vector<Extent> extents = list_row_groups(partition, bounds);
    wait_until([&] {
      const auto progress = replica.filler.get_progress();
      return progress->tables.size() == 1 && progress->tables[0].incomplete_partitions.empty() &&
             std::ranges::all_of(
                 extents, [&](const Extent& extent) { return replica.holds_row_group(extent); });
    });
  }

  Runtime runtime_{1, 1};
  std::mt19937_64 random_{1};
  TemporaryDirectory directory_;
  MemoryObjectStore store_;
  StoreSink sink_{store_};
  RewriteThrottle throttle_{1 << 30};
  ObjectCache writer_cache_{store_, nullptr, {}};
  TableVersion table_;
  std::atomic<std::size_t> range_request_count_ = 0;
  std::optional<Replica> second_;
  std::optional<Replica> first_;
};

TEST_F(FillerTest, loads_only_the_index_pages_and_filters_of_the_owned_hashes) {
  auto definition = std::make_shared<TableDefinition>(*table_.definition);
  definition->indexes.push_back({"second", {ColumnId{2}}});
  table_.definition = definition;
  table_.partitions.set_content(0, write_content(kRowCount));
  commit_table(*first_);
  constexpr std::uint64_t kUpperHash = std::uint64_t{1} << 62;
  set_plan(*first_, {{"", 0, {kFirstId}}, {kUpperKeys.lower, kUpperHash, {kSecondId}}});

  const std::vector<IndexPart> parts =
      list_index_parts(table_.partitions.get_view(0).content, {0, kUpperHash - 1});
  ASSERT_EQ(parts.size(), 1);
  ASSERT_TRUE(parts[0].page_hashes);
  ResidentStore& store = first_->get_disk().get_resident_store();
  std::optional<SharedBytes> bytes;
  wait_until([&] { return (bytes = store.read_extent(parts[0].extent)).has_value(); });
  const ShardDirectory directory =
      expect_ok(ShardDirectory::parse_directory(parts[0].extent.object, bytes.value().get_view()));
  for (const std::uint64_t hash : {std::uint64_t{0}, kUpperHash - 1}) {
    for (const Extent& extent :
         {directory.locate_page(hash), directory.locate_filter(hash).value()})
      wait_until([&] { return store.read_extent(extent).has_value(); });
  }
  EXPECT_FALSE(store.read_extent(directory.locate_page(kUpperHash)));
  EXPECT_FALSE(store.read_extent(directory.locate_filter(kUpperHash).value()));
}

TEST_F(FillerTest, loads_an_index_only_while_the_plan_does_not_omit_it) {
  auto definition = std::make_shared<TableDefinition>(*table_.definition);
  definition->indexes.push_back({"second", {ColumnId{2}}});
  table_.definition = definition;
  table_.partitions.set_content(1, write_content(kRowCount));
  commit_table(*first_);
  const auto plan = std::make_shared<TablePlan>(TablePlan{{{"", 0, {kFirstId}}}, {{"", 1, 1}}});
  set_omitted_indexes(*plan, get_column_bit(ColumnId{2}));
  first_->cache.get_pool().set_plan(
      std::make_shared<ResidencyPlan>(ResidencyPlan{{{kTableId, plan}}}));
  first_->filler.notify_plan_change();
  wait_until_filled(*first_, 1, {});
  const Extent index = list_index_parts(table_.partitions.get_view(1).content).at(0).extent;
  ResidentStore& store = first_->get_disk().get_resident_store();
  EXPECT_FALSE(store.read_extent(index));
  set_plan(*first_, {{"", 0, {kFirstId}}});
  wait_until([&] { return store.read_extent(index).has_value(); });
}

TEST_F(FillerTest, loads_the_owned_range_with_one_request_and_keeps_it_across_a_restart) {
  set_plan(*first_, make_ranges({kFirstId}, {kSecondId}));
  wait_until_filled(*first_, 1, kLowerKeys);
  ASSERT_GT(list_row_groups(1, kLowerKeys).size(), 2);
  EXPECT_EQ(first_->reader.block_read_count, 1);
  EXPECT_FALSE(first_->holds_row_group(list_row_groups(1, kUpperKeys).back()));
  EXPECT_FALSE(first_->holds_row_group(list_row_groups(0, kLowerKeys).front()));

  // Only the pieces remain, not the whole manifests of the demand-filled cache.
  first_.reset();
  for (const auto& entry : fs::directory_iterator(directory_.get_path() / "first")) {
    if (entry.is_regular_file()) fs::remove(entry);
  }
  start_first_replica();
  set_plan(*first_, make_ranges({kFirstId}, {kSecondId}));
  wait_until_filled(*first_, 1, kLowerKeys);
  for (const std::size_t partition : {0, 1}) {
    const ManifestEntry entry = table_.partitions.get_view(partition).content.list_manifests()[0];
    ASSERT_FALSE(entry.is_inline());
    run_task(load_manifest_section(first_->cache, entry, kLowerKeys));
  }
  for (const Extent& extent : list_row_groups(1, kLowerKeys))
    run_task(read_row_group_pages(first_->cache, {extent, {}, kBothColumns}, {}, {}));
  EXPECT_EQ(first_->reader.block_read_count + first_->reader.manifest_read_count, 0);
}

TEST_F(FillerTest, derives_one_section_for_concurrent_readers_of_a_range) {
  const Extent manifest =
      table_.partitions.get_view(0).content.list_manifests()[0].object.get_extent();
  std::vector<Task<Result<SharedBytes>>> reads;
  for (const KeyRange& bounds : {kLowerKeys, kLowerKeys, kUpperKeys})
    reads.push_back(fetch_manifest_section(first_->cache, manifest, bounds, {}));
  const std::vector<SharedBytes> sections = run_task(await_all(std::move(reads), 3));
  EXPECT_TRUE(sections[0].get_view().data() == sections[1].get_view().data());
  EXPECT_NE(sections[0].get_view(), sections[2].get_view());
}

TEST_F(FillerTest, derives_the_same_section_from_the_reply_of_an_owner) {
  start_second_replica();
  second_->cache.get_pool().set_members(std::array{kFirstMember}, kSecondMember);
  const Extent manifest =
      table_.partitions.get_view(0).content.list_manifests()[0].object.get_extent();
  for (const KeyRange& bounds : {kLowerKeys, kUpperKeys, KeyRange{encode_key_value(kRowCount)}}) {
    EXPECT_EQ(run_task(fetch_manifest_section(second_->cache, manifest, bounds, {})),
              run_task(fetch_manifest_section(first_->cache, manifest, bounds, {})));
  }
}

TEST_F(FillerTest, loads_added_and_replaced_partitions_without_a_new_plan) {
  set_plan(*first_, {{.owners = {kFirstId}}});
  wait_until_filled(*first_, 1, {});
  add_partition(2, 10);
  ASSERT_TRUE(table_.partitions.get_view(2).content.list_manifests()[0].is_inline());
  commit_table(*first_);
  wait_until_filled(*first_, 2, {});
  table_.partitions.set_content(1, write_content(kRowCount));
  commit_table(*first_);
  wait_until_filled(*first_, 1, {});
  EXPECT_EQ(first_->reader.block_read_count, 3);

  first_->catalog.apply_commit(Lsn{10}, std::array{TableChange{kTableId}});
  wait_until([&] { return first_->filler.get_progress()->tables.empty(); });
}

TEST_F(FillerTest, reads_only_the_new_file_of_a_sliced_block_from_the_store) {
  set_plan(*first_, {{.owners = {kFirstId}}});
  wait_until_filled(*first_, 1, {});
  const PartitionWriter writer({writer_cache_, sink_, runtime_, throttle_}, *table_.definition);
  PartitionContent content = write_content(kRowCount);
  const auto count_fill_reads = [&] {
    first_->reader.block_read_count = 0;
    table_.partitions.set_content(1, content);
    commit_table(*first_);
    wait_until_filled(*first_, 1, {});
    return first_->reader.block_read_count.load();
  };
  ASSERT_EQ(count_fill_reads(), 1);
  // A row group in the middle leaves a gap, and the first and the last one shorten the piece.
  for (const std::uint64_t ordinal : {20'000, 0, 39'990, 10'000}) {
    content = run_task(
        writer.change_rows(content, make_empty_columns(*table_.definition), {&ordinal, 1}));
    const Extent unchanged = list_row_groups(1, {}).at(5);
    EXPECT_EQ(count_fill_reads(), 1);
    EXPECT_EQ(list_row_groups(1, {}).at(5), unchanged);
  }
}

TEST_F(FillerTest, builds_the_pieces_of_new_ranges_from_its_own_disk) {
  set_plan(*first_, make_ranges({kFirstId}, {kFirstId}));
  wait_until_filled(*first_, 1, {});
  const std::size_t piece_count = first_->get_disk().get_resident_store().list_pieces().size();
  set_plan(*first_, {{.owners = {kFirstId}}});
  // Two whole manifests and one block.
  wait_until([&] {
    return first_->get_disk().get_resident_store().list_pieces().size() >= piece_count + 3;
  });
  EXPECT_EQ(first_->reader.block_read_count, 2);
}

TEST_F(FillerTest, takes_narrow_columns_from_its_own_disk_or_from_the_store) {
  set_plan(*first_, {{.owners = {kFirstId}}});
  wait_until_filled(*first_, 1, {});
  const TablePlan plan{{{.owners = {kFirstId}}},
                       {{.metadata_copy_count = 1, .narrow_copy_count = 1}},
                       get_column_bit(ColumnId{1})};
  first_->cache.get_pool().set_plan(std::make_shared<ResidencyPlan>(
      ResidencyPlan{{{kTableId, std::make_shared<TablePlan>(plan)}}}));
  const ResidentStore& store = first_->get_disk().get_resident_store();
  const Extent old_group = list_row_groups(0, {}).back();
  const Extent new_group = list_row_groups(1, {}).back();
  wait_until([&] {
    return store.list_packed_pieces(new_group.object).size() == 2 &&
           first_->holds_row_group(old_group, std::span(kBothColumns).first(1));
  });
  EXPECT_FALSE(first_->holds_row_group(old_group));
  EXPECT_LT(store.list_packed_pieces(old_group.object).at(0).size, kRowCount);
  EXPECT_EQ(first_->reader.block_read_count, 2);
}

TEST_F(FillerTest, builds_pieces_from_the_row_groups_that_lookups_have_read) {
  const std::vector<Extent> extents = list_row_groups(1, kLowerKeys);
  for (const Extent& extent : extents) {
    run_task(first_->cache.get_local_reader().read_extent(extent, {}));
    wait_until([&] { return first_->get_disk().contains(extent); });
  }
  set_plan(*first_, make_ranges({kFirstId}, {kSecondId}));
  wait_until([&] { return first_->holds_row_group(extents[0]); });
  EXPECT_EQ(first_->reader.block_read_count, extents.size());
}

TEST_F(FillerTest, evicts_planned_pieces_for_a_staged_object_before_it_is_written) {
  set_plan(*first_, make_ranges({kFirstId}, {kSecondId}));
  wait_until_filled(*first_, 1, kLowerKeys);
  DiskTier& disk = first_->get_disk();
  ASSERT_GT(disk.get_resident_store().get_size(), 0);
  disk.reserve_staged_space(disk.get_capacity());
  wait_until([&] { return disk.get_resident_store().get_size() == 0; });
  disk.reserve_staged_space(0);
  wait_until_filled(*first_, 1, kLowerKeys);
}

TEST_F(FillerTest, loads_again_what_is_lost_or_has_failed) {
  first_->reader.fails_block_reads = true;
  set_plan(*first_, make_ranges({kFirstId}, {kSecondId}));
  wait_until([&] {
    const auto progress = first_->filler.get_progress();
    return first_->reader.block_read_count > 1 && !progress->tables.empty() &&
           progress->tables[0].incomplete_partitions.size() == 1;
  });
  first_->reader.fails_block_reads = false;
  wait_until_filled(*first_, 1, kLowerKeys);
  const std::size_t read_count = first_->reader.block_read_count;
  fs::remove_all(directory_.get_path() / "first" / "resident");
  wait_until_filled(*first_, 1, kLowerKeys);
  EXPECT_EQ(first_->reader.block_read_count, read_count + 1);
}

TEST_F(FillerTest, second_owner_waits_for_the_first_and_copies_from_it) {
  const std::vector<OwnedRange> ranges = make_ranges({kFirstId, kSecondId}, {});
  start_second_replica();
  set_plan(*second_, ranges, 2);
  wait_until([&] { return range_request_count_ > 1; });
  // The first replica has no list of members, and would wait for one if its plan named a peer.
  set_plan(*first_, make_ranges({kFirstId}, {}), 2);
  wait_until_filled(*second_, 1, kLowerKeys);
  EXPECT_EQ(second_->reader.block_read_count, 0);
}

TEST_F(FillerTest, receives_only_the_section_from_the_owner_of_a_manifest) {
  start_second_replica();
  const ManifestEntry entry = table_.partitions.get_view(1).content.list_manifests().front();
  const Extent manifest = entry.object.get_extent();
  // As the only member, the first replica owns every manifest.
  second_->cache.get_pool().set_members(std::array{kFirstMember}, kSecondMember);
  for (const KeyRange& bounds : {kLowerKeys, kUpperKeys}) {
    const SharedBytes section =
        run_task(fetch_manifest_section(second_->cache, manifest, bounds, {}));
    EXPECT_LT(section.size(), manifest.size);
    EXPECT_EQ(section.get_view(),
              run_task(fetch_manifest_section(writer_cache_, manifest, bounds, {})).get_view());
  }
  EXPECT_EQ(first_->reader.manifest_read_count, 1);
  EXPECT_EQ(second_->reader.manifest_read_count, 0);
}

TEST_F(FillerTest, new_owner_copies_from_the_previous_one) {
  start_second_replica();
  set_plan(*first_, make_ranges({kFirstId}, {kSecondId}));
  set_plan(*second_, make_ranges({kFirstId}, {kSecondId}));
  wait_until_filled(*first_, 1, kLowerKeys);
  wait_until_filled(*second_, 1, kUpperKeys);
  set_plan(*second_, make_ranges({kSecondId}, {kSecondId}));
  wait_until_filled(*second_, 1, kLowerKeys);
  EXPECT_EQ(second_->reader.block_read_count, 1);
}

TEST_F(FillerTest, copies_a_staged_block_from_its_provisional_owner) {
  const ManifestEntries entries = table_.partitions.get_view(1).content.list_manifests();
  const Extent block = run_task(load_blocks(writer_cache_, entries)).at(0).object.get_extent();
  const SharedBytes bytes = run_task(writer_cache_.read_extent(block, {}, {}));
  ASSERT_TRUE(first_->get_disk().get_resident_store().write_piece(
      make_piece_id(block, PieceKind::kStaged), bytes.get_view()));
  start_second_replica([](const ObjectId&) { return MemberIds{kFirstId}; });
  set_plan(*second_, make_ranges({kSecondId}, {}));
  wait_until_filled(*second_, 1, kLowerKeys);
  EXPECT_EQ(second_->reader.block_read_count, 0);
}

}  // namespace
}  // namespace fenceline
