#include "residency/pool_state.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

constexpr TableId kTable{1};
constexpr MemberId kFirst{1};
constexpr MemberId kSecond{2};

/// The partitions "a", "b" and "c" have 1,000 bytes each, and 0, 1 and 2 planned copies.
class PoolStateTest : public testing::Test {
 protected:
  PoolStateTest() {
    auto definition = std::make_shared<TableDefinition>();
    definition->primary_key = {ColumnId{1}};
    table_ = {.definition = definition, .table_id = kTable};
    auto layout = std::make_shared<TableLayout>();
    for (const std::string name : {"a", "b", "c"}) {
      table_.partitions.add_partition(
          {name, {name, name + "z"}, {}, {.row_count = 1, .byte_count = 1000}});
      layout->push_back({name, 1000});
    }
    state_.reported_layouts = std::make_shared<TableLayouts>(TableLayouts{{kTable, layout}});
    state_.plan = state_.reported_plan = make_plan(1);
    set_report(kFirst, {});
    set_report(kSecond, {});
  }

  static std::shared_ptr<const ResidencyPlan> make_plan(std::uint8_t copy_count) {
    auto plan = std::make_shared<ResidencyPlan>();
    plan->tables[kTable] = std::make_shared<TablePlan>(
        TablePlan{{{"", 0, {kFirst, kSecond}}}, {{"", 0, 0}, {"b", copy_count, 2}, {"c", 2, 2}}});
    return plan;
  }

  void set_report(MemberId id, std::vector<PartitionFillProgress> incomplete_partitions) {
    auto member = std::make_shared<MemberState>(PlannerMember{id, "zone", 5000});
    member->tables[kTable] =
        std::make_shared<TableFillProgress>(kTable, 700, 900, std::move(incomplete_partitions));
    state_.members[id] = member;
  }

  std::vector<double> list_fractions() const {
    std::vector<double> fractions;
    for (const PartitionResidency& partition : state_.describe_partitions(table_))
      fractions.push_back(partition.cached_fraction);
    return fractions;
  }

  TableVersion table_;
  PoolState state_;
};

TEST_F(PoolStateTest, SubtractsWhatOwnersReportAsMissing) {
  EXPECT_EQ(list_fractions(), (std::vector<double>{0, 1, 1}));
  set_report(kSecond, {{"c", 500, 1000}});
  EXPECT_EQ(list_fractions(), (std::vector<double>{0, 1, 0.75}));
}

TEST_F(PoolStateTest, CountsCopiesOfDisconnectedOwnerAsMissing) {
  state_.members.erase(kFirst);
  EXPECT_EQ(list_fractions(), (std::vector<double>{0, 0, 0.5}));
}

TEST_F(PoolStateTest, CountsWhatReportsCannotYetReflectAsMissing) {
  state_.plan = make_plan(2);
  table_.partitions.set_content(2, {.row_count = 1, .byte_count = 4000});
  EXPECT_EQ(list_fractions(), (std::vector<double>{0, 0.5, 0.25}));
  state_.plan = std::make_shared<ResidencyPlan>();
  EXPECT_EQ(list_fractions(), (std::vector<double>{0, 0, 0}));
}

TEST_F(PoolStateTest, SumsOverMembers) {
  const PoolSummary summary = state_.compute_summary();
  EXPECT_EQ(std::tuple(summary.member_count, summary.zone_count, summary.capacity,
                       summary.expected_size, summary.held_size),
            std::tuple(2, 1, 10'000, 1800, 1400));
}

}  // namespace
}  // namespace fenceline
