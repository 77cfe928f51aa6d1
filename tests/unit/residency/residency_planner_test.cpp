#include "residency/residency_planner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

#include "catalog/read_sampling.h"
#include "common/checksum.h"
#include "residency/omitted_indexes.h"
#include "unit/residency/planner_test_support.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kDiskBytes = 128 << 20;
constexpr TableId kTable{1};
/// The keys of every table are the numbers below this, distributed as their squares.
constexpr double kKeyCount = 1e9;

EncodedKey make_key(double share) { return fmt::format("{:09.0f}", share * share * kKeyCount); }

double get_share_below(EncodedKey key) {
  key.resize(9, '0');
  return std::sqrt(std::stod(key) / kKeyCount);
}

class ResidencyPlannerTest : public testing::Test {
 protected:
  void set_members(std::size_t count, std::uint64_t capacity_bytes = kDiskBytes) {
    members_.clear();
    for (std::size_t index = 0; index < count; ++index) {
      members_.emplace_back(MemberId{compute_checksum(std::to_string(index)).value},
                            std::to_string(index % 3), capacity_bytes);
    }
  }

  /// 15.6 GB, whose sizes fall as 1 / rank.
  void set_many_tables() {
    tables_.clear();
    for (std::uint64_t rank = 1; rank <= 300; ++rank)
      tables_[TableId{rank}] = make_monthly_layout(20'700'000 / rank);
  }

  /// Answers the requests for key samples.
  void update_plan() {
    PlanningResult result = planner_.make_plan(tables_, model_, members_, now_, unreadable_tables_);
    for (const KeySampleRequest& request : result.key_sample_requests) {
      const std::size_t count = request.sample_count / request.partitions.size();
      std::vector<KeySample> samples;
      for (std::size_t index = 0; index < count; ++index)
        samples.emplace_back(make_key(static_cast<double>(index) / static_cast<double>(count)), 1);
      planner_.set_key_samples(request.table, std::move(samples));
    }
    if (!result.key_sample_requests.empty())
      result = planner_.make_plan(tables_, model_, members_, now_, unreadable_tables_);
    plan_ = result.plan;
  }

  /// Gives each partition of each table an index of `share` times its blocks.
  void add_index(ColumnId column, double share) {
    for (auto& table : tables_ | std::views::values) {
      TableLayout layout = *table;
      for (PartitionSize& size : layout) {
        const auto bytes =
            static_cast<std::uint64_t>(share * static_cast<double>(size.block_bytes));
        size.metadata_bytes += bytes;
        size.indexes.push_back({column, 1, bytes});
      }
      table = std::make_shared<const TableLayout>(std::move(layout));
    }
  }

  void record_probes(ColumnId column, std::uint64_t count, TableId table = kTable) {
    const PartitionReadCount probes{table, EncodedKey(kIndexProbeBound), count,
                                    get_column_bit(column)};
    model_.record_reads(tables_, {&probes, 1}, now_);
  }

  ColumnMask find_omitted_indexes(TableId table = kTable) const {
    return get_omitted_indexes(*plan_->tables.at(table));
  }

  /// Continues like a new primary, which has only the plan.
  void take_over() {
    planner_ = ResidencyPlanner();
    planner_.restore_plan(plan_);
    model_ = PopularityModel();
    model_.seed_from_plan(tables_, *plan_);
    update_plan();
  }

