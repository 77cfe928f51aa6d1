#include "residency/fill_scheduler.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace fenceline {
namespace {

using Numbers = std::vector<std::uint32_t>;

constexpr std::uint64_t kPieceSize = 10 * FillScheduler::kMaxSmallBlockSize;

PieceId make_piece(std::uint32_t number) { return {.object = {.counter = number}}; }
FillPriority make_block_priority(std::uint8_t priority, std::size_t owner_rank = 0) {
  return FillPriority::make_priority(false, owner_rank, priority);
}

class FillSchedulerTest : public testing::Test {
 protected:
  FillSchedulerTest() { set_capacity(100); }

  void set_capacity(std::uint64_t piece_count) {
    limits_.capacity = limits_.retention_size = piece_count * kPieceSize;
    scheduler_.set_limits(limits_);
  }
  void add_demand(std::uint32_t number, FillPriority priority) {
    scheduler_.add_demand(make_piece(number), kPieceSize, priority);
  }
  void advance_ticks(std::uint64_t count) {
    for (; count > 0; --count) scheduler_.advance_tick();
  }
  /// Completes transfers until none starts, and returns their pieces. Replaces `evicted_`.
  Numbers run_transfers() {
    Numbers loaded;
    evicted_.clear();
    while (true) {
      const FillActions actions = scheduler_.take_actions();
      for (const PieceId& piece : actions.evictions) evicted_.push_back(piece.object.counter);
      if (actions.transfers.empty()) return loaded;
      for (const FillTransfer& transfer : actions.transfers) {
        loaded.push_back(transfer.piece.object.counter);
        scheduler_.complete_transfer(transfer.piece, kPieceSize);
      }
    }
  }

