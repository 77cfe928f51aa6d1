#include "catalog/fragment.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "block_storage/partition_writer.h"
#include "cache/peer_server.h"
#include "catalog/fragment_request.h"
#include "catalog/lookup_reader.h"
#include "support/memory_network.h"
#include "support/memory_object_store.h"
#include "support/result_matchers.h"
#include "support/store_sink.h"
#include "support/waiting.h"

namespace fenceline {
namespace {

constexpr TableId kTableId{7};
constexpr ColumnId kAccount{1};
constexpr ColumnId kLine{2};
constexpr ColumnId kInvoice{3};
/// Added after the rows were written.
constexpr ColumnId kRegion{4};
constexpr std::array kColumns = {kAccount, kLine, kInvoice, kRegion};
constexpr std::int64_t kAccountCount = 600;
constexpr std::int64_t kLinesPerAccount = 40;
constexpr std::int64_t kPartitionCount = 3;

using Row = std::vector<Value>;

EncodedKey encode_key(std::int64_t account, std::int64_t line) {
  return encode_key_value(account) + encode_key_value(line);
}

/// The asking server has an empty store, so only the owner can read a manifest or a row group.
class FragmentTest : public testing::Test {
 protected:
  FragmentTest() {
    TableDefinition definition{.primary_key = {kAccount, kLine}};
    for (const ColumnId id : {kAccount, kLine, kInvoice})
      definition.columns.push_back({id, std::to_string(id.value), {TypeId::kBigint}});
    for (std::int64_t index = 0; index < kPartitionCount; ++index) add_partition(definition, index);
    definition.columns.push_back(
        {.id = kRegion, .type = {TypeId::kBigint}, .initial_value = std::int64_t{5}});
    table_->definition = std::make_shared<TableDefinition>(definition);
    table_->table_id = kTableId;
    const auto answer = [this](std::string body, RequestOptions options) {
      ++message_count_;
      first_context_.set(options);
      PeerAnswer result = answer_fragment_request(owner_, std::move(body), std::move(options));
      if (!std::holds_alternative<Result<SharedBytes>>(result)) ++task_count_;
      return result;
    };
    serve_peers(network_, {{PeerRequestKind::kFragment, answer}}, owner_.get_pool());
    client_.get_pool().set_members(std::array{PoolMember{{"owner", 1}}}, {{"client", 1}});
  }
  ~FragmentTest() override { runtime_.stop(); }

  template <typename T>
  T run_task(Task<Result<T>> task) {
    return expect_ok(block_on(runtime_.get_io_executor(0), std::move(task)));
  }

  void add_partition(const TableDefinition& definition, std::int64_t index) {
    std::vector<ColumnVector> columns(3, ColumnVector(PhysicalType::kInteger));
    for (std::int64_t account = index; account < kAccountCount; ++account) {
      for (std::int64_t line = 0; line < kLinesPerAccount; ++line) {
        rows_.push_back({account, line, (account + index) * 2 + line % 2, std::int64_t{5}});
        for (auto&& [column, value] : std::views::zip(columns, rows_.back()))
          column.append_value(value);
      }
    }
    const PartitionWriter writer({owner_, sink_, runtime_, throttle_}, definition);
    table_->partitions.add_partition(
        {.name = std::to_string(index),
         .bounds = {encode_key_value(index), encode_key_value(index + 1)},
         .content = run_task(writer.change_rows({}, std::move(columns), {}))});
  }

  void set_split_keys(const std::set<EncodedKey>& keys) {
    TablePlan plan;
    for (const EncodedKey& key : keys) plan.ranges.push_back({key, plan.ranges.size()});
    ASSERT_TRUE(plan.is_valid());
    client_.get_pool().set_plan(std::make_shared<ResidencyPlan>(
        ResidencyPlan{{{kTableId, std::make_shared<TablePlan>(plan)}}}));
  }

