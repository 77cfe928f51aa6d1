#include "residency/range_handover.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

constexpr TableId kTable{1};
constexpr MemberId kA{1};
constexpr MemberId kB{2};
constexpr MemberId kC{3};

class RangeHandoverTest : public testing::Test {
 protected:
  RangeHandoverTest() {
    for (const MemberId member : {kA, kB}) report_progress(member, 100);
    report_progress(kC, 0);
    set_target({kA, kB});
  }

  void report_progress(MemberId member, std::uint64_t held_size,
                       std::vector<std::uint64_t> copy_ids = {}) {
    MemberState state{{member}};
    state.tables[kTable] = std::make_shared<TableFillProgress>(
        TableFillProgress{kTable, held_size, 100, {}, std::move(copy_ids)});
    members_[member] = std::make_shared<MemberState>(std::move(state));
  }

  void report_copy(MemberId member, std::size_t rank) {
    report_progress(member, 100, {get_table().compute_copy_id(0, rank)});
    advance();
  }

  void set_target(MemberIds owners, std::uint8_t copy_count = 1) {
    target_.tables[kTable] = std::make_shared<TablePlan>(
        TablePlan{{{"", 0, std::move(owners)}}, {{"", copy_count, copy_count}}});
    advance();
  }

  void advance() {
    published_ =
        advance_handovers(published_, {target_, members_, are_members_known_, is_refill_paused_});
  }

  const TablePlan& get_table() const { return *published_->tables.at(kTable); }
  const OwnedRange& get_range() const { return get_table().ranges[0]; }

  MemberStates members_;
  ResidencyPlan target_;
  std::shared_ptr<const ResidencyPlan> published_ = std::make_shared<ResidencyPlan>();
  bool are_members_known_ = true;
  bool is_refill_paused_ = false;
};

TEST_F(RangeHandoverTest, keeps_the_second_copies_while_the_first_owner_is_absent) {
  set_target({kA, kB}, 2);
  members_.erase(kA);
  set_target({kA, kB}, 1);
  EXPECT_EQ(get_table().targets[0].copy_count, 2);
  report_progress(kA, 100);
  advance();
  EXPECT_EQ(get_table().targets[0].copy_count, 1);
}

TEST_F(RangeHandoverTest, keeps_the_present_owners_until_the_next_one_has_its_copy) {
  set_target({kC, kB});
  EXPECT_EQ(get_range(), (OwnedRange{"", 0, {kA, kB}, {kC, kB}}));
  const auto moving = published_;
  report_copy(kC, 1);
  EXPECT_EQ(published_, moving);
  report_copy(kC, 0);
  EXPECT_EQ(get_range(), (OwnedRange{"", 0, {kC, kB}}));
}

TEST_F(RangeHandoverTest, waits_for_a_second_owner_that_becomes_the_first) {
  set_target({kB, kC});
  report_copy(kC, 1);
  EXPECT_EQ(count_moving_ranges(*published_), 1);
  report_copy(kB, 0);
  EXPECT_EQ(count_moving_ranges(*published_), 0);
}

TEST_F(RangeHandoverTest, promotes_the_survivor_of_a_lost_owner_while_the_range_moves) {
  members_.erase(kA);
  set_target({kC, kB});
  EXPECT_EQ(get_range(), (OwnedRange{"", 0, {kB}, {kC, kB}}));
}

TEST_F(RangeHandoverTest, moves_at_once_what_the_present_owners_do_not_hold) {
  report_progress(kA, 10);
  members_.erase(kB);
  are_members_known_ = false;
  set_target({kC, kB});
  EXPECT_EQ(get_range().owners, (MemberIds{kA, kB}));
  are_members_known_ = true;
  advance();
  EXPECT_EQ(get_range(), (OwnedRange{"", 0, {kC, kB}}));
}

TEST_F(RangeHandoverTest, moves_at_once_to_a_member_without_a_filler) {
  members_[kC] = std::make_shared<MemberState>(MemberState{.member = {kC}, .can_fill = false});
  set_target({kC, kB});
  EXPECT_EQ(get_range(), (OwnedRange{"", 0, {kC, kB}}));
}

TEST_F(RangeHandoverTest, completes_no_move_while_the_refill_is_paused) {
  is_refill_paused_ = true;
  set_target({kC, kB});
  report_copy(kC, 0);
  EXPECT_TRUE(published_->is_refill_paused);
  EXPECT_EQ(get_range().owners, (MemberIds{kA, kB}));
}

TEST_F(RangeHandoverTest, adds_the_copies_of_a_larger_pool_after_the_moves) {
  set_target({kC, kB}, 2);
  EXPECT_EQ(get_table().targets, (std::vector<ResidencyTarget>{{"", 1, 1}}));
  report_copy(kC, 0);
  EXPECT_EQ(get_table().targets, (std::vector<ResidencyTarget>{{"", 2, 2}}));
}

TEST_F(RangeHandoverTest, restores_the_target_and_cancels_a_move_to_a_lost_member) {
  set_target({kC, kB});
  EXPECT_EQ(*extract_target_plan(*published_)->tables.at(kTable), *target_.tables.at(kTable));
  members_.erase(kB);
  EXPECT_EQ(extract_target_plan(*published_, &members_), nullptr);
  members_.erase(kC);
  EXPECT_EQ(extract_target_plan(*published_, &members_)->tables.at(kTable)->ranges[0],
            (OwnedRange{"", 0, {kA, kB}}));
}

}  // namespace
}  // namespace fenceline
