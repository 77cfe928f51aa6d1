#include <gmock/gmock.h>

#include <bit>
#include <random>

#include "block_storage/manifest.h"
#include "catalog/catalog_snapshot.h"
#include "catalog/merged_segment.h"
#include "catalog/table_version.h"
#include "common/concurrency.h"
#include "history/history_segment.h"
#include "history/history_step.h"
#include "log/log_state.h"
#include "support/memory_object_store.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetention = std::chrono::days(7);

/// Applies commits and the steps of the history to a log, without a primary.
class HistoryLog : public testing::Test {
 protected:
  HistoryLog() { std::ignore = log_.apply_slot(log_.make_takeover_slot(Epoch{1}, 1, ""), {}); }

  void apply_records(std::initializer_list<proto::LogRecord> records) {
    proto::LogSlot slot = log_.start_slot(Epoch{1}, 1);
    slot.mutable_records()->Add(records.begin(), records.end());
    slot.set_lowest_open_sequence(log_.next_slot + 1);
    ASSERT_TRUE(log_.apply_slot(slot, {}));
  }

  /// Replaces the version of `table`, or drops it.
  void commit_change(TableId table, bool drops_table = false) {
    commit_version(table, {{{Epoch{1}, log_.next_slot}}, 9000, Checksum{random_()}}, drops_table);
  }

  void commit_version(TableId table, const ObjectReference& version, bool drops_table = false) {
    TableChange change{table, log_.find_version(table)};
    if (!drops_table)
      change.new_entry = {table, {"public", fmt::format("lines_{}", table)}, {}, {}, version};
    proto::LogRecord intent;
    intent.set_type(proto::LogRecord::INTENT);
    intent.set_transaction_sequence(log_.next_slot);
    proto::LogRecord commit = intent;
    commit.set_type(proto::LogRecord::COMMIT);
    commit.set_time(absl::ToUnixMicros(now_));
    commit.set_description(std::exchange(description_, {}).SerializeAsString());
    encode_change(change, *commit.add_changes());
    if (change.base_version)
      encode_reference(*change.base_version, *commit.add_garbage()->mutable_object());
    if (const auto root = std::exchange(unused_tree_, std::nullopt)) {
      proto::Garbage& garbage = *commit.add_garbage();
      encode_reference(*root, *garbage.mutable_object());
      garbage.set_is_recursive(true);
    }
    apply_records({intent, commit});
  }

  /// Stores an object of the next commit that references `leaves`, whose count is a power of 2.
  ObjectReference put_tree(std::uint32_t counter, const std::vector<ObjectId>& leaves) {
    MergedSegment tree{.source_ids = {{}, {}},
                       .segment = {.hash_bit_count = 48},
                       .shard_bit_count = std::countr_zero(leaves.size())};
    for (const ObjectId& leaf : leaves) tree.segment.shards.push_back({{leaf, 9000}});
    const StoredObject root =
        make_stored_object({{Epoch{1}, log_.next_slot}, counter, ObjectKind::kIndexSummary},
                           encode_merged_segment(tree));
    store_.put_object(root);
    return root.reference;
  }

  /// Adds a transfer to the next commit.
  proto::ContentTransfer& add_transfer(std::uint64_t source_id, std::uint64_t target_id) {
    proto::ContentTransfer& transfer = *description_.add_transfers();
    transfer.set_source_table_id(source_id);
    transfer.set_target_table_id(target_id);
    return transfer;
  }

  HistoryReader make_reader() {
    std::vector<TableChange> tables;
    for (const auto& [id, entry] : log_.tables) tables.push_back({id, {}, entry});
    return {make_store_loader(store_),
            std::make_shared<CatalogSnapshot>(CatalogSnapshot().apply_changes(log_.lsn, tables)),
            std::make_shared<HistoryState>(log_.history)};
  }