  /// Returns the rows that match `constraints`, or nothing if the lookup is declined.
  std::optional<std::vector<Row>> read_rows(const ScanConstraints& constraints) {
    const TableScan scan(client_, table_, kColumns, constraints);
    std::optional<OwnerRows> slices;
    run_task(scan.read_slices(scan.get_partitions(), {}, slices).take_task());
    if (!slices) return std::nullopt;
    std::vector<Row> rows;
    for (const RowBatch& batch : slices->batches) {
      for (std::size_t index = batch.offset; index < batch.offset + batch.row_count; ++index) {
        Row& row = rows.emplace_back();
        for (const auto& column : batch.columns) row.push_back(column->get_value(index));
      }
    }
    // A constraint that the scan enforces is not applied again, so a surplus row remains.
    std::erase_if(rows, [&](const Row& row) { return !matches_row(constraints, row, &scan); });
    return rows;
  }

  std::vector<Row> read_keys(CacheReader cache, const ScanConstraints& constraints,
                             MatchLimit limit, bool is_merged) {
    const LookupOrder order = is_merged ? LookupOrder{{0, 1}} : LookupOrder();
    TableScan scan(cache, table_, kColumns, constraints);
    LookupUsage usage;
    LookupRows result;
    run_task(read_lookup_rows(scan, limit, order, usage, result).take_task());
    std::vector<Row> keys;
    for (const auto [batch_index, index] : result.rows) {
      const auto& columns = result.batches[batch_index].columns;
      keys.push_back({columns[0]->get_value(index), columns[1]->get_value(index)});
    }
    return keys;
  }

  static bool matches_row(const ScanConstraints& constraints, const Row& row,
                          const TableScan* scan = nullptr) {
    return std::ranges::all_of(constraints.get_all(), [&](const ColumnConstraint& constraint) {
      return (scan != nullptr && scan->enforces_constraint(constraint.column)) ||
             constraint.contains(encode_key_value(row[constraint.column.value - 1]));
    });
  }

  std::vector<Row> filter_rows(const ScanConstraints& constraints) const {
    const auto is_match = [&](const Row& row) { return matches_row(constraints, row); };
    return rows_ | std::views::filter(is_match) | std::ranges::to<std::vector>();
  }