  void run_traffic(int plan_count = 5) {
    for (int index = 0; index < plan_count; ++index) {
      now_ += 30s;
      model_.record_reads(tables_, sample_billing_reads(tables_, 30'000, generator_), now_);
      update_plan();
    }
  }

  const std::vector<OwnedRange>& get_ranges(TableId table = kTable) const {
    return plan_->tables.at(table)->ranges;
  }

  ResidencyTarget get_target(int age, TableId table = kTable) const {
    return plan_->tables.at(table)->find_target(tables_.at(table)->rbegin()[age].lower_bound);
  }

  /// Calls `visit` with the table, the range and the bytes of each owner.
  void visit_owners(const auto& visit) const {
    for (const auto& [id, layout] : tables_) {
      const TablePlan& plan = *plan_->tables.at(id);
      std::array<double, kMaxCopyCount> bytes{};
      for (const PartitionSize& partition : *layout) {
        const ResidencyTarget& target = plan.find_target(partition.lower_bound);
        EXPECT_GE(target.metadata_copy_count, target.copy_count);
        for (std::size_t copy = 0; copy < target.metadata_copy_count; ++copy) {
          bytes[copy] += static_cast<double>(copy < target.copy_count ? partition.get_total_bytes()
                                                                      : partition.metadata_bytes);
        }
      }
      for (std::size_t index = 0; index < plan.ranges.size(); ++index) {
        const KeyRange bounds = plan.get_key_bounds(index);
        const double share =
            (bounds.upper ? get_share_below(*bounds.upper) : 1) - get_share_below(bounds.lower);
        for (const auto& [owner, owner_bytes] : std::views::zip(plan.ranges[index].owners, bytes))
          visit(id, bounds.lower, owner, share * owner_bytes);
      }
    }
  }

  std::map<MemberId, double> sum_member_bytes() const {
    std::map<MemberId, double> sums;
    visit_owners([&](TableId, const EncodedKey&, MemberId id, double bytes) { sums[id] += bytes; });
    return sums;
  }

  double sum_planned_bytes() const {
    return std::ranges::fold_left(sum_member_bytes() | std::views::values, 0.0, std::plus());
  }

  /// The bytes at members that did not own them in `previous`.
  double sum_moved_bytes(const ResidencyPlan& previous) const {
    double sum = 0;
    visit_owners([&](TableId table, const EncodedKey& key, MemberId owner, double bytes) {
      const TablePlan& plan = *previous.tables.at(table);
      if (!std::ranges::contains(plan.ranges[plan.find_key_range(key)].owners, owner)) sum += bytes;
    });
    return sum;
  }

  void expect_balanced_plan() const {
    std::map<MemberId, double> sums = sum_member_bytes();
    ASSERT_EQ(sums.size(), members_.size());
    const double mean_share = sum_planned_bytes() / sum_capacities(members_);
    std::map<MemberId, std::string> zones;
    for (const PlannerMember& member : members_) {
      const MemberId id = member.id;
      const std::uint64_t capacity_bytes = member.capacity_bytes;
      zones[id] = member.zone;
      EXPECT_LE(sums[id], capacity_bytes);
      // One range may take a fifth of a disk.
      EXPECT_NEAR(sums[id] / static_cast<double>(capacity_bytes), mean_share, 0.2);
    }
    for (const TableId table : tables_ | std::views::keys) {
      for (const OwnedRange& range : get_ranges(table)) {
        ASSERT_EQ(range.owners.size(), 2);
        EXPECT_NE(zones.at(range.owners[0]), zones.at(range.owners[1]));
      }
    }
  }

  void expect_copy_counts(int popular_copy_count) const {
    for (int age = 0; age < 12; ++age) EXPECT_EQ(get_target(age).copy_count, popular_copy_count);
    EXPECT_EQ(get_target(100).copy_count, 0);
    EXPECT_GE(get_target(100).metadata_copy_count, 1);
  }

  void SetUp() override { set_members(40); }

  TableLayouts tables_ = {{kTable, make_monthly_layout(130'000'000)}};
  std::vector<TableId> unreadable_tables_;
  std::vector<PlannerMember> members_;
  PopularityModel model_;
  ResidencyPlanner planner_;
  std::shared_ptr<const ResidencyPlan> plan_;
  std::mt19937_64 generator_{1};
  TimePoint now_;
};

TEST_F(ResidencyPlannerTest, spreads_two_copies_of_one_large_table_over_all_members) {
  run_traffic();
  expect_copy_counts(2);
  expect_balanced_plan();
  EXPECT_EQ(get_target(12).copy_count, 1);
  EXPECT_LT(get_ranges().size(), 250);
}

TEST_F(ResidencyPlannerTest, balances_many_tables_and_splits_only_the_large_ones) {
  set_many_tables();
  run_traffic();
  expect_copy_counts(2);
  expect_balanced_plan();
  EXPECT_GT(get_ranges().size(), 10);
  EXPECT_EQ(get_ranges(TableId{50}).size(), 1);
}

TEST_F(ResidencyPlannerTest, divides_hashes_in_proportion_to_keys) {
  run_traffic(1);
  ASSERT_GT(get_ranges().size(), 40);
  for (const OwnedRange& range : get_ranges()) {
    EXPECT_NEAR(std::ldexp(static_cast<double>(range.lower_hash), -64),
                get_share_below(range.lower_key), 0.002);
  }
}

TEST_F(ResidencyPlannerTest, holds_the_newest_partitions_without_reads) {
  update_plan();
  for (int age = 1; age < kMonthCount; ++age)
    EXPECT_LE(get_target(age).copy_count, get_target(age - 1).copy_count);
  EXPECT_EQ(get_target(0).copy_count, 2);
  EXPECT_EQ(get_target(100).copy_count, 0);
}

TEST_F(ResidencyPlannerTest, holds_everything_twice_if_that_fits) {
  set_members(3, 14'000'000'000);
  run_traffic(1);
  for (int age = 0; age < kMonthCount; ++age) EXPECT_EQ(get_target(age).copy_count, 2);
}

TEST_F(ResidencyPlannerTest, keeps_one_copy_in_a_pool_of_half_the_size) {
  set_members(40, kDiskBytes / 2);
  run_traffic();
  expect_copy_counts(1);
  expect_balanced_plan();
}

TEST_F(ResidencyPlannerTest, drops_second_copies_gradually_as_the_data_grows) {
  run_traffic();
  tables_[kTable] = make_monthly_layout(175'000'000);
  run_traffic();
  EXPECT_EQ(get_target(5).copy_count, 2);
  EXPECT_EQ(get_target(11).copy_count, 1);
}

TEST_F(ResidencyPlannerTest, ranks_the_newest_partition_first_despite_a_merged_index) {
  TableLayout layout = *tables_[kTable];
  layout.back().metadata_bytes = 1'000'000'000;
  tables_[kTable] = std::make_shared<const TableLayout>(layout);
  run_traffic();
  EXPECT_GT(get_target(0).priority, get_target(2).priority);
}

TEST_F(ResidencyPlannerTest, forecasts_the_plan_of_a_larger_pool) {
  run_traffic();
  const CapacitySeries expected = planner_.get_forecast().missed_shares.at(kTable);
  EXPECT_LT(expected[kDoubleCapacityIndex], 0.7 * expected.front());
  set_members(40, 2 * kDiskBytes);
  run_traffic();
  const std::vector<float> read_shares = model_.estimate_read_shares(tables_);
  double missed_share = 0;
  for (int age = 0; age < kMonthCount; ++age)
    missed_share += get_target(age).copy_count == 0 ? read_shares.rbegin()[age] : 0;
  EXPECT_NEAR(missed_share / expected[kDoubleCapacityIndex], 1, 0.15);
}

TEST_F(ResidencyPlannerTest, spreads_a_table_of_small_partitions_over_all_members) {
  tables_[kTable] = make_monthly_layout(500'000);
  set_members(3, 6'000'000);
  run_traffic();
  EXPECT_EQ(get_ranges().size() % 3, 0);
  EXPECT_GT(sum_planned_bytes(), 0.5 * sum_capacities(members_));
}

TEST_F(ResidencyPlannerTest, keeps_second_copies_while_a_batch_reads_every_partition) {
  TableLayout layout = *tables_[kTable];
  for (PartitionSize& size : std::span(layout).first(kMonthCount - 12))
    size = {size.lower_bound, size.block_bytes / 3, size.metadata_bytes / 3};
  layout.front().block_bytes = 10'000'000'000;  // Lowers the mean of the reads for each byte.
  tables_[kTable] = std::make_shared<const TableLayout>(layout);
  run_traffic();
  for (int round = 0; round < 30; ++round) {
    std::vector<PartitionReadCount> counts;
    for (int month = 0; month < kMonthCount; ++month)
      counts.emplace_back(kTable, make_month_bound(month), 300);
    model_.record_reads(tables_, counts, now_);
    run_traffic(1);
  }
  expect_copy_counts(2);
}

TEST_F(ResidencyPlannerTest, prefers_blocks_to_second_copies_of_large_old_indexes) {
  TableLayout layout = *make_monthly_layout(60'000'000);
  for (PartitionSize& size : layout) size.metadata_bytes = 8'000'000;
  tables_[kTable] = std::make_shared<const TableLayout>(layout);
  run_traffic();
  expect_copy_counts(2);
  EXPECT_EQ(get_target(100).metadata_copy_count, 1);
  EXPECT_EQ(get_target(38).copy_count, 1);
}

TEST_F(ResidencyPlannerTest, gives_up_no_block_for_unused_indexes) {
  for (const bool has_many_tables : {false, true}) {
    if (has_many_tables) set_many_tables();
    planner_ = ResidencyPlanner();
    model_ = PopularityModel();
    run_traffic(20);
    const auto previous = plan_;
    add_index(ColumnId{1}, 0.25);
    add_index(ColumnId{2}, 0.25);
    update_plan();
    for (const auto& [id, table] : previous->tables) {
      EXPECT_EQ(find_omitted_indexes(id), 0b110) << id.value;
      for (const auto& [age, size] : std::views::enumerate(*tables_.at(id) | std::views::reverse)) {
        if (age >= 12) break;
        EXPECT_GE(get_target(static_cast<int>(age), id).copy_count,
                  table->find_target(size.lower_bound).copy_count);
      }
    }
  }
}

TEST_F(ResidencyPlannerTest, holds_an_index_once_it_is_probed) {
  add_index(ColumnId{1}, 0.02);
  add_index(ColumnId{2}, 0.02);
  run_traffic();
  EXPECT_EQ(find_omitted_indexes(), 0b110);
  record_probes(ColumnId{2}, 2000);
  update_plan();
  EXPECT_EQ(find_omitted_indexes(), 0b010);
  EXPECT_EQ(get_target(5).copy_count, 2);
}

TEST_F(ResidencyPlannerTest, omits_a_large_index_whose_few_probes_save_less_than_blocks) {
  add_index(ColumnId{1}, 0.25);
  run_traffic();
  record_probes(ColumnId{1}, 500);
  update_plan();
  EXPECT_EQ(find_omitted_indexes(), 0b10);
  expect_copy_counts(2);
}

TEST_F(ResidencyPlannerTest, holds_an_unused_index_if_everything_fits) {
  set_members(3, 14'000'000'000);
  add_index(ColumnId{1}, 0.1);
  run_traffic();
  EXPECT_EQ(find_omitted_indexes(), 0);
}

TEST_F(ResidencyPlannerTest, keeps_its_selection_of_indexes_in_a_takeover) {
  add_index(ColumnId{1}, 0.02);
  add_index(ColumnId{2}, 0.02);
  record_probes(ColumnId{2}, 5000);
  run_traffic();
  ASSERT_EQ(find_omitted_indexes(), 0b010);
  take_over();
  EXPECT_EQ(find_omitted_indexes(), 0b010);
  EXPECT_TRUE(list_column_sizes(*plan_->tables.at(kTable)).empty());
}

TEST_F(ResidencyPlannerTest, leaves_most_of_a_small_pool_to_demand_filling) {
  set_members(40, kDiskBytes / 6);
  run_traffic();
  EXPECT_LT(sum_planned_bytes(), 0.5 * sum_capacities(members_));
  EXPECT_EQ(get_target(11).metadata_copy_count, 1);
  EXPECT_EQ(sum_member_bytes().size(), 40);
}

TEST_F(ResidencyPlannerTest, does_not_split_or_copy_for_a_single_member) {
  set_members(1, 40 * kDiskBytes);
  run_traffic();
  expect_copy_counts(1);
  EXPECT_EQ(get_ranges(), (std::vector<OwnedRange>{{.owners = {members_[0].id}}}));
}

TEST_F(ResidencyPlannerTest, uses_two_members_of_the_only_zone) {
  for (PlannerMember& member : members_) member.zone = "only";
  run_traffic();
  expect_copy_counts(2);
  for (const OwnedRange& range : get_ranges()) EXPECT_NE(range.owners.at(0), range.owners.at(1));
}

TEST_F(ResidencyPlannerTest, assigns_bytes_in_proportion_to_capacity) {
  set_many_tables();
  for (PlannerMember& member : members_ | std::views::stride(2)) member.capacity_bytes *= 3;
  run_traffic();
  expect_balanced_plan();
}

TEST_F(ResidencyPlannerTest, assigns_owners_but_no_copies_without_disks) {
  set_members(3, 0);
  run_traffic(1);
  EXPECT_EQ(sum_member_bytes().size(), 3);
  EXPECT_EQ(sum_planned_bytes(), 0);
}

TEST_F(ResidencyPlannerTest, limits_a_table_that_has_no_key_samples_to_the_disks_of_its_owners) {
  tables_[kTable] = make_monthly_layout(10'000'000);
  planner_.set_key_samples(kTable, {});
  run_traffic();
  EXPECT_EQ(get_ranges().size(), 1);
  EXPECT_EQ(get_target(0).copy_count, 2);
  for (const double bytes : sum_member_bytes() | std::views::values) EXPECT_LE(bytes, kDiskBytes);
}

TEST_F(ResidencyPlannerTest, returns_the_same_plan_for_steady_traffic) {
  run_traffic(20);
  const auto expected = plan_;
  run_traffic(40);
  EXPECT_EQ(plan_, expected);
}

TEST_F(ResidencyPlannerTest, moves_little_between_many_tables_under_steady_traffic) {
  set_many_tables();
  run_traffic(10);
  const auto previous = plan_;
  run_traffic(10);
  EXPECT_LT(sum_moved_bytes(*previous), 0.005 * sum_planned_bytes());
}

TEST_F(ResidencyPlannerTest, follows_reads_to_an_old_partition) {
  run_traffic();
  ASSERT_EQ(get_target(100).copy_count, 0);
  model_.record_reads(tables_, {{{kTable, make_month_bound(19), 5000}}}, now_);
  update_plan();
  EXPECT_EQ(get_target(100).copy_count, 2);
}

TEST_F(ResidencyPlannerTest, keeps_owners_and_two_copies_while_months_are_added) {
  run_traffic();
  const auto previous = plan_;
  for (int month_count = kMonthCount + 2; month_count <= kMonthCount + 10; month_count += 2) {
    tables_[kTable] = make_monthly_layout(130'000'000, month_count);
    run_traffic(1);
    expect_copy_counts(2);
  }
  EXPECT_LT(sum_moved_bytes(*previous), 0.02 * sum_planned_bytes());
}

TEST_F(ResidencyPlannerTest, moves_the_ranges_of_an_absent_member_after_the_grace_period) {
  set_many_tables();
  run_traffic();
  const auto previous = plan_;
  const double lost_bytes = sum_member_bytes().at(members_.back().id);
  members_.pop_back();
  now_ += PlannerOptions().grace_period;
  update_plan();
  EXPECT_EQ(sum_moved_bytes(*previous), 0);
  now_ += 1s;
  update_plan();
  expect_balanced_plan();
  expect_copy_counts(2);
  EXPECT_LT(sum_moved_bytes(*previous), 1.3 * lost_bytes);
}

TEST_F(ResidencyPlannerTest, uses_a_draining_member_once_no_other_remains) {
  set_members(2);
  run_traffic(1);
  const auto previous = plan_;
  members_.pop_back();
  members_.front().is_draining = true;
  update_plan();
  EXPECT_EQ(plan_, previous);
  now_ += PlannerOptions().grace_period + 1s;
  update_plan();
  for (const OwnedRange& range : get_ranges())
    EXPECT_EQ(range.owners, MemberIds{members_.front().id});
}

TEST_F(ResidencyPlannerTest, keeps_a_surviving_copy_of_each_range_when_a_zone_is_lost) {
  run_traffic();
  const auto previous = plan_;
  std::erase_if(members_, [](const PlannerMember& member) { return member.zone == "1"; });
  now_ += PlannerOptions().grace_period;
  run_traffic(1);
  expect_copy_counts(1);
  expect_balanced_plan();
  EXPECT_LT(sum_moved_bytes(*previous), 0.2 * sum_planned_bytes());
}

TEST_F(ResidencyPlannerTest, moves_little_more_than_its_share_to_a_joining_member) {
  for (const bool has_many_tables : {false, true}) {
    if (has_many_tables) set_many_tables();
    planner_ = ResidencyPlanner();
    model_ = PopularityModel();
    set_members(40);
    run_traffic();
    const auto previous = plan_;
    set_members(41);
    update_plan();
    expect_balanced_plan();
    EXPECT_LT(sum_moved_bytes(*previous), 2 * sum_member_bytes().at(members_.back().id));
  }
}

TEST_F(ResidencyPlannerTest, replaces_the_first_owners_of_a_large_pool_gradually) {
  constexpr std::uint64_t kLargeDiskBytes = 1'100'000'000'000;
  tables_[kTable] = make_monthly_layout(2'000'000'000'000);
  set_members(33, kLargeDiskBytes);
  run_traffic();
  const std::vector<OwnedRange> previous = get_ranges();
  const auto count_moved_ranges = [&] {
    return std::ranges::count_if(get_ranges(), [&](const OwnedRange& range) {
      const auto next =
          std::ranges::upper_bound(previous, range.lower_key, {}, &OwnedRange::lower_key);
      return std::prev(next)->owners[0] != range.owners[0];
    });
  };
  set_members(36, kLargeDiskBytes);
  update_plan();
  EXPECT_LE(count_moved_ranges(), 8);
  run_traffic(150);
  EXPECT_GT(count_moved_ranges(), 40);
  expect_balanced_plan();
}

TEST_F(ResidencyPlannerTest, balances_members_that_join_one_at_a_time) {
  for (std::size_t count = 1; count <= 40; ++count) {
    set_members(count);
    run_traffic(1);
  }
  expect_copy_counts(2);
  expect_balanced_plan();
}

TEST_F(ResidencyPlannerTest, continues_a_restored_plan_before_all_members_and_reads_return) {
  set_many_tables();
  run_traffic();
  model_.record_reads(tables_, {{{kTable, make_month_bound(19), 5000}}}, now_);
  update_plan();
  const auto previous = plan_;
  const double planned_bytes = sum_planned_bytes();
  planner_ = ResidencyPlanner();
  planner_.restore_plan(previous);
  model_ = PopularityModel();
  model_.seed_from_plan(tables_, *previous);
  members_.resize(3);
  update_plan();
  EXPECT_EQ(get_target(11).copy_count, 2);
  EXPECT_EQ(get_target(99).copy_count, 0);
  EXPECT_EQ(get_target(100).copy_count, 2);
  EXPECT_NEAR(sum_planned_bytes() / planned_bytes, 1, 0.02);
  EXPECT_LT(sum_moved_bytes(*previous), 0.02 * planned_bytes);
}

TEST_F(ResidencyPlannerTest, keeps_the_plan_and_the_space_of_unreadable_tables) {
  set_many_tables();
  run_traffic();
  const auto previous = plan_;
  const TableLayouts all_tables = tables_;
  const double planned_bytes = sum_planned_bytes();
  visit_owners([&](TableId id, const EncodedKey&, MemberId owner, double bytes) {
    if (id.value % 2 == 1)
      std::ranges::find(members_, owner, &PlannerMember::id)->retained_bytes +=
          static_cast<std::uint64_t>(bytes);
  });
  for (std::uint64_t id = 1; id <= all_tables.size(); id += 2)
    tables_.erase(unreadable_tables_.emplace_back(id));
  take_over();
  for (const TableId id : unreadable_tables_)
    EXPECT_EQ(plan_->get_table_plan(id), previous->tables.at(id)) << id.value;
  tables_ = all_tables;
  EXPECT_NEAR(sum_planned_bytes() / planned_bytes, 1, 0.05);
  double lost_bytes = 0;
  for (const auto& [id, layout] : tables_) {
    for (const PartitionSize& size : *layout) {
      const int lost_count = previous->tables.at(id)->find_target(size.lower_bound).copy_count -
                             plan_->tables.at(id)->find_target(size.lower_bound).copy_count;
      lost_bytes += std::max(lost_count, 0) * static_cast<double>(size.block_bytes);
    }
  }
  EXPECT_LT(lost_bytes, 0.02 * planned_bytes);
  EXPECT_LT(sum_moved_bytes(*previous), 0.02 * planned_bytes);
}

TEST_F(ResidencyPlannerTest, replaces_only_the_draining_owner_of_an_unreadable_table) {
  run_traffic();
  const TablePlan previous = *plan_->tables.at(kTable);
  unreadable_tables_ = {kTable};
  tables_.clear();
  members_.back().is_draining = true;
  take_over();
  EXPECT_EQ(plan_->tables.at(kTable)->targets, previous.targets);
  ASSERT_EQ(get_ranges().size(), previous.ranges.size());
  for (const auto& [range, previous_range] : std::views::zip(get_ranges(), previous.ranges)) {
    EXPECT_EQ(range.owners.size(), 2);
    for (const MemberId owner : previous_range.owners)
      EXPECT_EQ(std::ranges::contains(range.owners, owner), owner != members_.back().id);
  }
}

TEST_F(ResidencyPlannerTest, omits_dropped_tables_and_accepts_empty_ones) {
  run_traffic(1);
  tables_ = {{TableId{2}, make_monthly_layout(0, 0)}, {TableId{3}, make_monthly_layout(0, 1)}};
  update_plan();
  EXPECT_EQ(plan_->tables.size(), 2);
  EXPECT_EQ(get_ranges(TableId{2}).at(0).owners.size(), 2);
}

TEST_F(ResidencyPlannerTest, merges_the_ranges_of_a_table_that_has_shrunk_one_at_a_time) {
  set_members(40);
  tables_ = {{kTable, make_monthly_layout(130'000'000)}};
  run_traffic();
  const std::size_t range_count = get_ranges().size();
  ASSERT_GT(range_count, 100);
  run_traffic(20);
  EXPECT_EQ(get_ranges().size(), range_count);

  tables_ = {{kTable, make_monthly_layout(100'000)}};
  run_traffic(1);
  EXPECT_EQ(get_ranges().size(), range_count - 1);
  run_traffic(static_cast<int>(range_count));
  EXPECT_EQ(get_ranges().size(), 1);
  EXPECT_EQ(get_ranges().front().owners.size(), 2);
}

TEST_F(ResidencyPlannerTest, ReplicatesNarrowColumnsOfPartitionsThatDoNotFitWhole) {
  tables_ = {{kTable, make_monthly_layout(130'000'000)}};
  set_members(15);
  model_.record_reads(tables_, sample_billing_reads(tables_, 300'000, generator_), now_);
  ASSERT_EQ(planner_.make_plan(tables_, model_, members_, now_).column_size_requests,
            std::vector{kTable});
  planner_.set_column_sizes(kTable,
                            {{ColumnId{1}, 0.02F}, {ColumnId{2}, 0.1F}, {ColumnId{3}, 0.7F}});
  const auto check_plan = [&] {
    EXPECT_EQ(plan_->tables.at(kTable)->narrow_columns, kTotalsColumns);
    for (int age = 0; age < 12; ++age)
      EXPECT_EQ(plan_->tables.at(kTable)->count_copies(get_target(age), kTotalsColumns), 2) << age;
    EXPECT_EQ(get_target(0).copy_count, 2);
    EXPECT_EQ(get_target(11).copy_count, 0);
  };
  run_traffic();
  check_plan();

  // A new primary needs neither reads nor measurements.
  planner_ = ResidencyPlanner();
  planner_.restore_plan(plan_);
  model_.seed_from_plan(tables_, *plan_);
  update_plan();
  check_plan();
  EXPECT_TRUE(planner_.make_plan(tables_, model_, members_, now_).column_size_requests.empty());
}

}  // namespace
}  // namespace fenceline