  void apply_step(const HistoryStep& step) {
    for (const StoredObject& object : step.objects) store_.put_object(object);
    proto::LogRecord record;
    record.set_type(proto::LogRecord::HISTORY);
    record.set_history_update(step.update.SerializeAsString());
    apply_records({record});
    for (const Garbage& garbage : step.garbage) {
      if (garbage.object.id.kind == ObjectKind::kHistory) {
        delete_object(garbage.object.id);
      } else {
        ++released_version_count_;
      }
    }
  }

  void delete_object(const ObjectId& object) {
    ASSERT_TRUE(run_to_completion(store_.delete_objects({format_object_key(object)}, {})));
  }

  std::vector<ListedObject> list_objects() {
    return run_to_completion(store_.list_objects("", "", {})).value();
  }

  void write_segment_if_due(std::size_t commit_count) {
    if (is_segment_due(log_.history, commit_count))
      apply_step(
          run_to_completion(plan_segment(make_reader(), {Epoch{1}, log_.next_slot})).value());
  }

  void expire_versions(Duration waited_time, Duration retention = kRetention) {
    apply_step(plan_expiry(log_.history, log_.lsn, waited_time, now_, retention));
  }

  void release_commits(bool tolerates_damage = false) {
    while (log_.history.released_lsn < log_.history.horizon_lsn)
      apply_step(run_to_completion(plan_release(make_reader(), tolerates_damage)).value());
  }

  /// Returns the size of the largest checkpoint.
  std::size_t run_workload(Duration duration, Duration interval, int commits_per_interval,
                           std::uint64_t table_count) {
    std::size_t max_size = 0;
    for (Duration time{}; time < duration; time += interval) {
      for (int count = 0; count < commits_per_interval; ++count) {
        now_ += absl::FromChrono(interval / commits_per_interval);
        commit_change(TableId{1 + random_() % table_count});
        write_segment_if_due(512);
      }
      expire_versions(interval);
      release_commits();
      max_size = std::max(max_size, encode_checkpoint(log_).snapshot.size());
    }
    return max_size;
  }

  /// Prints the figures of journal/history.md.
  void measure_workload(int day_count, int days_per_line, int commits_per_interval) {
    for (int day = days_per_line; day <= day_count; day += days_per_line) {
      const std::size_t size = run_workload(days_per_line * 24h, 10min, commits_per_interval, 100);
      std::uint64_t stored_size = 0;
      for (const ListedObject& object : list_objects()) stored_size += object.size;
      fmt::println("day={} lsn={} max_checkpoint_bytes={} state_bytes={} objects={} bytes={}", day,
                   log_.lsn, size, log_.history.encode_state().size(), list_objects().size(),
                   stored_size);
    }
  }