  Runtime runtime_{1, 1};
  MemoryObjectStore store_;
  MemoryObjectStore empty_store_;
  StoreSink sink_{store_};
  RewriteThrottle throttle_{1 << 30};
  MemoryNetwork network_{runtime_.get_io_executor(0)};
  ObjectCache owner_{store_, nullptr, {}};
  ObjectCache client_{empty_store_,
                      &network_,
                      {.slice_reads = SliceReads::kAlways,
                       .peer_timeouts = {std::chrono::seconds(30), std::chrono::seconds(60)}}};
  std::shared_ptr<TableVersion> table_ = std::make_shared<TableVersion>();
  /// In the order of a scan.
  std::vector<Row> rows_;
  std::atomic<std::size_t> message_count_ = 0;
  /// The messages that the owner could not answer at once.
  std::atomic<std::size_t> task_count_ = 0;
  AsyncValue<ReadContext> first_context_;
};

TEST_F(FragmentTest, returns_each_row_once_and_in_order_for_any_split_keys) {
  std::mt19937_64 random(1);
  const auto draw_below = [&](std::int64_t limit) {
    return static_cast<std::int64_t>(random() % static_cast<std::uint64_t>(limit));
  };
  std::size_t row_count = 0;
  for (int round = 0; round < 200; ++round) {
    const std::int64_t account = draw_below(kAccountCount);
    std::set<EncodedKey> keys;
    for (std::int64_t count = draw_below(7); count > 0; --count)
      keys.insert(encode_key(account + draw_below(60) - 10, draw_below(kLinesPerAccount)));
    set_split_keys(keys);
    ScanConstraints constraints;
    if (round % 2 == 0) {
      constraints.add_comparison(kAccount, Comparison::kGreaterOrEqual, account);
      constraints.add_comparison(kAccount, Comparison::kLess, account + draw_below(80));
    } else {
      constraints.add_value_list(kAccount, std::array<Value, 2>{account, account + draw_below(50)});
    }
    if (round % 3 == 0) constraints.add_comparison(kLine, Comparison::kGreater, draw_below(40));
    if (round % 5 == 0) constraints.add_comparison(kInvoice, Comparison::kEqual, account * 2 + 2);
    if (round % 7 == 0) constraints.add_comparison(kRegion, Comparison::kEqual, 4 + draw_below(2));
    const std::vector<Row> expected = filter_rows(constraints);
    ASSERT_TRUE(read_rows(constraints) == expected) << "round=" << round;
    row_count += expected.size();
  }
  EXPECT_GT(row_count, 100'000);
  EXPECT_EQ(empty_store_.get_read_count(), 0);
}

TEST_F(FragmentTest, sends_one_message_for_all_partitions_and_none_for_a_repeated_lookup) {
  set_split_keys({encode_key(200, 0), encode_key(400, 0)});
  ScanConstraints constraints;
  constraints.add_comparison(kAccount, Comparison::kEqual, std::int64_t{300});
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(read_rows(constraints)->size(), kPartitionCount * kLinesPerAccount);
    EXPECT_EQ(message_count_, 1);
  }
}

TEST_F(FragmentTest, reads_adjacent_row_groups_with_one_request) {
  const auto count_requests = [&](std::int64_t first_account, std::int64_t end_account) {
    ScanConstraints constraints;
    constraints.add_comparison(kAccount, Comparison::kGreaterOrEqual, first_account);
    constraints.add_comparison(kAccount, Comparison::kLess, end_account);
    const std::size_t initial_count = store_.get_read_count();
    ObjectCache cache(store_, nullptr, {.slice_reads = SliceReads::kAlways});
    EXPECT_EQ(read_keys(cache, constraints, {}, false).size(), filter_rows(constraints).size());
    return store_.get_read_count() - initial_count;
  };
  EXPECT_EQ(count_requests(100, 300), count_requests(100, 101));
}

TEST_F(FragmentTest, does_not_reuse_a_reply_after_a_change_of_its_last_partition) {
  ScanConstraints constraints;
  // Only the last partition lacks account 1.
  constraints.add_value_list(kAccount, std::array<Value, 2>{std::int64_t{1}, std::int64_t{300}});
  EXPECT_EQ(read_rows(constraints)->size(), 5 * kLinesPerAccount);
  table_->partitions.set_content(2, table_->partitions[0].content);
  EXPECT_EQ(read_rows(constraints)->size(), 6 * kLinesPerAccount);
}

TEST_F(FragmentTest, declines_a_lookup_of_too_many_row_groups) {
  ScanConstraints constraints;
  constraints.add_comparison(kAccount, Comparison::kGreater, std::int64_t{0});
  EXPECT_FALSE(read_rows(constraints));
  EXPECT_EQ(message_count_, 1);
}

TEST_F(FragmentTest, reads_the_first_rows_of_a_wide_range_for_any_split_keys) {
  std::mt19937_64 random(2);
  const auto draw_below = [&](std::int64_t limit) {
    return static_cast<std::int64_t>(random() % static_cast<std::uint64_t>(limit));
  };
  for (int round = 0; round < 200; ++round) {
    std::set<EncodedKey> keys;
    const Row start{draw_below(kAccountCount), draw_below(kLinesPerAccount)};
    for (std::int64_t count = draw_below(50); count > 0; --count)
      keys.insert(encode_key(std::get<std::int64_t>(start[0]) + draw_below(20) - 10,
                             draw_below(kLinesPerAccount)));
    set_split_keys(keys);
    const MatchLimit limit{1 + static_cast<std::size_t>(draw_below(round % 3 == 0 ? 2500 : 20)),
                           round % 2 == 0};
    const bool is_merged = round % 4 < 2;
    ScanConstraints constraints;
    constraints.add_row_comparison(
        kAccount, limit.is_backward ? Comparison::kLess : Comparison::kGreater, start);
    std::vector<Row> expected;
    for (const Row& row : rows_) {
      const Row key{row[0], row[1]};
      if (limit.is_backward ? key < start : key > start) expected.push_back(key);
    }
    if (is_merged) std::ranges::sort(expected);
    if (limit.is_backward) std::ranges::reverse(expected);
    expected.resize(std::min(expected.size(), limit.count));
    // The owner reads whole row groups, and the client only slices.
    for (ObjectCache* cache : {&owner_, &client_})
      ASSERT_TRUE(read_keys(*cache, constraints, limit, is_merged) == expected)
          << "round=" << round;
  }
  EXPECT_EQ(empty_store_.get_read_count(), 0);
}

TEST_F(FragmentTest, asks_only_the_owner_of_the_first_range_for_a_page) {
  set_split_keys({encode_key(200, 0), encode_key(400, 0)});
  EXPECT_EQ(read_keys(client_, {}, {10}, true).size(), 10);
  EXPECT_EQ(message_count_, 1);
}

TEST_F(FragmentTest, reads_for_the_user_of_the_statement_and_reports_the_waits_of_the_owner) {
  ScanConstraints constraints;
  constraints.add_comparison(kAccount, Comparison::kEqual, std::int64_t{300});
  ObjectCache own_cache(store_, nullptr, {.slice_reads = SliceReads::kAlways});
  ObjectCache row_group_cache(store_, nullptr, {.slice_reads = SliceReads::kNever});
  for (ObjectCache* cache : {&client_, &own_cache, &row_group_cache}) {
    const Interruption statement{.user = UserId{9}, .account = std::make_shared<ReadAccount>()};
    store_.take_users();
    const std::size_t initial_count = store_.get_read_count();
    EXPECT_EQ(read_keys({*cache, &statement}, constraints, {}, false).size(),
              kPartitionCount * kLinesPerAccount);
    EXPECT_EQ(store_.take_users(), std::set{UserId{9}});
    const ReadCosts costs = statement.account->get_costs();
    EXPECT_EQ(costs.store_request_count, store_.get_read_count() - initial_count);
    EXPECT_GT(costs[WaitReason::kStore], Duration());
    EXPECT_EQ(costs[WaitReason::kPeer] > Duration(), cache == &client_);
  }
}

TEST_F(FragmentTest, cancels_the_request_of_an_interrupted_statement) {
  Interruption statement;
  const AsyncValue<Status> release;
  store_.before_read = [&statement, release] {
    statement.is_canceled = true;
    return release.wait();
  };
  ScanConstraints constraints;
  constraints.add_comparison(kAccount, Comparison::kEqual, std::int64_t{300});
  const TableScan scan({client_, &statement}, table_, kColumns, constraints);
  std::optional<OwnerRows> slices;
  EXPECT_EQ(
      get_error_code(block_on(runtime_.get_io_executor(0),
                              scan.read_slices(scan.get_partitions(), {}, slices).take_task())),
      ErrorCode::kQueryCanceled);
  const ReadContext context = run_to_completion(first_context_.wait());
  wait_until([&] { return context.is_abandoned(); });
  release.set({});
  // This lookup joins the reads in progress, so they have ended when it has.
  EXPECT_EQ(read_rows(constraints)->size(), kPartitionCount * kLinesPerAccount);
  EXPECT_EQ(empty_store_.get_read_count(), 0);
}

TEST_F(FragmentTest, merges_results_that_are_at_hand_with_those_that_are_not) {
  ScanConstraints constraints;
  constraints.add_comparison(kAccount, Comparison::kEqual, std::int64_t{300});
  const TableScan scan(client_, table_, kColumns, constraints);
  const auto read_partitions = [&](const std::vector<std::size_t>& partitions) {
    std::optional<OwnerRows> slices;
    run_task(scan.read_slices(partitions, {}, slices).take_task());
  };
  read_partitions({1});
  EXPECT_TRUE(read_rows(constraints) == filter_rows(constraints));
  EXPECT_EQ(task_count_, 2);
  // With one input, no end of a time slice can cause a task.
  read_partitions({2});
  EXPECT_EQ(message_count_, 3);
  EXPECT_EQ(task_count_, 2);
}

TEST_F(FragmentTest, rejects_a_request_whose_positions_name_no_column) {
  const std::string body =
      encode_fragment_request({encode_fragment({.key_positions = {0}}, {}, {}, {})});
  EXPECT_EQ(get_error_code(block_on(runtime_.get_io_executor(0),
                                    await_answer(answer_fragment_request(owner_, body, {})))),
            ErrorCode::kCorruptData);
}

}  // namespace
}  // namespace fenceline
