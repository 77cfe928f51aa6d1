#include "replication/commit_clock.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

using absl::Seconds;

class Clocks : public testing::Test {
 protected:
  /// Advances the true time by `duration`, and applies the offsets.
  void advance_time(absl::Duration duration = Seconds(1)) {
    true_time_ += duration;
    queue_.set_time(TimePoint() +
                    absl::ToChronoNanoseconds(true_time_ - kStart + monotonic_offset_));
    queue_.set_wall_time(true_time_ + wall_offset_);
    queue_.set_store_time(store_offset_.transform([&](absl::Duration offset) {
      return StoreTime{true_time_ + offset - Seconds(0.5), true_time_ + offset + Seconds(0.5)};
    }));
  }

  /// Returns the difference of the next reading from the true time.
  absl::Duration measure_error() {
    advance_time();
    return clock_.read_time() - true_time_;
  }

  void take_over(absl::Duration wall_offset, bool is_released = true) {
    proto::Lease lease;
    clock_.record_in(lease);
    lease.set_is_released(is_released);
    lease.set_period_ms(1000);
    wall_offset_ = wall_offset;
    advance_time();
    clock_.continue_from(lease);
  }

  static constexpr absl::Time kStart = absl::FromUnixSeconds(1'800'000'000);
  absl::Time true_time_ = kStart;
  absl::Duration wall_offset_;
  absl::Duration monotonic_offset_;
  std::optional<absl::Duration> store_offset_ = Seconds(0);
  EffectQueue queue_;
  Effects effects_{queue_};
  CommitClock clock_{effects_};
};

TEST_F(Clocks, a_step_of_the_wall_clock_is_ignored) {
  EXPECT_EQ(measure_error(), Seconds(0));
  for (const int offset : {600, -600, 5, 0}) {
    wall_offset_ = Seconds(offset);
    EXPECT_EQ(measure_error(), Seconds(0));
    EXPECT_FALSE(clock_.find_corrected_time());
    advance_time(Seconds(30));
    EXPECT_EQ(clock_.find_corrected_time(), offset != 0 ? std::optional(true_time_) : std::nullopt);
  }
}

TEST_F(Clocks, a_step_of_the_store_is_ignored_by_each_successor) {
  EXPECT_EQ(measure_error(), Seconds(0));
  store_offset_ = Seconds(300);
  EXPECT_EQ(measure_error(), Seconds(0));
  take_over(Seconds(0));
  EXPECT_EQ(measure_error(), Seconds(0));
  EXPECT_FALSE(clock_.find_corrected_time());
}

TEST_F(Clocks, a_store_whose_servers_disagree_overrules_no_successor) {
  for (const int offset : {0, 10, 0}) {
    store_offset_ = Seconds(offset);
    EXPECT_EQ(measure_error(), Seconds(0));
  }
  take_over(Seconds(0));
  store_offset_ = Seconds(10);
  EXPECT_EQ(measure_error(), Seconds(0));
}

TEST_F(Clocks, a_jump_of_the_monotonic_clock_postdates_no_commit) {
  EXPECT_EQ(measure_error(), Seconds(0));
  monotonic_offset_ = Seconds(1800);
  store_offset_.reset();
  std::ignore = measure_error();
  EXPECT_FALSE(clock_.find_corrected_time());
  store_offset_ = Seconds(0);
  advance_time();
  EXPECT_EQ(clock_.get_next_commit_time(kStart), true_time_);
}

TEST_F(Clocks, a_successor_with_a_wrong_clock_follows_the_store) {
  EXPECT_EQ(measure_error(), Seconds(0));
  for (const int offset : {600, -600}) {
    take_over(Seconds(offset));
    EXPECT_EQ(measure_error(), Seconds(0));
    EXPECT_EQ(clock_.find_corrected_time(), true_time_);
  }
}

TEST_F(Clocks, a_step_to_the_time_of_the_store_is_followed) {
  wall_offset_ = Seconds(-600);
  EXPECT_EQ(measure_error(), Seconds(-600));
  wall_offset_ = Seconds(0);
  EXPECT_EQ(measure_error(), Seconds(0));
}

TEST_F(Clocks, no_commit_precedes_the_expiry_of_the_former_lease) {
  store_offset_.reset();
  EXPECT_EQ(measure_error(), Seconds(0));
  const absl::Time renewal_time = true_time_;
  take_over(Seconds(-10), false);
  EXPECT_EQ(clock_.get_next_commit_time(kStart), renewal_time + absl::Milliseconds(900));
}

TEST_F(Clocks, a_step_back_is_recorded_once_from_its_lowest_reading) {
  store_offset_.reset();
  LogState state;
  EXPECT_EQ(measure_error(), Seconds(0));
  EXPECT_FALSE(clock_.find_ambiguous_range(state));
  const absl::Time served_time = true_time_;
  wall_offset_ = Seconds(-600);
  EXPECT_EQ(measure_error(), Seconds(-600));
  const absl::Time lowest_time = effects_.get_wall_time();
  advance_time(Seconds(5));
  state.history.add_ambiguous_range(clock_.find_ambiguous_range(state).value());
  EXPECT_TRUE(state.history.find_ambiguous_range(lowest_time));
  EXPECT_FALSE(state.history.find_ambiguous_range(served_time));
  EXPECT_FALSE(clock_.find_ambiguous_range(state));
}

TEST_F(Clocks, the_served_time_of_a_fast_clock_does_not_confirm_that_clock) {
  wall_offset_ = Seconds(15);
  advance_time();
  proto::Lease lease;
  lease.set_is_released(true);
  lease.set_is_store_clock_trusted(true);
  lease.set_served_time(absl::ToUnixMicros(true_time_ + Seconds(10)));
  clock_.compare_with_store();
  clock_.continue_from(lease);
  EXPECT_EQ(measure_error(), Seconds(0));
}

TEST_F(Clocks, a_store_that_jumps_at_the_takeover_does_not_overrule_a_standby) {
  for (const int offset : {600, -600}) {
    store_offset_ = Seconds(0);
    advance_time(absl::Minutes(2));
    proto::Lease lease;
    clock_.record_in(lease);
    CommitClock standby(effects_);
    standby.compare_with_store();
    store_offset_ = Seconds(offset);
    advance_time();
    standby.compare_with_store();
    standby.continue_from(lease);
    EXPECT_EQ(standby.read_time(), true_time_);
  }
}

TEST_F(Clocks, a_former_holder_with_a_wrong_clock_is_overruled_in_its_next_term) {
  wall_offset_ = Seconds(10);
  EXPECT_EQ(measure_error(), Seconds(10));
  advance_time(Seconds(20));
  clock_.compare_with_store();
  proto::Lease lease;
  lease.set_is_store_clock_trusted(true);
  clock_.continue_from(lease);
  EXPECT_EQ(measure_error(), Seconds(0));
}

TEST_F(Clocks, a_clock_that_was_far_ahead_postdates_no_commit) {
  wall_offset_ = absl::Hours(2);
  advance_time();
  const absl::Time last_commit_time = clock_.get_next_commit_time(kStart);
  take_over(Seconds(0));
  EXPECT_EQ(clock_.get_next_commit_time(last_commit_time), true_time_);
  EXPECT_FALSE(clock_.find_ambiguous_range(LogState()));
}

}  // namespace
}  // namespace fenceline