  std::mt19937_64 random_{1};
  MemoryObjectStore store_;
  LogState log_;
  proto::CommitDescription description_;
  /// Of the next commit.
  std::optional<ObjectReference> unused_tree_;
  absl::Time now_ = absl::FromUnixSeconds(1'800'000'000);
  std::size_t released_version_count_ = 0;
};

TEST_F(HistoryLog, finds_the_tables_of_each_position_and_time_with_few_reads) {
  std::vector<std::map<TableId, TableEntry>> expected_tables(1);
  const absl::Time start_time = now_;
  // Enough for a tree of three levels.
  while (log_.lsn.value < 1800) {
    now_ += absl::Seconds(1);
    const TableId table{1 + random_() % 5};
    commit_change(table, log_.tables.contains(table) && random_() % 3 == 0);
    expected_tables.push_back(log_.tables);
    write_segment_if_due(log_.lsn.value < 1790 ? 1 + random_() % 2 : 512);
    if (log_.lsn.value == 50) expire_versions({}, {});
  }
  release_commits();
  log_ = decode_checkpoint(encode_checkpoint(log_)).value();
  ASSERT_EQ(log_.history.index->segments(0).height(), 2);
  const HistoryReader reader = make_reader();
  EXPECT_EQ(run_to_completion(reader.find_position(start_time + absl::Seconds(49))).value(),
            std::nullopt);
  for (Lsn lsn{50}; lsn <= log_.lsn; lsn.value += 1 + random_() % 8) {
    const std::size_t read_count = store_.get_read_count();
    const CatalogSnapshot snapshot = run_to_completion(reader.load_snapshot(lsn)).value();
    ASSERT_LE(store_.get_read_count(), read_count + 4);
    std::map<TableId, TableEntry> tables;
    for (const TableEntry* entry : snapshot.list_tables()) tables.emplace(entry->id, *entry);
    ASSERT_EQ(tables, expected_tables[lsn.value]) << "lsn=" << lsn.value;
    const absl::Time time = start_time + absl::Milliseconds(lsn.value * 1000 + random_() % 2 * 999);
    ASSERT_EQ(run_to_completion(reader.find_position(time)).value(), lsn);
  }
}

TEST_F(HistoryLog, keeps_checkpoints_and_segments_flat_for_a_year) {
  const std::size_t first_month_size = run_workload(30 * 24h, 4h, 12, 10);
  const std::size_t object_count = list_objects().size();
  EXPECT_LT(run_workload(335 * 24h, 4h, 12, 10), first_month_size * 11 / 10);
  EXPECT_LE(list_objects().size(), object_count + 2);
  EXPECT_EQ(released_version_count_, log_.history.horizon_lsn.value - 10);
  EXPECT_EQ(log_.lsn.value - log_.history.horizon_lsn.value, 12 * (kRetention / 4h + 1));
}

// These two take minutes. Run them with --gtest_also_run_disabled_tests.
TEST_F(HistoryLog, DISABLED_measures_a_year_of_hourly_jobs) { measure_workload(364, 28, 400); }
TEST_F(HistoryLog, DISABLED_measures_20_corrections_a_second) { measure_workload(9, 1, 12'400); }

TEST_F(HistoryLog, expires_nothing_unless_both_clocks_have_advanced) {
  commit_change(TableId{1});
  expire_versions(10min);
  now_ += absl::Hours(24 * 365);
  expire_versions(10min);
  EXPECT_EQ(log_.history.horizon_lsn, Lsn());
  now_ -= absl::Hours(24 * 365);
  expire_versions(kRetention);
  EXPECT_EQ(log_.history.horizon_lsn, Lsn());
  now_ += absl::FromChrono(kRetention);
  expire_versions(10min);
  EXPECT_EQ(log_.history.horizon_lsn, Lsn{1});
}

TEST_F(HistoryLog, expires_a_commit_whose_wall_time_is_in_the_future) {
  commit_change(TableId{1});
  expire_versions(10min);
  now_ -= absl::Hours(24 * 365);
  expire_versions(2 * kRetention + 10min);
  EXPECT_EQ(log_.history.horizon_lsn, Lsn{1});
}

TEST_F(HistoryLog, releases_the_commits_after_a_lost_segment) {
  for (int count = 0; count < 6; ++count) {
    commit_change(TableId{1});
    write_segment_if_due(2);
  }
  delete_object(decode_reference(log_.history.index->segments(1).object())->id);
  expire_versions({}, {});
  EXPECT_FALSE(run_to_completion(plan_release(make_reader(), false)));
  release_commits(true);
  EXPECT_EQ(released_version_count_, 3);
}

TEST_F(HistoryLog, a_transfer_group_omits_the_dropped_tables_that_connected_it) {
  commit_change(TableId{1});
  // Table 2 exists only within the transaction.
  add_transfer(1, 2);
  add_transfer(2, 3);
  commit_change(TableId{3});
  const Lsn source_lsn = log_.lsn;
  commit_change(TableId{3}, true);
  const Lsn drop_lsn = log_.lsn;
  add_transfer(3, 4).set_source_lsn(source_lsn.value);
  commit_change(TableId{4});
  const auto release_until = [&](Lsn lsn) {
    apply_step(plan_expiry(log_.history, lsn, {}, now_, {}));
    // The versions are not in the store.
    release_commits(true);
  };
  for (const Lsn lsn : {drop_lsn, log_.lsn}) {
    release_until(lsn);
    ASSERT_EQ(log_.history.index->transfer_groups_size(), 1);
    EXPECT_THAT(log_.history.index->transfer_groups(0).table_ids(), testing::ElementsAre(1, 4));
  }
  commit_change(TableId{4}, true);
  release_until(log_.lsn);
  EXPECT_EQ(log_.history.index->transfer_groups_size(), 0);
}

// Each purge could otherwise delete the root through which the other one reaches the children.
TEST_F(HistoryLog, a_repeated_purge_lists_each_child_of_a_large_tree) {
  MergedSegment tree{
      .source_ids = {{}, {}}, .segment = {.hash_bit_count = 48}, .shard_bit_count = 8};
  for (std::uint32_t counter = 0; counter < 256; ++counter)
    tree.segment.shards.push_back({{{{Epoch{1}, 0}, counter, ObjectKind::kIndex}, 9000}});
  for (int count = 0; count < 2; ++count) {
    const StoredObject version = make_stored_object(
        {{Epoch{1}, log_.next_slot}, 0, ObjectKind::kIndexSummary}, encode_merged_segment(tree));
    store_.put_object(version);
    commit_version(TableId{1}, version.reference);
  }
  commit_change(TableId{1}, true);
  const std::vector<QualifiedName> names{{"public", "lines_1"}};
  const HistoryStep first = run_to_completion(plan_purge(make_reader(), names)).value().step;
  EXPECT_EQ(first.garbage.size(), 2);
  apply_step(first);
  EXPECT_EQ(run_to_completion(plan_purge(make_reader(), names)).value().step.garbage.size(), 258);
}

TEST_F(HistoryLog, a_purge_takes_an_unused_tree_without_the_children_that_another_table_needs) {
  const auto make_leaf = [](std::uint64_t sequence, std::uint32_t counter) {
    return ObjectId{{Epoch{1}, sequence}, counter, ObjectKind::kIndex};
  };
  const ObjectId needed_leaf = make_leaf(0, 1);
  const ObjectId expired_leaf = make_leaf(0, 2);
  commit_version(TableId{2}, put_tree(0, {needed_leaf}));
  commit_change(TableId{2}, true);
  const ObjectReference version = put_tree(0, {make_leaf(0, 3)});
  commit_version(TableId{1}, version);
  const std::array own_leaves{make_leaf(log_.next_slot, 2), make_leaf(log_.next_slot, 3)};
  const ObjectReference root =
      put_tree(1, {own_leaves[0], own_leaves[1], needed_leaf, expired_leaf});
  unused_tree_ = root;
  description_.add_dropped_tables()->set_table_id(2);
  commit_change(TableId{1}, true);
  const std::vector<QualifiedName> names{{"public", "lines_1"}};
  const HistoryStep step = run_to_completion(plan_purge(make_reader(), names)).value().step;
  std::vector<ObjectId> garbage;
  for (const Garbage& entry : step.garbage) garbage.push_back(entry.object.id);
  EXPECT_THAT(garbage, testing::UnorderedElementsAre(version.id, make_leaf(0, 3), root.id,
                                                     own_leaves[0], own_leaves[1], expired_leaf));
  const auto deferred = decode_garbage(step.update.index().purges(0).unlinked_objects());
  ASSERT_EQ(deferred.size(), 1);
  EXPECT_EQ(deferred[0].object.id, needed_leaf);
}

/// Tables 1 and 2 have partitions, and 3 is their staging table.
class ExchangesOfRelease3 : public HistoryLog {
 protected:
  static constexpr TableId kStaging{3};

  ExchangesOfRelease3() {
    for (const TableId table : {TableId{1}, TableId{2}, kStaging}) commit_table(table);
  }

  static std::string get_partition_name(TableId table) { return table == kStaging ? "" : "p1"; }

  /// Gives `table` a version with new rows.
  void commit_table(TableId table) {
    const auto definition = std::make_shared<TableDefinition>();
    definition->columns.push_back({.id = ColumnId{1}, .name = "id", .type = {TypeId::kText}});
    if (table != kStaging) {
      definition->partition_method = PartitionMethod::kRange;
      definition->partition_column = ColumnId{1};
    }
    const TransactionId transaction{Epoch{1}, log_.next_slot};
    const StoredObject manifest =
        make_stored_object({transaction, 0, ObjectKind::kManifest}, encode_manifest({}, {}));
    Partition partition{get_partition_name(table)};
    partition.content.append_manifest({.object = manifest.reference, .row_count = 1});
    TableVersion version{definition, {}, {}, table};
    version.partitions.add_partition(partition);
    const StoredObject object = make_stored_object({transaction, 1, ObjectKind::kTableVersion},
                                                   encode_table_version(version));
    store_.put_object(manifest);
    store_.put_object(object);
    commit_version(table, object.reference);
  }

  void exchange_partition(TableId table, std::string_view commands = "ALTER TABLE") {
    proto::TransactionDescription& transaction = *description_.add_transactions();
    for (const TableId id : {table, kStaging}) {
      proto::HistoryOperation& operation = *transaction.add_operations();
      operation.set_table_id(id.value);
      operation.set_partition_name(get_partition_name(id));
      operation.set_operation(commands);
      operation.set_rows_after(1);
    }
    add_transfer(table.value, kStaging.value);
    add_transfer(kStaging.value, table.value);
    commit_table(table);
  }

  void expire_history() {
    expire_versions({}, {});
    release_commits();
  }

  Result<PurgePlan> plan_table_purge(const std::string& name) {
    const std::vector<QualifiedName> names{{"public", name}};
    return run_to_completion(plan_purge(make_reader(), names));
  }

  static std::set<TableId> list_stale_tables(const PurgePlan& plan) {
    std::set<TableId> tables;
    for (const StalePartition& partition : plan.report.stale_partitions)
      tables.insert(partition.table.id);
    return tables;
  }
};

TEST_F(ExchangesOfRelease3, a_purge_rewrites_a_possible_receiver_without_partitions_once) {
  exchange_partition(TableId{1}, "ALTER TABLE, COPY, TRUNCATE TABLE");
  expire_history();
  const PurgePlan plan = plan_table_purge("lines_1").value();
  EXPECT_THAT(list_stale_tables(plan), testing::ElementsAre(kStaging));
  apply_step(plan.step);
  EXPECT_THAT(list_stale_tables(plan_table_purge("lines_1").value()), testing::IsEmpty());
}

TEST_F(ExchangesOfRelease3, a_purge_awaits_that_of_a_possible_receiver_with_partitions) {
  exchange_partition(TableId{1});
  exchange_partition(TableId{2});
  expire_history();
  const Result<PurgePlan> refused = plan_table_purge("lines_1");
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::kObjectNotInPrerequisiteState);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("PURGE HISTORY on \"lines_2\""));
  apply_step(plan_table_purge("lines_2").value().step);
  EXPECT_TRUE(plan_table_purge("lines_1"));
}

TEST_F(ExchangesOfRelease3, a_purge_rewrites_a_possible_receiver_whose_purge_would_await_it) {
  for (const TableId table : {TableId{1}, TableId{2}, TableId{1}}) exchange_partition(table);
  expire_history();
  EXPECT_THAT(list_stale_tables(plan_table_purge("lines_1").value()),
              testing::Contains(TableId{2}));
}

TEST_F(HistoryLog, rejects_a_segment_with_any_changed_byte) {
  commit_change(TableId{1});
  proto::HistorySegment segment;
  *segment.add_commits() = *log_.history.recent_commits[0];
  const std::string bytes = encode_history_segment(segment);
  EXPECT_EQ(decode_history_segment(bytes)->SerializeAsString(), segment.SerializeAsString());
  EXPECT_FALSE(decode_history_catalog(bytes));
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    std::string changed = bytes;
    changed[index] ^= 1;
    EXPECT_FALSE(decode_history_segment(changed)) << "index=" << index;
  }
}

}  // namespace
}  // namespace fenceline