  FillLimits limits_;
  FillScheduler scheduler_;
  Numbers evicted_;
};

TEST_F(FillSchedulerTest, loads_both_copies_of_popular_data_then_other_metadata_then_the_rest) {
  add_demand(9, make_block_priority(1, 1));
  add_demand(8, make_block_priority(1));
  add_demand(7, FillPriority::make_priority(true, 1, 0));
  add_demand(6, FillPriority::make_priority(true, 0, 0));
  add_demand(5, make_block_priority(255, 1));
  add_demand(4, FillPriority::make_priority(true, 1, 100));
  add_demand(3, make_block_priority(100));
  add_demand(2, make_block_priority(200));
  add_demand(1, FillPriority::make_priority(true, 0, 100));
  EXPECT_EQ(run_transfers(), (Numbers{1, 2, 3, 4, 5, 6, 7, 8, 9}));
}

TEST_F(FillSchedulerTest, reports_a_piece_that_exceeds_the_capacity_as_unloadable) {
  scheduler_.add_demand(make_piece(1), 101 * kPieceSize, make_block_priority(200));
  add_demand(2, make_block_priority(100));
  EXPECT_EQ(scheduler_.take_actions().oversized_pieces, std::vector{make_piece(1)});
  EXPECT_TRUE(scheduler_.is_unloadable(make_piece(1)));
  EXPECT_FALSE(scheduler_.is_unloadable(make_piece(2)));
}

TEST_F(FillSchedulerTest, loads_small_popular_blocks_after_all_metadata_and_evicts_them_later) {
  constexpr std::uint64_t kSmallSize = FillScheduler::kMaxSmallBlockSize;
  add_demand(6, make_block_priority(1));
  scheduler_.add_demand(make_piece(5), kSmallSize, make_block_priority(255, 1));
  scheduler_.add_demand(make_piece(4), kSmallSize, make_block_priority(100));
  scheduler_.add_demand(make_piece(3), kSmallSize, make_block_priority(200));
  add_demand(2, FillPriority::make_priority(true, 1, 0));
  add_demand(1, make_block_priority(100, 1));
  EXPECT_EQ(run_transfers(), (Numbers{1, 2, 3, 4, 5, 6}));
  set_capacity(4);
  run_transfers();
  EXPECT_EQ(evicted_, (Numbers{6, 2}));
}

TEST_F(FillSchedulerTest, evicts_unplanned_pieces_after_their_grace_period_and_before_others) {
  set_capacity(3);
  for (const std::uint32_t number : {1, 2, 3}) add_demand(number, make_block_priority(number));
  run_transfers();
  scheduler_.remove_demand(make_piece(3), make_block_priority(3));
  add_demand(4, make_block_priority(9));
  EXPECT_EQ(run_transfers(), Numbers());
  EXPECT_EQ(evicted_, Numbers());
  advance_ticks(FillScheduler::kGraceTickCount);
  EXPECT_EQ(run_transfers(), Numbers{4});
  EXPECT_EQ(evicted_, Numbers{3});

  add_demand(5, make_block_priority(1));
  EXPECT_EQ(run_transfers(), Numbers()) << "a piece of equal value displaces nothing";
  add_demand(6, make_block_priority(9));
  EXPECT_EQ(run_transfers(), Numbers{6});
  EXPECT_EQ(evicted_, Numbers{1});
}

TEST_F(FillSchedulerTest, shortens_the_grace_period_once_all_blocks_are_listed) {
  set_capacity(1);
  scheduler_.add_stored_piece(make_piece(1), kPieceSize);
  add_demand(2, make_block_priority(1));
  advance_ticks(FillScheduler::kMinGraceTickCount);
  EXPECT_EQ(run_transfers(), Numbers());
  limits_.has_unlisted_blocks = false;
  scheduler_.set_limits(limits_);
  EXPECT_EQ(run_transfers(), Numbers{2});
}

TEST_F(FillSchedulerTest, waits_one_grace_period_although_writes_keep_replacing_pieces) {
  set_capacity(2);
  add_demand(1, make_block_priority(2));
  for (std::uint32_t tick = 0; tick <= FillScheduler::kGraceTickCount; ++tick) {
    scheduler_.add_stored_piece(make_piece(100 + tick), 1);
    scheduler_.add_demand(make_piece(100 + tick), 1, make_block_priority(9));
  }
  run_transfers();
  add_demand(2, make_block_priority(3));
  add_demand(3, make_block_priority(1));
  for (std::uint32_t tick = 0; tick <= FillScheduler::kGraceTickCount; ++tick, advance_ticks(1)) {
    scheduler_.remove_demand(make_piece(100 + tick), make_block_priority(9));
    const bool is_waiting = tick < FillScheduler::kGraceTickCount;
    EXPECT_EQ(run_transfers(), is_waiting ? Numbers() : Numbers{2});
    EXPECT_EQ(scheduler_.will_load_objects(TransactionId()), is_waiting);
  }
}

TEST_F(FillSchedulerTest, keeps_unplanned_pieces_only_in_space_that_nothing_else_needs) {
  for (const std::uint32_t number : {1, 2, 3})
    scheduler_.add_stored_piece(make_piece(number), kPieceSize);
  add_demand(1, make_block_priority(0));
  advance_ticks(FillScheduler::kGraceTickCount);
  EXPECT_EQ(run_transfers(), Numbers());
  EXPECT_EQ(evicted_, Numbers());
  limits_.retention_size = 0;
  scheduler_.set_limits(limits_);
  run_transfers();
  EXPECT_EQ(evicted_, (Numbers{2, 3}));
}

TEST_F(FillSchedulerTest, bounds_the_size_of_its_transfers_and_skips_a_piece_that_cannot_fit) {
  limits_.max_transfer_size = 2 * kPieceSize;
  scheduler_.set_limits(limits_);
  scheduler_.add_demand(make_piece(9), limits_.capacity + 1, make_block_priority(255));
  for (const std::uint32_t number : {1, 2, 3}) add_demand(number, make_block_priority(0));
  EXPECT_EQ(scheduler_.take_actions().transfers.size(), 2);
  EXPECT_TRUE(scheduler_.take_actions().transfers.empty());
  scheduler_.complete_transfer(make_piece(1), kPieceSize);
  EXPECT_EQ(run_transfers(), Numbers{3});
}

TEST_F(FillSchedulerTest, retries_with_back_off_and_pauses_after_a_failed_write) {
  add_demand(1, make_block_priority(0));
  std::vector<std::uint64_t> attempt_ticks;
  for (std::uint64_t tick = 0; tick < 15; ++tick, scheduler_.advance_tick()) {
    for (const FillTransfer& transfer : scheduler_.take_actions().transfers) {
      EXPECT_EQ(transfer.failure_count, attempt_ticks.size());
      attempt_ticks.push_back(tick);
      scheduler_.fail_transfer(transfer.piece);
    }
  }
  EXPECT_EQ(attempt_ticks, (std::vector<std::uint64_t>{0, 1, 3, 7}));
  scheduler_.fail_write(scheduler_.take_actions().transfers.at(0).piece);
  add_demand(2, make_block_priority(0));
  advance_ticks(FillScheduler::kWritePauseTickCount - 1);
  EXPECT_EQ(run_transfers(), Numbers());
  advance_ticks(1);
  EXPECT_EQ(run_transfers(), (Numbers{2, 1}));
}

TEST_F(FillSchedulerTest, is_full_while_only_smaller_pieces_can_be_written) {
  add_demand(1, make_block_priority(0));
  for (std::uint32_t number = 2; number < 5; ++number) {
    scheduler_.add_demand(make_piece(number), 1, make_block_priority(0));
    advance_ticks(FillScheduler::kWritePauseTickCount);
    ASSERT_EQ(scheduler_.take_actions().transfers.size(), 2);
    scheduler_.fail_write(make_piece(1));
    scheduler_.complete_transfer(make_piece(number), 1);
  }
  EXPECT_EQ(run_transfers(), Numbers());
  EXPECT_TRUE(scheduler_.is_full());
  advance_ticks(FillScheduler::kWritePauseTickCount);
  EXPECT_EQ(run_transfers(), Numbers{1});
  EXPECT_FALSE(scheduler_.is_full());
}

TEST_F(FillSchedulerTest, is_not_full_once_the_unwritten_piece_has_no_demand) {
  add_demand(1, make_block_priority(0));
  for (int attempt = 0; attempt < 2; ++attempt) {
    advance_ticks(FillScheduler::kWritePauseTickCount);
    scheduler_.fail_write(scheduler_.take_actions().transfers.at(0).piece);
  }
  run_transfers();
  EXPECT_TRUE(scheduler_.is_full());
  scheduler_.remove_demand(make_piece(1), make_block_priority(0));
  run_transfers();
  EXPECT_FALSE(scheduler_.is_full());
}

TEST_F(FillSchedulerTest, is_full_although_the_largest_unwritten_piece_is_replaced) {
  scheduler_.add_demand(make_piece(1), 1, make_block_priority(0));
  for (const std::uint32_t number : {2, 3}) {
    add_demand(number, make_block_priority(0));
    advance_ticks(FillScheduler::kWritePauseTickCount);
    for (const FillTransfer& transfer : scheduler_.take_actions().transfers)
      scheduler_.fail_write(transfer.piece);
    scheduler_.remove_demand(make_piece(number), make_block_priority(0));
    run_transfers();
  }
  EXPECT_TRUE(scheduler_.is_full());
}

TEST(FillScheduler, stays_within_its_capacity_and_converges_to_the_most_valuable_pieces) {
  constexpr std::uint32_t kPieceCount = 60;
  constexpr std::size_t kStoredCount = 16;
  for (std::uint32_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::mt19937 random(seed);
    FillScheduler scheduler;
    scheduler.set_limits({kStoredCount * kPieceSize, 8 * kPieceSize, 4 * kPieceSize});
    std::set<std::uint32_t> planned;
    std::set<std::uint32_t> stored;
    std::vector<PieceId> loading;
    for (int step = 0; step < 3000; ++step) {
      const bool has_faults = step < 2000;
      const std::uint32_t number = random() % kPieceCount;
      if (has_faults && random() % 4 == 0) {
        if (planned.insert(number).second) {
          scheduler.add_demand(make_piece(number), kPieceSize, make_block_priority(number));
        } else {
          planned.erase(number);
          scheduler.remove_demand(make_piece(number), make_block_priority(number));
        }
      } else if (has_faults && random() % 8 == 0) {
        stored.erase(number);
        scheduler.record_loss(make_piece(number));
      } else if (!loading.empty()) {
        std::ranges::shuffle(loading, random);
        if (has_faults && random() % 3 == 0) {
          scheduler.fail_transfer(loading.back());
        } else {
          ASSERT_TRUE(stored.insert(loading.back().object.counter).second);
          scheduler.complete_transfer(loading.back(), kPieceSize);
        }
        loading.pop_back();
      }
      if (step % 2 == 0) scheduler.advance_tick();
      const FillActions actions = scheduler.take_actions();
      for (const PieceId& id : actions.evictions) ASSERT_EQ(stored.erase(id.object.counter), 1);
      for (const FillTransfer& transfer : actions.transfers) loading.push_back(transfer.piece);
      ASSERT_LE(stored.size() + loading.size(), kStoredCount);
      ASSERT_EQ(scheduler.get_used_size(), (stored.size() + loading.size()) * kPieceSize);
    }
    while (planned.size() > kStoredCount) planned.erase(planned.begin());
    EXPECT_EQ(stored, planned);
  }
}

}  // namespace
}  // namespace fenceline
